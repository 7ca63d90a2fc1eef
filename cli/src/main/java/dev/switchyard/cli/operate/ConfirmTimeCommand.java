package dev.switchyard.cli.operate;

import dev.switchyard.core.control.Command.ConfirmTime;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-time",
        description = {
            "Let log time follow the nodes' clocks over a jump or a long outage.",
            "It cannot be undone: every window before that time seals, and retention applies."
        })
public final class ConfirmTimeCommand extends ClusterCommand {
    @Parameters(paramLabel = "TIME", description = "The present time by a clock that you trust, in RFC 3339.")
    private Instant time = Instant.EPOCH;

    @Override
    public Integer call() {
        return execute(new ConfirmTime(time));
    }
}
