package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.Command.GiveUpInbox;
import dev.switchyard.protocol.GroupId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "give-up-inbox",
        description = {
            "Let windows go on without an inbox that has lost two of its replicas for good.",
            "Stored events that it has not delivered are lost, and their windows are incomplete until senders have sent them again.",
            "If one of its disks is intact, keep them: start empty machines with the lost ones' names, and use declare-current."
        })
public final class GiveUpInboxCommand extends ClusterCommand {
    @Parameters(paramLabel = "INBOX", description = "As status names it, such as inbox-7.")
    private GroupId inbox = GroupId.inbox(0);

    @Option(names = "--yes", description = "Confirm that its events may be lost.")
    private boolean confirmed;

    @Override
    public Integer call() {
        if (!confirmed) {
            throw Failure.refused("giving " + inbox + " up LOSES the stored events that it has not delivered."
                    + " Bring two of its nodes back if you can. Otherwise add --yes");
        }
        return execute(new GiveUpInbox(inbox, false));
    }
}
