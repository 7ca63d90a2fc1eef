package dev.switchyard.cli.operate;

import dev.switchyard.cli.ArchiveOption;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.cli.Table;
import dev.switchyard.core.control.Command.SetRetention;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Durations;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "retention", description = "Show or change how long events, identities and sealed windows are kept.")
public final class RetentionCommand extends ClusterCommand {
    private static final String FOR_EVER = "forever";

    @Option(
            names = "--log",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description = "How long accepted events are kept for audits.")
    private @Nullable Duration log;

    @Option(
            names = "--window",
            paramLabel = "SIZE=TIME",
            description = "How long a window is kept once sealed: 1m=35d, 1h=forever. Older ones are deleted.")
    private Map<Duration, String> windows = new LinkedHashMap<>();

    @Option(
            names = "--remember",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description = "For how long a resend is a duplicate, whatever its time. Never less than lateness.")
    private @Nullable Duration remember;

    @Option(
            names = "--archive",
            paramLabel = "URL",
            description = "Keep every event in s3://bucket/prefix, or in a folder that all nodes share; or off.")
    private @Nullable String archive;

    @Option(
            names = "--keep-archive",
            paramLabel = "TIME",
            description = "How long events stay in the archive: 400d, forever. Older ones are deleted.")
    private @Nullable String keepArchive;

    @Override
    public Integer call() {
        Map<Long, Long> windowsS = new TreeMap<>();
        windows.forEach((size, time) -> windowsS.put(size.toSeconds(), keptS(size, time)));
        SetRetention change = new SetRetention(
                log == null ? null : log.toSeconds(),
                windowsS,
                remember == null ? null : remember.toSeconds(),
                archive == null || archive.equals(ArchiveUrl.OFF) ? archive : ArchiveOption.url(archive),
                keepArchive == null ? null : keptS(Duration.ofDays(1), keepArchive));
        Operator operator = connect();
        Status status = operator.status();
        Retention retention = status.retention();
        if (!change.equals(new SetRetention(null, Map.of()))) {
            retention = Operator.convert(operator.execute(change).reply(), Retention.class);
        }
        Table table =
                new Table("DATA", "KEPT").row("event log", Durations.format(retention.keptLogS(status.settings())));
        if (retention.archive() != null) {
            table.row(
                    "events in " + retention.archive(),
                    retention.archiveS() == null
                            ? FOR_EVER
                            : Durations.format(retention.keptArchiveS(status.settings())));
        }
        table.row(
                "identities",
                Durations.format(
                        Math.max(retention.rememberS(), status.settings().latenessS())));
        for (long sizeS : status.settings().windowsS()) {
            Long keptS = retention.windowsS().get(sizeS);
            table.row(
                    "sealed " + Durations.format(sizeS) + " windows",
                    keptS == null ? FOR_EVER : Durations.format(keptS));
        }
        if (retention.windowsS().containsKey(status.settings().largestS())
                && status.versions().stream()
                        .anyMatch(version -> !version.levels().isEmpty())) {
            out.note("Levels need the largest windows, so those from the first level on are kept all the same.");
        }
        return out.result(retention, table.toString());
    }

    /** Control takes 0 to mean for ever, which is the opposite of what a person who types it means. */
    private static long keptS(Duration size, String time) {
        if (time.equalsIgnoreCase(FOR_EVER)) {
            return 0;
        }
        try {
            long seconds = Lifespan.ofWindowsS(size.toSeconds(), time);
            if (seconds == 0) {
                throw Failure.wrongCall("keep them for at least 1s, or " + FOR_EVER);
            }
            return seconds;
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(e.getMessage() + ", or " + FOR_EVER);
        }
    }
}
