package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.load.Figures;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Takes a loaded cluster through a benchmark's phases, and measures each. */
final class BenchPhases {
    private static final int MOST_SHADOW_WINDOWS = 15;
    private static final long IDLE_MS = 3000;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** A larger window is not waited for. Its events are checked in the smallest size. */
    private static final long LONGEST_AWAITED_WINDOW_S = 300;

    private final BenchOptions options;
    private final ScratchCluster cluster;
    private final Launcher launcher;
    private final Load load;
    private final Output out;
    private final Settings settings;
    private final ResourceMeter meter;

    BenchPhases(BenchOptions options, ScratchCluster cluster, Launcher launcher, Load load, Output out) {
        this.options = options;
        this.cluster = cluster;
        this.launcher = launcher;
        this.load = load;
        this.out = out;
        settings = load.settings();
        meter = new ResourceMeter(cluster.nodes);
    }

    BenchResult run(LoadPlan plan) throws IOException, InterruptedException {
        JsonNode status = cluster.api().get("/v1/status", JsonNode.class);
        long rememberS = Math.max(status.at("/retention/remember_s").asLong(), settings.latenessS());
        Lap first = new Lap();
        long warmUpS = warmUp();
        BenchResult.Phase young = first.stop();
        Stopwatch whole = load.startStopwatch();
        BenchResult.Phase one = oneVersion();
        BenchResult.Phase shadow = options.ramp() == BenchOptions.Ramp.GUARDED ? shadow() : null;
        if (!options.warm.isZero()) {
            out.note("Warming both versions up for " + options.warm.toSeconds() + " s.");
            Thread.sleep(options.warm.toMillis());
            whole.stop();
            whole = load.startStopwatch();
        }
        BenchResult.Phase two = twoVersions();
        Figures figures = whole.stop();
        ResourceMeter.Memory memory = meter.memory();
        LoadReport report = checkLastWindows();
        return BenchResult.of(
                young,
                one,
                shadow,
                two,
                idleCores(),
                figures,
                memory,
                report,
                options.ranWith(plan, settings, rememberS),
                options.notes(settings, rememberS, warmUpS));
    }

    private BenchResult.Phase oneVersion() throws IOException, InterruptedException {
        out.note("Measuring with one version.");
        Lap lap = new Lap();
        // The ramp starts half a window early, so that the phases are whole windows.
        long windows = Math.max(1, Math.min(options.seconds, 20) / settings.smallestS());
        Thread.sleep(windows * settings.smallestS() * 1000 - settings.smallestS() * 500);
        switch (options.ramp()) {
            case GUARDED ->
                launcher.run("ramp", "start", "v2", "--steps", BenchOptions.RAMP_PERCENT + ",100", "--over", "1d");
            case STEP -> launcher.run("ramp", "set", "v2", BenchOptions.RAMP_PERCENT);
            case NONE -> {}
        }
        awaitBoundary();
        return lap.stop();
    }

    private BenchResult.Phase shadow() throws InterruptedException {
        out.note("Measuring with v2 in shadow, until its first step.");
        Lap lap = new Lap();
        awaitStep();
        return lap.stop();
    }

    private BenchResult.Phase twoVersions() throws InterruptedException {
        out.note("Measuring with two versions, for " + options.seconds + " s.");
        Lap lap = new Lap();
        long endsAtMs = System.currentTimeMillis() + options.seconds * 1000L;
        if (options.kill) {
            String victim = cluster.leaderOf(GroupId.LEDGER);
            Thread.sleep(options.seconds * 1000L / 3);
            meter.cpu();
            cluster.nodes.kill(victim);
            out.note("Killed " + victim + ".");
        }
        Thread.sleep(Math.max(0, endsAtMs - System.currentTimeMillis()));
        return lap.stop();
    }

    private LoadReport checkLastWindows() throws InterruptedException {
        out.note("Checking the last windows.");
        boolean awaitAll = settings.largestS() <= LONGEST_AWAITED_WINDOW_S;
        LoadReport report = awaitAll
                ? load.finish(Load.Until.FINAL, PATIENCE.plusSeconds(settings.largestS()))
                : load.finish(Load.Until.SMALLEST_FINAL, PATIENCE.plusSeconds(settings.smallestS()));
        load.close();
        return report;
    }

    private void awaitBoundary() throws InterruptedException {
        long nowMs = System.currentTimeMillis();
        Thread.sleep(settings.nextBoundaryS(nowMs / 1000) * 1000 - nowMs);
    }

    /** Returns at the start of the first window in which v2 owns buckets. */
    private void awaitStep() throws InterruptedException {
        for (int window = 0; window < MOST_SHADOW_WINDOWS; window++) {
            awaitBoundary();
            if (cluster.api().status().versions().stream()
                    .anyMatch(version ->
                            version.name().equals("v2") && version.state().equals("active"))) {
                return;
            }
        }
        throw Failure.refused("the guarded ramp took no step; see `switchyard trail` on the folder that is left");
    }

    private double idleCores() throws InterruptedException {
        ResourceMeter.Cpu start = meter.cpu();
        Thread.sleep(IDLE_MS);
        return meter.cpu().since(start).clusterS() * 1000 / IDLE_MS;
    }

    /** Ends on a window boundary, and returns how long it took. */
    private long warmUp() throws InterruptedException {
        long nowS = Instant.now().getEpochSecond();
        long leastS = options.warmUp == null ? settings.latenessS() + 10 : options.warmUp.toSeconds();
        long endS = settings.nextBoundaryS(nowS + leastS);
        out.note("Warming up for " + (endS - nowS) + " s.");
        Thread.sleep(Math.max(0, endS * 1000 - System.currentTimeMillis()));
        return endS - nowS;
    }

    private final class Lap {
        private final ResourceMeter.Cpu start = meter.cpu();
        private final Stopwatch stopwatch = load.startStopwatch();

        BenchResult.Phase stop() {
            ResourceMeter.Cpu used = meter.cpu().since(start);
            return BenchResult.Phase.of(stopwatch.stop(), used);
        }
    }
}
