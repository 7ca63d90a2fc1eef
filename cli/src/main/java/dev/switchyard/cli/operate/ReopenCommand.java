package dev.switchyard.cli.operate;

import dev.switchyard.core.control.Command.Reopen;
import dev.switchyard.core.control.Outcome;
import picocli.CommandLine.Command;

@Command(
        name = "reopen",
        description = {
            "Take events again after `backup --close`, if the move is called off.",
            "That backup then lacks what follows: never restore it with --nothing-lost.",
            "It also opens a cluster that awaits a restore. Until that is done, a resend with a new time counts again."
        })
public final class ReopenCommand extends ClusterCommand {
    @Override
    public Integer call() {
        Outcome outcome = connect().execute(new Reopen());
        Opening.await(cluster.api());
        out.note("Its earlier backups lack what it takes from now on, so restore none of them with --nothing-lost."
                + " If it awaits a restore, it does not know the old cluster's identities until then.");
        return print(outcome);
    }
}
