package dev.switchyard.cli.operate;

import dev.switchyard.core.control.Command.Reopen;
import dev.switchyard.core.control.Outcome;
import picocli.CommandLine.Command;

@Command(
        name = "reopen",
        description = {
            "Take events again after `backup --close`, if the move is called off.",
            "That backup then lacks what follows: never restore it with --nothing-lost."
        })
public final class ReopenCommand extends ClusterCommand {
    @Override
    public Integer call() {
        Outcome outcome = connect().execute(new Reopen());
        out.note("Earlier backups lack what it takes from now on, so restore none of them with --nothing-lost.");
        return print(outcome);
    }
}
