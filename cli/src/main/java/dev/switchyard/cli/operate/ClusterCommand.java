package dev.switchyard.cli.operate;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command that is sent to a running cluster. */
abstract class ClusterCommand implements Subcommand {
    @Mixin
    Connection cluster = new Connection();

    @Mixin
    Output out = new Output();

    private List<ClusterApi> nodes = List.of();

    Operator connect() {
        if (nodes.isEmpty()) {
            nodes = cluster.eachNode();
        }
        return Operator.connect(nodes, tries());
    }

    /** How often to ask nodes that stay silent. */
    int tries() {
        return 1;
    }

    int execute(Command command) {
        return print(connect().execute(command));
    }

    int print(Outcome outcome) {
        return out.result(outcome.reply(), outcome.message().replace("; ", ";\n"));
    }
}
