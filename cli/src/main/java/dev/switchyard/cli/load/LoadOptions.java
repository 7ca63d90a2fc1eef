package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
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
    @Option(names = "--via", paramLabel = "client|http", description = "The Java client (default), or JSON over HTTP.")
    LoadPlan.Via via = LoadPlan.Via.CLIENT;

    @Option(names = "--rate", paramLabel = "EVENTS_PER_S", description = "Open loop at this rate. Default: flat out.")
    long rate;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    private long seed = 1;

    @Option(names = "--tenants", paramLabel = "N", description = "Zipf-distributed. Default: 40000.")
    private int tenants = 40_000;

    @Option(names = "--meters", paramLabel = "N", description = "For each tenant, 1 to 8. Default: 4.")
    private int meters = 4;

    @Option(names = "--resent", paramLabel = "PERCENT", description = "Events sent twice. Default: 1.")
    private double resent = 1;

    @Option(names = "--late", paramLabel = "PERCENT", description = "Events from the past. Default: 2.")
    private double late = 2;

    @Option(names = "--early", paramLabel = "PERCENT", description = "Events from the future. Default: 0.")
    private double early;

    @Option(names = "--stray", paramLabel = "PERCENT", description = "Events that must be refused for their time.")
    private double stray;

    @Option(names = "--huge", paramLabel = "PERCENT", description = "The largest tenant's share of all events.")
    private double huge;

    @Option(
            names = "--burst",
            paramLabel = "FACTOR",
            description = "Multiplies --rate for 3 s at the top of each minute.")
    private double burst = 1;

    @Option(names = "--skew", paramLabel = "TIME", description = "The sources' clocks are off by up to this much.")
    private Duration skew = Duration.ZERO;

    @Option(names = "--decimals", paramLabel = "N", description = "Digits after the point in values, 0 to 6.")
    private int decimals;

    @Option(names = "--batch", paramLabel = "N|LOW-HIGH", description = "Events in a request. Default: by the rate.")
    private @Nullable String batch;

    @Option(names = "--connections", paramLabel = "N", description = "With --via http. Default: 256.")
    private int connections = 256;

    @Option(names = "--threads", paramLabel = "N", description = "Generator threads. Default: 1 to 4.")
    private @Nullable Integer threads;

    @Option(
            names = "--reads",
            paramLabel = "PER_S",
            description = "More reads of single tenants, to time them. Default: 0.")
    private int reads;

    @Option(
            names = "--recheck",
            paramLabel = "TIME",
            description = "How often all rows of an amended window are read again. Default: 10s.")
    private Duration recheck = Duration.ofSeconds(10);

    /** @param more the command's own part of the shape and of the plan */
    LoadPlan plan(Function<Shape, LoadPlan> more) {
        try {
            Shape.require(burst == 1 || rate > 0, "--burst needs --rate");
            Shape.require(late + early + stray <= 100, "--late, --early and --stray add up to more than 100");
            LoadPlan plan = more.apply(shape())
                    .via(via)
                    .rate((double) rate)
                    .burst(burst)
                    .reads(reads)
                    .connections(connections)
                    .recheckEvery(recheck);
            if (threads != null) {
                Shape.require(threads > 0, "--threads must be at least 1");
                plan.threads(threads);
            }
            if (batch != null) {
                Shape.require(batch.matches("\\d{1,9}(-\\d{1,9})?"), "--batch is a number, or a range such as 1-100");
                String[] ends = batch.split("-", -1);
                plan.batch(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
            }
            return plan;
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }

    private Shape shape() {
        return new Shape()
                .seed(seed)
                .tenants(tenants)
                .meters(meters)
                .resent(resent / 100)
                .late(late / 100)
                .early(early / 100)
                .stray(stray / 100)
                .huge(huge / 100)
                .skew(skew)
                .decimals(decimals);
    }

    /** What a run was made with, for its report. */
    Map<String, Object> describe(LoadPlan plan) {
        Map<String, Object> all = new LinkedHashMap<>();
        all.put("via", via.name().toLowerCase(Locale.ROOT));
        all.put("rate", rate == 0 ? "flat out" : rate);
        all.put("seed", seed);
        all.put("tenants", tenants);
        all.put("meters", meters);
        all.put("percent", Map.of("resent", resent, "late", late, "early", early, "stray", stray, "huge", huge));
        all.put("burst", burst);
        all.put("reads_per_s", reads);
        all.put("skew_ms", skew.toMillis());
        all.put("decimals", decimals);
        all.put("threads", plan.threads());
        all.put("batch", List.of(plan.fewestInBatch(), plan.mostInBatch()));
        if (via == LoadPlan.Via.HTTP) {
            all.put("connections", connections);
        }
        return all;
    }
}
