package dev.switchyard.cli.setup;

import dev.switchyard.cli.ArchiveOption;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for what is fixed when a cluster is founded. */
public final class SettingsOptions {
    private static final int PARTITIONS_A_LOG = 64;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description =
                    "Units of routing, and the most logs that the cluster can have. Default: up to 64 for each log.")
    private @Nullable Integer partitions;

    @Option(
            names = "--logs",
            paramLabel = "N",
            description = "Replicated logs that carry the partitions. Default: 1 for each node.")
    private @Nullable Integer logs;

    @Option(
            names = "--windows",
            paramLabel = "SIZE",
            split = ",",
            description = "Window sizes, each a multiple of the one before. Default: 1m,1h.")
    private @Nullable List<Duration> windows;

    @Option(names = "--lateness", paramLabel = "TIME", description = "How late an event may be. Default: 15m.")
    private @Nullable Duration lateness;

    @Option(names = "--max-future", paramLabel = "TIME", description = "How early an event may be. Default: 5m.")
    private @Nullable Duration maxFuture;

    @Option(
            names = "--grace",
            paramLabel = "TIME",
            description = "How long after its end a window turns final. Default: 2s.")
    private @Nullable Duration grace;

    @Option(
            names = "--spread",
            paramLabel = "N",
            description = "Over how many logs one tenant's events are spread. Default: 1, and up to 4 as logs split.")
    private @Nullable Integer spread;

    @Option(
            names = "--ledger-shards",
            paramLabel = "N",
            description = "How many groups share the totals. Default: 1 up to 200 logs, then up to 1 for each 20.")
    private @Nullable Integer ledgerShards;

    @Option(
            names = "--retain-log",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description =
                    "How long events are kept for audits. Default: twice the largest window plus lateness, at least 10m.")
    private @Nullable Duration retainLog;

    @Option(
            names = "--remember",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description = "For how long a resend is a duplicate, whatever its time. Default: 24h.")
    private @Nullable Duration remember;

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "Keep every event in s3://bucket/prefix, or in a folder that all nodes share.")
    private @Nullable String archive;

    @Option(names = "--await-restore", description = "Keep past windows pending until `restore` has loaded a backup.")
    private boolean awaitsRestore;

    public boolean awaitsRestore() {
        return awaitsRestore;
    }

    public Settings settings(int nodes) {
        int logCount = logs != null ? logs : defaultLogs(nodes);
        int partitionCount = logCount;
        while (partitionCount < PARTITIONS_A_LOG * logCount && 2 * partitionCount <= Settings.MAX_PARTITIONS) {
            partitionCount *= 2;
        }
        return over(Settings.of(List.of(60L, 3600L), 900, 300, 2, 1), logCount, partitionCount);
    }

    /**
     * One a node, since an entry costs as much as thousands of events. With fewer than two partitions for each log, some
     * logs would carry twice as much as others.
     */
    private int defaultLogs(int nodes) {
        int usual = Math.max(Founding.REPLICAS, nodes);
        return partitions != null && partitions < 2 * usual ? partitions : usual;
    }

    public Retention retention(Settings settings) {
        Retention defaults = Retention.defaults(settings);
        return new Retention(
                        seconds("--retain-log", retainLog, defaults.logS()),
                        defaults.windowsS(),
                        seconds("--remember", remember, defaults.rememberS()))
                .withArchive(archiveUrl(), null);
    }

    /** Whether an option was given that differs from a cluster's stored settings. */
    public boolean contradict(Settings stored) {
        if ((partitions != null && partitions != stored.partitions()) || (logs != null && logs != stored.logs())) {
            return true;
        }
        Settings times = over(stored, stored.logs(), stored.partitions());
        return !times.windowsS().equals(stored.windowsS())
                || times.latenessS() != stored.latenessS()
                || times.maxFutureS() != stored.maxFutureS()
                || times.graceS() != stored.graceS()
                || (spread != null && (spread != stored.spread() || stored.stride() != stored.logs() / spread))
                || (ledgerShards != null && ledgerShards != stored.ledgerShards());
    }

    /** Whether an option was given that differs from what a cluster was founded with. */
    public boolean contradict(Retention kept) {
        return seconds("--retain-log", retainLog, kept.logS()) != kept.logS()
                || seconds("--remember", remember, kept.rememberS()) != kept.rememberS()
                || (archive != null && !Objects.equals(archiveUrl(), kept.archive()));
    }

    private @Nullable String archiveUrl() {
        return archive == null || archive.equals(ArchiveUrl.OFF) ? null : ArchiveOption.url(archive);
    }

    private Settings over(Settings base, int logCount, int usualPartitions) {
        try {
            Settings settings = Settings.of(
                            windows == null
                                    ? base.windowsS()
                                    : windows.stream()
                                            .map(size -> seconds("--windows", size, 0))
                                            .toList(),
                            seconds("--lateness", lateness, base.latenessS()),
                            seconds("--max-future", maxFuture, base.maxFutureS()),
                            seconds("--grace", grace, base.graceS()),
                            logCount)
                    .withPartitions(Objects.requireNonNullElse(partitions, usualPartitions));
            settings = spread == null ? settings.withSpreadThatGrows() : settings.withSpread(spread);
            return ledgerShards == null ? settings : settings.withLedgerShards(ledgerShards);
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }

    private static long seconds(String option, @Nullable Duration given, long otherwiseS) {
        if (given == null) {
            return otherwiseS;
        }
        if (given.toMillisPart() != 0) {
            throw Failure.wrongCall(option + " must be a whole number of seconds");
        }
        return given.toSeconds();
    }
}
