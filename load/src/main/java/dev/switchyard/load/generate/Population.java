package dev.switchyard.load.generate;

import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    private final Set<String> slicedTenants;
    private final List<String> sources;
    private final Shape.Fields fields;
    private final int[] buckets;
    private final String prefix;
    private final long seed;
    private final int meters;
    private final int decimals;
    private final int firstBucket;
    private final int lastBucket;
    private final int slicedSeries;
    private final List<String> meterNames;
    private final double[] shares;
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
        firstBucket = (shape.part - 1) * Partitioner.BUCKETS / shape.parts;
        lastBucket = shape.part * Partitioner.BUCKETS / shape.parts - 1;
        int[] allBuckets = IntStream.range(0, shape.tenants)
                .map(rank -> Partitioner.bucket(name(rank)))
                .toArray();
        double[] allShares = ZipfTable.shares(shape.tenants, shape.hugeShare);
        slicedTenants = IntStream.range(0, shape.tenants)
                .filter(rank -> Part.slicesOf(allShares[rank], shape.parts) > 1)
                .mapToObj(this::name)
                .collect(Collectors.toSet());
        Part part = Part.of(shape.part - 1, shape.parts, allShares, allBuckets);
        Shape.require(!part.senders().isEmpty(), "there are too few tenants for so many parts");
        for (Part.Sender sender : part.senders()) {
            tenants.add(name(sender.rank()));
            ranks.put(tenants.get(ranks.size()), ranks.size());
        }
        buckets = part.senders().stream()
                .mapToInt(sender -> allBuckets[sender.rank()])
                .toArray();
        shares = part.senders().stream().mapToDouble(Part.Sender::share).toArray();
        popularity = new ZipfTable(shares);
        slicedSeries = part.slices() * meters;
        meterNames = Stream.of("", "_" + shape.part)
                .flatMap(ending -> METERS.stream().limit(meters).map(meter -> meter + ending))
                .toList();
    }

    private String name(int rank) {
        return prefix + rank + (fields == Shape.Fields.VARYING ? foreignEnding(rank) : "");
    }

    private static String foreignEnding(int rank) {
        return switch (rank % 40) {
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

    /** The first so many series are of tenants that other parts send for too, each under meters of its own. */
    public int slicedSeries() {
        return slicedSeries;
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

    /** Of this generator's events. */
    double share(int series) {
        return shares[series / meters] / meters;
    }

    public String tenant(int series) {
        return tenants.get(series / meters);
    }

    public String meter(int series) {
        return meterNames.get(meterNumber(series));
    }

    /** Its place in {@link #meterNames}. */
    public int meterNumber(int series) {
        return series % meters + (series < slicedSeries ? meters : 0);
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
        return meterNames;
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
        int number = meterNames.indexOf(meter);
        if (rank == null || number < 0) {
            return -1;
        }
        int series = rank * meters + number % meters;
        return meterNumber(series) == number ? series : -1;
    }

    /** Whether no other load may send for this tenant. */
    public boolean claims(String tenant) {
        if (ranks.containsKey(tenant) || slicedTenants.contains(tenant)) {
            return !slicedTenants.contains(tenant);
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
