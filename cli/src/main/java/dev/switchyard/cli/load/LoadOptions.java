package dev.switchyard.cli.load;

import static java.util.Objects.requireNonNullElse;

import dev.switchyard.cli.Failure;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Acks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for what is sent and how, shared by {@code bench} and {@code load}. */
final class LoadOptions {
    private final NamedLoad usual;

    @Option(
            names = "--load",
            paramLabel = "NAME",
            description = "meterline (default for bench), small-senders, single-events, huge-tenant, held-out-large,"
                    + " held-out-small or bare (default for load)."
                    + " It sets the defaults of the other options.")
    private @Nullable String name;

    @Option(names = "--via", paramLabel = "client|http", description = "The Java client, or JSON over HTTP.")
    private LoadPlan.@Nullable Via via;

    @Option(
            names = "--acks",
            paramLabel = "stored|judged",
            description = "Whether an ack may come once the request is stored. Default: judged.")
    private Acks acks = Acks.JUDGED;

    @Option(names = "--routed", description = "Route HTTP requests by tenant. It needs the URL of every node.")
    private boolean routed;

    @Option(names = "--rate", paramLabel = "EVENTS_PER_S", description = "Open loop at this rate; 0 is flat out.")
    private @Nullable Long rate;

    @Option(names = "--sources", paramLabel = "N", description = "How many sources send.")
    private @Nullable Integer sources;

    @Option(names = "--gzipped", paramLabel = "PERCENT", description = "Requests that are gzipped.")
    private @Nullable Double gzipped;

    @Option(names = "--seed", paramLabel = "N", description = "Of the events, and of their spellings.")
    private @Nullable Long seed;

    @Option(names = "--tenants", paramLabel = "N", description = "Zipf-distributed.")
    private @Nullable Integer tenants;

    @Option(names = "--meters", paramLabel = "N", description = "For each tenant, 1 to 8.")
    private @Nullable Integer meters;

    @Option(names = "--resent", paramLabel = "PERCENT", description = "Events sent twice. Default: 1.")
    private double resent = 1;

    @Option(names = "--late", paramLabel = "PERCENT", description = "Events from the past.")
    private @Nullable Double late;

    @Option(names = "--too-late", paramLabel = "PERCENT", description = "Events from before the cluster's lateness.")
    private @Nullable Double tooLate;

    @Option(names = "--repeated", paramLabel = "PERCENT", description = "Requests that are sent again whole.")
    private @Nullable Double repeated;

    @Option(names = "--early", paramLabel = "PERCENT", description = "Events from the future. Default: 0.")
    private double early;

    @Option(names = "--stray", paramLabel = "PERCENT", description = "Events that must be refused for their time.")
    private double stray;

    @Option(names = "--huge", paramLabel = "PERCENT", description = "The largest tenant's share of all events.")
    private @Nullable Double huge;

    @Option(
            names = "--burst",
            paramLabel = "FACTOR",
            description = "Multiplies --rate for 3 s at the top of each minute.")
    private @Nullable Double burst;

    @Option(names = "--skew", paramLabel = "TIME", description = "The sources' clocks are off by up to this much.")
    private Duration skew = Duration.ZERO;

    @Option(names = "--decimals", paramLabel = "N", description = "Digits after the point in values, 0 to 6.")
    private @Nullable Integer decimals;

    @Option(names = "--batch", paramLabel = "N|LOW-HIGH", description = "Events in a request. Default: by the rate.")
    private @Nullable String batch;

    @Option(names = "--connections", paramLabel = "N", description = "With --via http. Default: by the rate.")
    private @Nullable Integer connections;

    @Option(names = "--threads", paramLabel = "N", description = "Generator threads. Default: by the rate.")
    private @Nullable Integer threads;

    @Option(names = "--reads", paramLabel = "PER_S", description = "More reads of single tenants, to time them.")
    private @Nullable Integer reads;

    @Option(
            names = "--recheck",
            paramLabel = "TIME",
            description = "How often all rows of an amended window are read again. Default: 10s.")
    private Duration recheck = Duration.ofSeconds(10);

    LoadOptions(NamedLoad usual) {
        this.usual = usual;
    }

    NamedLoad named() {
        return name == null ? usual : NamedLoad.parse(name);
    }

