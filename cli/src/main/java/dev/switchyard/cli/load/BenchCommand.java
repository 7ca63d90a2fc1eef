package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.Command.By;
import dev.switchyard.core.control.Command.RampSet;
import dev.switchyard.core.control.Member;
import dev.switchyard.core.control.Retention;
import dev.switchyard.load.Figures;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description =
                "Starts a cluster, loads it through a ramp, checks every total and stops it. Exits 1 unless all is exact.")
public final class BenchCommand implements Subcommand {
    private static final BigDecimal SCALE = BigDecimal.valueOf(1000);
    private static final int RAMP_PERCENT = 50;
    private static final long MAX_FUTURE_S = 10;
    private static final long GRACE_S = 2;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** A larger window is not waited for. Its events are checked in the smallest size. */
    private static final long LONGEST_AWAITED_WINDOW_S = 300;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure with two versions live. Default: 30.")
    private int seconds = 30;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            description = "Load that is not measured. Default: lateness + 10s.")
    private @Nullable Duration warmUp;

    @Option(names = "--kill", description = "Kill the ledger's leader a third of the way through those seconds.")
    private boolean kill;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    private int nodes = 3;

    @Option(names = "--partitions", paramLabel = "N", description = "Default: as for `up`.")
    private @Nullable Integer partitions;

    @Option(names = "--spread", paramLabel = "N", description = "Partitions for each tenant. Default: as for `up`.")
    private @Nullable Integer spread;

    @Option(names = "--ledger-shards", paramLabel = "N", description = "Default: as for `up`.")
    private @Nullable Integer ledgerShards;

    @Option(names = "--windows", paramLabel = "SIZES", description = "Default: 10s,1m.")
    private String windows = "10s,1m";

    @Option(names = "--lateness", paramLabel = "TIME", description = "Default: 15s, so that identities expire.")
    private String lateness = "15s";

    @Option(names = "--tls", description = "TLS for clients and between nodes.")
    private boolean tls;

    @Option(names = "--port", paramLabel = "N", description = "The cluster's first port. Default: any that is free.")
    private @Nullable Integer port;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where to make the cluster's folder. Default: the temporary folder.")
    private Path data = ScratchCluster.defaultParent();

    @Mixin
    private LoadOptions options = new LoadOptions();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1) {
            throw Failure.wrongCall("--seconds must be at least 1");
        }
        LoadPlan plan = options.plan(shape -> new LoadPlan(shape).scale("v2", SCALE));
        ClusterSpec spec = spec();
        try (ScratchCluster cluster = new ScratchCluster(data, out::note)) {
            out.note("Starting " + nodes + " nodes in " + cluster.nodes.dir());
            cluster.up(spec);
            cluster.deploy("v2", SCALE);
            BenchResult result;
            try (Load load = Load.start(cluster.nodes.endpoint(), plan)) {
                result = measure(cluster, load, ranWith(plan, spec.settings()));
            }
            out.result(result, result.text());
            if (result.exact()) {
                cluster.succeeded();
            }
            return result.exact() ? 0 : Failure.REFUSED;
        }
    }

    private BenchResult measure(ScratchCluster cluster, Load load, Map<String, Object> ranWith)
            throws InterruptedException {
        Settings settings = load.settings();
        ResourceMeter meter = new ResourceMeter(cluster.nodes);
        long warmUpS = warmUp(settings);

        out.note("Measuring with one version.");
        Stopwatch whole = load.startStopwatch();
        Lap lap = new Lap(load, meter);
        // The step is set half a window early, so that both phases are whole windows.
        long windows = Math.max(1, Math.min(seconds, 20) / settings.smallestS());
        Thread.sleep(windows * settings.smallestS() * 1000 - settings.smallestS() * 500);
        cluster.route(RampSet.of("v2", RAMP_PERCENT, By.TRAFFIC));
        BenchResult.Phase one = lap.stop();

        out.note("Measuring with two versions, for " + seconds + " s.");
        lap = new Lap(load, meter);
        long endsAtMs = System.currentTimeMillis() + seconds * 1000L;
        if (kill) {
            String victim = cluster.leaderOf(GroupId.LEDGER);
            Thread.sleep(seconds * 1000L / 3);
            meter.cpu();
            cluster.nodes.kill(victim);
            out.note("Killed " + victim + ".");
        }
        Thread.sleep(Math.max(0, endsAtMs - System.currentTimeMillis()));
        BenchResult.Phase two = lap.stop();
        Figures figures = whole.stop();
        ResourceMeter.Memory memory = meter.memory();

        out.note("Checking the last windows.");
        boolean awaitAll = settings.largestS() <= LONGEST_AWAITED_WINDOW_S;
        LoadReport report = awaitAll
                ? load.finish(Load.Until.FINAL, PATIENCE.plusSeconds(settings.largestS()))
                : load.finish(Load.Until.SMALLEST_FINAL, PATIENCE.plusSeconds(settings.smallestS()));
        return BenchResult.of(one, two, figures, memory, report, ranWith, notes(settings, warmUpS));
    }

    /** Ends on a window boundary, and returns how long it took. */
    private long warmUp(Settings settings) throws InterruptedException {
        long nowS = Instant.now().getEpochSecond();
        long leastS = warmUp == null ? settings.latenessS() + 10 : warmUp.toSeconds();
        long endS = settings.nextBoundaryS(nowS + leastS);
        out.note("Warming up for " + (endS - nowS) + " s.");
        Thread.sleep(Math.max(0, endS * 1000 - System.currentTimeMillis()));
        return endS - nowS;
    }

    private ClusterSpec spec() {
        try {
            Settings usual = Settings.of(
                    Arrays.stream(windows.split(",", -1))
                            .map(Durations::parseSeconds)
                            .toList(),
                    Durations.parseSeconds(lateness),
                    MAX_FUTURE_S,
                    GRACE_S,
                    Objects.requireNonNullElse(partitions, ClusterSpec.defaultPartitions(nodes)));
            Settings settings = usual.withSpread(Objects.requireNonNullElse(spread, usual.spread()));
            settings = settings.withLedgerShards(Objects.requireNonNullElse(ledgerShards, settings.ledgerShards()));
            int firstPort = port != null ? port : Ports.freeRange(Math.max(1, Math.min(nodes, 1000)) * Member.PORTS);
            return new ClusterSpec(nodes, firstPort, settings, new Retention(0, Map.of()), tls);
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }

    private Map<String, Object> ranWith(LoadPlan plan, Settings settings) {
        return Map.of(
                "load", options.describe(plan),
                "settings", settings,
                "nodes", nodes,
                "tls", tls,
                "kill", kill,
                "cores", Runtime.getRuntime().availableProcessors(),
                "java", Runtime.version().toString());
    }

    private List<String> notes(Settings settings, long warmUpS) {
        return List.of(
                "%d nodes, %d partitions, windows of %s, fsync before each ack. The log is trimmed as soon as it can be."
                        .formatted(nodes, settings.partitions(), windows),
                "The first %d s are left out as warm-up. Lateness is %s, so identities were %s."
                        .formatted(
                                warmUpS,
                                lateness,
                                warmUpS > settings.latenessS() ? "at their steady size and expiring" : "STILL GROWING"),
                "With two versions, v2 owns " + RAMP_PERCENT
                        + "% of the traffic in windows that opened after the step.",
                "CPU is user and kernel time of all nodes and workers, the verifier's reads included, for each million accepted events.",
                options.rate == 0
                        ? "Flat out, ack times are mostly time in the sender's full queue: use --rate for latency."
                        : "Open loop: ack times run from when each batch was due.");
    }

    private static final class Lap {
        private final ResourceMeter meter;
        private final ResourceMeter.Cpu start;
        private final Stopwatch stopwatch;

        Lap(Load load, ResourceMeter meter) {
            this.meter = meter;
            start = meter.cpu();
            stopwatch = load.startStopwatch();
        }

        BenchResult.Phase stop() {
            ResourceMeter.Cpu used = meter.cpu().since(start);
            return BenchResult.Phase.of(stopwatch.stop(), used);
        }
    }
}
