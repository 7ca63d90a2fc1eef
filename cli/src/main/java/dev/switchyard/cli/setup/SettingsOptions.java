package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.Retention;
import dev.switchyard.protocol.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for what is fixed when a cluster is founded. */
public final class SettingsOptions {
    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Input logs. Default: 2 for each node, and at least 6.")
    private @Nullable Integer partitions;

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
            description =
                    "Over how many partitions one tenant's events are spread. Default: partitions / 12, from 1 to 4.")
    private @Nullable Integer spread;

    @Option(
            names = "--ledger-shards",
            paramLabel = "N",
            description =
                    "How many groups share the totals. Default: 1 up to 200 partitions, then up to 1 for each 20.")
    private @Nullable Integer ledgerShards;

    @Option(
            names = "--retain-log",
            paramLabel = "TIME",
            description = "How long events are kept for audits. Default: twice the largest window, plus lateness.")
    private @Nullable Duration retainLog;

    @Option(
            names = "--remember",
            paramLabel = "TIME",
            description = "How long identities are remembered, as room allows. Default: 24h.")
    private @Nullable Duration remember;

    @Option(names = "--await-restore", description = "Keep past windows pending until `restore` has loaded a backup.")
    private boolean awaitsRestore;

    public boolean awaitsRestore() {
        return awaitsRestore;
    }

    public static int defaultPartitions(int nodes) {
        return Math.max(6, 2 * nodes);
    }

    public Settings settings(int nodes) {
        return over(Settings.of(List.of(60L, 3600L), 900, 300, 2, defaultPartitions(nodes)));
    }

    public Retention retention(Settings settings) {
        Retention defaults = Retention.defaults(settings);
        return new Retention(
                seconds("--retain-log", retainLog, defaults.logS()),
                defaults.windowsS(),
                seconds("--remember", remember, defaults.rememberS()));
    }

    /** Whether an option was given that differs from a cluster's stored settings. */
    public boolean contradict(Settings stored) {
        Settings asked = over(stored);
        return asked.partitions() != stored.partitions()
                || !asked.equals(stored.withSpread(asked.spread()).withLedgerShards(asked.ledgerShards()))
                || (spread != null && spread != stored.spread())
                || (ledgerShards != null && ledgerShards != stored.ledgerShards());
    }

    private Settings over(Settings base) {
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
                    Objects.requireNonNullElse(partitions, base.partitions()));
            settings = spread == null ? settings : settings.withSpread(spread);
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