    LoadPlan.Via via() {
        return requireNonNullElse(via, named().via);
    }

    long rate() {
        return requireNonNullElse(rate, named().rate);
    }

    private int tenants() {
        return requireNonNullElse(tenants, named().tenants);
    }

    private int sources() {
        return requireNonNullElse(sources, named().sources);
    }

    private double late() {
        return requireNonNullElse(late, named().late);
    }

    private double tooLate() {
        return requireNonNullElse(tooLate, named().tooLate);
    }

    private double repeated() {
        return requireNonNullElse(repeated, named().repeated);
    }

    private long seed() {
        return requireNonNullElse(seed, named().seed);
    }

    private int meters() {
        return requireNonNullElse(meters, named().meters);
    }

    private double huge() {
        return requireNonNullElse(huge, named().huge);
    }

    private double burst() {
        return requireNonNullElse(burst, named().burst);
    }

    private double gzipped() {
        return requireNonNullElse(gzipped, named().gzipped);
    }

    private int decimals() {
        return requireNonNullElse(decimals, named().decimals);
    }

    private int reads() {
        return requireNonNullElse(reads, named().readsPerS);
    }

    /** @param more the command's own part of the shape and of the plan */
    LoadPlan plan(Function<Shape, LoadPlan> more) {
        try {
            Shape.require(!routed || via() == LoadPlan.Via.HTTP, "--routed needs --via http");
            Shape.require(burst() == 1 || rate() > 0, "--burst needs --rate");
            Shape.require(
                    late() + tooLate() + early + stray <= 100,
                    "--late, --too-late, --early and --stray add up to more than 100");
            LoadPlan plan = more.apply(shape())
                    .via(via())
                    .acks(acks)
                    .routed(routed)
                    .rate((double) rate())
                    .burst(burst())
                    .gzipped(gzipped() / 100)
                    .reads(reads())
                    .recheckEvery(recheck);
            Integer connectionCount = connections != null ? connections : named().connections;
            if (connectionCount != null) {
                plan.connections(connectionCount);
            }
            if (threads != null) {
                Shape.require(threads > 0, "--threads must be at least 1");
                plan.threads(threads);
            }
            String sizes = batch != null ? batch : named().batch;
            if (sizes != null) {
                Shape.require(sizes.matches("\\d{1,9}(-\\d{1,9})?"), "--batch is a number, or a range such as 1-100");
                String[] ends = sizes.split("-", -1);
                plan.batch(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
            }
            return plan;
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }

    private Shape shape() {
        return new Shape()
                .seed(seed())
                .tenants(tenants())
                .fields(named().fields)
                .sources(sources())
                .meters(meters())
                .tooLate(tooLate() / 100)
                .repeated(repeated() / 100)
                .resent(resent / 100)
                .late(late() / 100)
                .early(early / 100)
                .stray(stray / 100)
                .huge(huge() / 100)
                .skew(skew)
                .decimals(decimals());
    }

    /** What a run was made with, for its report. */
    Map<String, Object> describe(LoadPlan plan) {
        Map<String, Object> all = new LinkedHashMap<>();
        all.put("name", named().name);
        all.put("via", via().name().toLowerCase(Locale.ROOT));
        all.put("acks", acks.name().toLowerCase(Locale.ROOT));
        all.put("rate", rate() == 0 ? "flat out" : rate());
        all.put("seed", seed());
        all.put("tenants", tenants());
        all.put("sources", sources());
        all.put("meters", meters());
        all.put(
                "percent",
                Map.of(
                        "resent",
                        resent,
                        "late",
                        late(),
                        "early",
                        early,
                        "stray",
                        stray,
                        "huge",
                        huge(),
                        "gzipped",
                        gzipped(),
                        "too_late",
                        tooLate(),
                        "repeated",
                        repeated()));
        all.put("burst", burst());
        all.put("reads_per_s", reads());
        all.put("skew_ms", skew.toMillis());
        all.put("decimals", decimals());
        all.put("threads", plan.threads());
        all.put("batch", List.of(plan.fewestInBatch(), plan.mostInBatch()));
        if (via() == LoadPlan.Via.HTTP) {
            all.put("connections", plan.connections());
            all.put("routed", routed);
        }
        return all;
    }
}
