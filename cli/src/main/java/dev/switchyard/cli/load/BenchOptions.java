package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.job.testing.JobPacker;
import dev.switchyard.load.DataReadingJob;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a benchmark runs: its cluster, its jobs, its ramp and its load. */
final class BenchOptions {
    static final int RAMP_PERCENT = 50;

    private static final BigDecimal SCALE = BigDecimal.valueOf(1000);
    private static final int METERLINE_PARTITIONS = 200;

    enum Ramp {
        GUARDED,
        STEP,
        NONE
    }

    enum Build {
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
    @Nullable
    Path nodesOf;

    @Option(names = "--up", paramLabel = "OPTION", description = "One more option for `up`, such as --up=--logs=3.")
    private List<String> upOptions = new ArrayList<>();

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to measure with two versions live. Default: 30.")
    int seconds = 30;

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            description = "Load that is not measured. Default: lateness + 10s.")
    @Nullable
    Duration warmUp;

    @Option(
            names = "--warm",
            paramLabel = "TIME",
            arity = "0..1",
            fallbackValue = "1m",
            description = "Measure a warm cluster: first load both versions for this long, or for 1m.")
    Duration warm = Duration.ZERO;

    @Option(names = "--kill", description = "Kill the ledger's leader a third of the way through those seconds.")
    boolean kill;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    int nodes = 3;

    @Option(names = "--partitions", paramLabel = "N", description = "Default: 200, and as for `up` for bare.")
    private @Nullable Integer partitions;

    @Option(names = "--spread", paramLabel = "N", description = "Logs for each tenant. Default: as for `up`.")
    private @Nullable Integer spread;

    @Option(names = "--ledger-shards", paramLabel = "N", description = "Default: as for `up`.")
    private @Nullable Integer ledgerShards;

    @Option(names = "--windows", paramLabel = "SIZES", description = "Default: 10s,1m.")
    private String windows = "10s,1m";

    @Option(names = "--lateness", paramLabel = "TIME", description = "Default: 15s.")
    private String lateness = "15s";

    @Option(names = "--remember", paramLabel = "TIME", description = "Default: 24h, as for `up`.")
    private @Nullable String remember;

    @Option(names = "--tls", description = "TLS for clients and between nodes.")
    private boolean tls;

    @Option(names = "--port", paramLabel = "N", description = "The cluster's first port. Default: any that is free.")
    private @Nullable Integer port;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where to make the cluster's folder. Default: the temporary folder.")
    Path data = ScratchCluster.defaultParent();

    @Mixin
    private LoadOptions load = new LoadOptions(NamedLoad.METERLINE);

    /** Throws if the options do not fit together. */
    LoadPlan plan() {
        if (seconds < 1) {
            throw Failure.wrongCall("--seconds must be at least 1");
        }
        if (nodesOf != null && load.via() != LoadPlan.Via.HTTP) {
            throw Failure.wrongCall("--nodes-of needs --via http, since a Java client speaks only to its own release");
        }
        return load.plan(shape -> new LoadPlan(shape).scale("v2", scale()));
    }

    private boolean isBare() {
        return load.named() == NamedLoad.BARE;
    }

    Ramp ramp() {
        return Objects.requireNonNullElse(ramp, isBare() ? Ramp.STEP : Ramp.GUARDED);
    }

    private Build job() {
        return Objects.requireNonNullElse(job, isBare() ? Build.STOCK : Build.JAR);
    }

    /** Other totals show the verifier that the right owner computed a row, but a guard would stop them. */
    private BigDecimal scale() {
        return job() == Build.STOCK && ramp() != Ramp.GUARDED ? SCALE : BigDecimal.ONE;
    }

    void deploy(Launcher launcher) throws IOException, InterruptedException {
        Path jar = Files.write(launcher.dir().resolve("job.jar"), JobPacker.pack(DataReadingJob.class));
        if (baseJob == Build.JAR) {
            launcher.run("patch", "v1", "--jar=" + jar);
        }
        launcher.run("deploy", "v2", job() == Build.JAR ? "--jar=" + jar : "--set=scale=" + scale());
    }

    List<Object> founding() {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        values.put("--nodes", nodes);
        values.put("--port", port != null ? port : Ports.freeRange(Math.max(1, Math.min(nodes, 1000)) * Member.PORTS));
        values.put("--windows", windows);
        values.put("--lateness", lateness);
        values.put("--remember", remember);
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

    Map<String, Object> ranWith(LoadPlan plan, Settings settings, long rememberS) {
        return Map.of(
                "load",
                load.describe(plan),
                "settings",
                settings,
                "remember_s",
                rememberS,
                "nodes",
                nodes,
                "tls",
                tls,
                "kill",
                kill,
                "warm_s",
                warm.toSeconds(),
                "ramp",
                Map.of("kind", ramp(), "job", job(), "base_job", baseJob),
                "cores",
                Runtime.getRuntime().availableProcessors(),
                "java",
                Runtime.version().toString());
    }

    List<String> notes(Settings settings, long rememberS, long warmUpS) {
        return List.of(
                "%d nodes, %d partitions in %d logs, windows of %s, fsync before each ack. The log is trimmed as soon as it can be."
                        .formatted(nodes, settings.partitions(), settings.logs(), windows),
                "The first %d s are the young phase, and count in no other figure. Lateness is %s and --remember is %s, so identities were %s."
                        .formatted(
                                warmUpS,
                                lateness,
                                Durations.format(rememberS),
                                warmUpS > rememberS ? "at their steady size and expiring" : "STILL GROWING"),
                ramp() == Ramp.NONE
                        ? "There was no ramp: v1 owned everything in both phases."
                        : "With two versions, v2 owns " + RAMP_PERCENT
                                + "% of the traffic in windows that opened after the step.",
                warm.isZero()
                        ? "The cluster was still compiling its code, which can be a third of the cost: use --warm for a warm one."
                        : "Both versions had %s of load before they were measured. Times are from after that."
                                .formatted(Durations.format(warm.toSeconds())),
                "CPU is user and kernel time of all nodes and workers, the verifier's reads included, for each million accepted events.",
                load.rate() == 0
                        ? "Flat out, ack times are mostly time in the sender's full queue: use --rate for latency."
                        : "Open loop: ack times run from when each batch was due.");
    }
}
