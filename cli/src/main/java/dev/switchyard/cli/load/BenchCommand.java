package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.job.testing.JobPacker;
import dev.switchyard.load.DataReadingJob;
import dev.switchyard.load.Figures;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
    private static final int METERLINE_PARTITIONS = 200;
    private static final int MOST_SHADOW_WINDOWS = 15;
    private static final long IDLE_MS = 3000;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** A larger window is not waited for. Its events are checked in the smallest size. */
    private static final long LONGEST_AWAITED_WINDOW_S = 300;

    private enum Ramp {
        GUARDED,
        STEP,
        NONE
    }

    private enum Build {
        JAR,
        STOCK
    }

    @Option(
            names = "--ramp",
            paramLabel = "guarded|step|none",
            description = "How v2 gets half of the traffic. Default: guarded, and step for the bare load.")
    private @Nullable Ramp ramp;

    @Option(
            names = "--job",
            paramLabel = "jar|stock",
            description = "What v2 runs. The jar reads two fields of every event. Default: jar, and stock for bare.")
    private @Nullable Build job;

    @Option(names = "--base-job", paramLabel = "jar|stock", description = "What v1 runs. Default: stock.")
    private Build baseJob = Build.STOCK;

    @Option(
            names = "--nodes-of",
            paramLabel = "COMMAND",
            description = "Another build's switchyard command, whose nodes then get the load. Only with --via http.")
    private @Nullable Path nodesOf;

    @Option(names = "--up", paramLabel = "OPTION", description = "One more option for `up`, such as --up=--logs=3.")
    private List<String> upOptions = new ArrayList<>();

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

    @Option(names = "--partitions", paramLabel = "N", description = "Default: 200, and as for `up` for bare.")
    private @Nullable Integer partitions;

    @Option(names = "--spread", paramLabel = "N", description = "Logs for each tenant. Default: as for `up`.")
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
    private LoadOptions options = new LoadOptions(NamedLoad.METERLINE);

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1) {
            throw Failure.wrongCall("--seconds must be at least 1");
        }
        if (nodesOf != null && options.via() != LoadPlan.Via.HTTP) {
            throw Failure.wrongCall("--nodes-of needs --via http, since a Java client speaks only to its own release");
        }
        LoadPlan plan = options.plan(shape -> new LoadPlan(shape).scale("v2", scale()));
        try (ScratchCluster cluster = new ScratchCluster(data, out::note)) {
            out.note("Starting " + nodes + " nodes in " + cluster.nodes.dir());
            Launcher launcher =
                    new Launcher(Objects.requireNonNullElseGet(nodesOf, Launcher::ofThisBuild), cluster.nodes.dir());
            cluster.up(launcher, founding());
            deploy(launcher);
            BenchResult result;
            try (Load load = Load.start(cluster.nodes.endpoint(), plan)) {
                result = measure(cluster, launcher, load, ranWith(plan, load.settings()));
            }
            out.result(result, result.text());
            if (result.exact()) {
                cluster.succeeded();
            }
            return result.exact() ? 0 : Failure.REFUSED;
        }
    }

    private boolean isBare() {
        return options.named() == NamedLoad.BARE;
    }

    private Ramp ramp() {
        return Objects.requireNonNullElse(ramp, isBare() ? Ramp.STEP : Ramp.GUARDED);
    }

    private Build job() {
        return Objects.requireNonNullElse(job, isBare() ? Build.STOCK : Build.JAR);
    }

    /** Other totals show the verifier that the right owner computed a row, but a guard would stop them. */
    private BigDecimal scale() {
        return job() == Build.STOCK && ramp() != Ramp.GUARDED ? SCALE : BigDecimal.ONE;
    }

    private void deploy(Launcher launcher) throws IOException, InterruptedException {
        Path jar = Files.write(launcher.dir().resolve("job.jar"), JobPacker.pack(DataReadingJob.class));
        if (baseJob == Build.JAR) {
            launcher.run("patch", "v1", "--jar=" + jar);
        }
        launcher.run("deploy", "v2", job() == Build.JAR ? "--jar=" + jar : "--set=scale=" + scale());
    }

    private BenchResult measure(ScratchCluster cluster, Launcher launcher, Load load, Map<String, Object> ranWith)
            throws IOException, InterruptedException {
        Settings settings = load.settings();
        ResourceMeter meter = new ResourceMeter(cluster.nodes);
        long warmUpS = warmUp(settings);

        out.note("Measuring with one version.");
        Stopwatch whole = load.startStopwatch();
        Lap lap = new Lap(load, meter);
        // The ramp starts half a window early, so that the phases are whole windows.
        long windows = Math.max(1, Math.min(seconds, 20) / settings.smallestS());
        Thread.sleep(windows * settings.smallestS() * 1000 - settings.smallestS() * 500);
        switch (ramp()) {
            case GUARDED -> launcher.run("ramp", "start", "v2", "--steps", RAMP_PERCENT + ",100", "--over", "1d");
            case STEP -> launcher.run("ramp", "set", "v2", RAMP_PERCENT);
            case NONE -> {}
        }
        awaitBoundary(settings);
        BenchResult.Phase one = lap.stop();

        BenchResult.Phase shadow = null;
        if (ramp() == Ramp.GUARDED) {
            out.note("Measuring with v2 in shadow, until its first step.");
            lap = new Lap(load, meter);
            awaitStep(cluster, settings);
            shadow = lap.stop();
        }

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
        load.close();
        return BenchResult.of(
                one, shadow, two, idleCores(meter), figures, memory, report, ranWith, notes(settings, warmUpS));
    }

    private static void awaitBoundary(Settings settings) throws InterruptedException {
        long nowMs = System.currentTimeMillis();
        Thread.sleep(settings.nextBoundaryS(nowMs / 1000) * 1000 - nowMs);
    }

    /** Returns at the start of the first window in which v2 owns buckets. */
    private static void awaitStep(ScratchCluster cluster, Settings settings) throws InterruptedException {
        for (int window = 0; window < MOST_SHADOW_WINDOWS; window++) {
            awaitBoundary(settings);
            if (cluster.api().status().versions().stream()
                    .anyMatch(version ->
                            version.name().equals("v2") && version.state().equals("active"))) {
                return;
            }
        }
        throw Failure.refused("the guarded ramp took no step; see `switchyard trail` on the folder that is left");
    }

    private static double idleCores(ResourceMeter meter) throws InterruptedException {
        ResourceMeter.Cpu start = meter.cpu();
        Thread.sleep(IDLE_MS);
        return meter.cpu().since(start).clusterS() * 1000 / IDLE_MS;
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

    private List<Object> founding() {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        values.put("--nodes", nodes);
        values.put("--port", port != null ? port : Ports.freeRange(Math.max(1, Math.min(nodes, 1000)) * Member.PORTS));
        values.put("--windows", windows);
        values.put("--lateness", lateness);
        values.put("--max-future", "10s");
        values.put("--retain-log", "0s");
        values.put("--partitions", partitions != null || isBare() ? partitions : (Integer) METERLINE_PARTITIONS);
        values.put("--spread", spread);
        values.put("--ledger-shards", ledgerShards);
        values.put("--tls", tls ? true : null);
        List<Object> all = new ArrayList<>(upOptions);
        values.forEach((option, value) -> {
            if (value != null) {
                all.add(option + "=" + value);
            }
        });
        return all;
    }

    private Map<String, Object> ranWith(LoadPlan plan, Settings settings) {
        return Map.of(
                "load",
                options.describe(plan),
                "settings",
                settings,
                "nodes",
                nodes,
                "tls",
                tls,
                "kill",
                kill,
                "ramp",
                Map.of("kind", ramp(), "job", job(), "base_job", baseJob),
                "cores",
                Runtime.getRuntime().availableProcessors(),
                "java",
                Runtime.version().toString());
    }

    private List<String> notes(Settings settings, long warmUpS) {
        return List.of(
                "%d nodes, %d partitions in %d logs, windows of %s, fsync before each ack. The log is trimmed as soon as it can be."
                        .formatted(nodes, settings.partitions(), settings.logs(), windows),
                "The first %d s are left out as warm-up. Lateness is %s, so identities were %s."
                        .formatted(
                                warmUpS,
                                lateness,
                                warmUpS > settings.latenessS() ? "at their steady size and expiring" : "STILL GROWING"),
                ramp() == Ramp.NONE
                        ? "There was no ramp: v1 owned everything in both phases."
                        : "With two versions, v2 owns " + RAMP_PERCENT
                                + "% of the traffic in windows that opened after the step.",
                "CPU is user and kernel time of all nodes and workers, the verifier's reads included, for each million accepted events.",
                options.rate() == 0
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
