package dev.switchyard.load.generate;

import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The tenants and meters of a load. A series is one meter of one tenant, numbered tenant by tenant. */
public final class Population {
    static final List<String> METERS = List.of(
            "egress_bytes",
            "api_calls",
            "cpu_millis",
            "storage_bytes",
            "tokens_in",
            "tokens_out",
            "queries",
            "gpu_millis");

    private final List<String> tenants = new ArrayList<>();
    private final Map<String, Integer> ranks = new HashMap<>();
    private final List<String> sources;
    private final Shape.Fields fields;
    private final int[] buckets;
    private final String prefix;
    private final long seed;
    private final int meters;
    private final int decimals;
    private final int firstBucket;
    private final int lastBucket;
    private final ZipfTable popularity;

    public Population(Shape shape) {
        prefix = shape.prefix + "-";
        seed = shape.seed;
        meters = shape.meters;
        fields = shape.fields;
        sources = IntStream.range(0, shape.sources)
                .mapToObj(number -> "edge-" + number)
                .toList();
        decimals = shape.decimals;
        firstBucket = shape.firstBucket;
        lastBucket = shape.lastBucket;
        buckets = new int[shape.tenants];
        for (long number = 0; tenants.size() < shape.tenants; number++) {
            String name = prefix + number + (fields == Shape.Fields.VARYING ? foreignEnding(number) : "");
            int bucket = Partitioner.bucket(name);
            if (bucket >= firstBucket && bucket <= lastBucket) {
                buckets[tenants.size()] = bucket;
                ranks.put(name, tenants.size());
                tenants.add(name);
            }
        }
        popularity = new ZipfTable(shape.tenants, shape.hugeShare);
    }

    private static String foreignEnding(long number) {
        return switch ((int) (number % 40)) {
            case 7 -> "-müller";
            case 27 -> "-株式会社";
            default -> "";
        };
    }

    public long seed() {
        return seed;
    }

    public int seriesCount() {
        return buckets.length * meters;
    }

    public int meters() {
        return meters;
    }

    /** A value is a whole number of units, each 10 to the minus this. */
    public int decimals() {
        return decimals;
    }

    public int randomSeries(SplittableRandom random) {
        return popularity.rank(random.nextLong()) * meters + random.nextInt(meters);
    }

    public String tenant(int series) {
        return tenants.get(series / meters);
    }

    public String meter(int series) {
        return METERS.get(series % meters);
    }

    /** The number of an event's source. */
    public int source(int series, long idHigh) {
        return fields == Shape.Fields.BARE
                ? series % sources.size()
                : (int) (((idHigh >>> 32) * sources.size()) >>> 32);
    }

    public List<String> sources() {
        return sources;
    }

    public List<String> tenants() {
        return Collections.unmodifiableList(tenants);
    }

    public List<String> meterNames() {
        return METERS.subList(0, meters);
    }

    public Shape.Fields fields() {
        return fields;
    }

    public int bucket(int series) {
        return buckets[series / meters];
    }

    /** Negative if the load has no such series. */
    public int series(String tenant, String meter) {
        Integer rank = ranks.get(tenant);
        int index = METERS.indexOf(meter);
        return rank == null || index < 0 || index >= meters ? -1 : rank * meters + index;
    }

    /** Whether no other load may send for this tenant. */
    public boolean claims(String tenant) {
        if (ranks.containsKey(tenant)) {
            return true;
        }
        int bucket = Partitioner.bucket(tenant);
        return tenant.startsWith(prefix)
                && tenant.chars().skip(prefix.length()).allMatch(Character::isDigit)
                && bucket >= firstBucket
                && bucket <= lastBucket;
    }

    /** The query that narrows a window's rows to this load's buckets. */
    public Map<String, String> rowFilter() {
        boolean all = firstBucket == 0 && lastBucket == Partitioner.BUCKETS - 1;
        return all ? Map.of() : Map.of("buckets", firstBucket + "-" + lastBucket);
    }
}
