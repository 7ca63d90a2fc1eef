package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.cli.Table;
import dev.switchyard.core.control.Command.SetRetention;
import dev.switchyard.core.control.Outcome;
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

    @Override
    public Integer call() {
        Map<Long, Long> windowsS = new TreeMap<>();
        windows.forEach((size, time) -> windowsS.put(size.toSeconds(), keptS(size, time)));
        Operator operator = connect();
        Status status = operator.status();
        Retention retention = status.retention();
        if (log != null || remember != null || !windowsS.isEmpty()) {
            Outcome outcome = operator.execute(new SetRetention(
                    log == null ? null : log.toSeconds(), windowsS, remember == null ? null : remember.toSeconds()));
            retention = Operator.convert(outcome.reply(), Retention.class);
        }
        Table table = new Table("DATA", "KEPT").row("event log", Durations.format(retention.logS()));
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
                throw Failure.wrongCall("keep windows for at least 1s, or " + FOR_EVER);
            }
            return seconds;
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(e.getMessage() + ", or " + FOR_EVER);
        }
    }
}
