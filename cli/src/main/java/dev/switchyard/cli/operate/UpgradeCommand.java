package dev.switchyard.cli.operate;

import dev.switchyard.cli.Table;
import dev.switchyard.core.control.Command.FinalizeUpgrade;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.control.leader.UpgradeProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Take the cluster to a new release of Switchyard: status, finalize.",
        subcommands = {UpgradeCommand.ShowCommand.class, UpgradeCommand.FinalizeCommand.class})
public final class UpgradeCommand extends CommandGroup {
    @Command(name = "status", description = "Show each node's release, and what is left to do.")
    static final class ShowCommand extends ClusterCommand {
        private record Node(String name, @Nullable String release, boolean supportsTarget) {}

        private record Result(
                int clusterVersion, int targetVersion, boolean canFinalize, String next, List<Node> nodes) {}

        @Override
        public Integer call() {
            Status status = connect().status();
            UpgradeProgress progress = status.upgrade();
            List<Node> nodes = status.nodes().stream()
                    .map(node -> new Node(
                            node.name(),
                            node.release(),
                            node.up() && !progress.behind().contains(node.name())))
                    .toList();
            Table table = new Table("NODE", "RELEASE", "SUPPORTS VERSION " + progress.target());
            nodes.forEach(node -> table.row(
                    node.name(),
                    node.release(),
                    node.release() == null ? "unknown" : node.supportsTarget() ? "yes" : "no"));
            String next = next(status);
            boolean canFinalize = progress.target() > status.clusterVersion() && progress.objection() == null;
            return out.result(
                    new Result(status.clusterVersion(), progress.target(), canFinalize, next, nodes),
                    "The cluster is at version " + status.clusterVersion() + ".\n\n" + table + "\n" + next + "\n");
        }

        private static String next(Status status) {
            UpgradeProgress progress = status.upgrade();
            if (progress.target() == status.clusterVersion()) {
                return progress.down().isEmpty()
                        ? "No node supports a newer version, so there is nothing to finalize."
                        : "No running node supports a newer version. Down: " + String.join(", ", progress.down()) + ".";
            }
            String objection = progress.objection();
            if (objection == null) {
                return "Upgrade the command, Java clients and connectors, and run `switchyard upgrade finalize`."
                        + " Until then, any node can go back.";
            }
            return "Not done: " + objection + "."
                    + (status.caughtUp() ? "" : " The cluster has NOT caught up, so restart no running node yet.");
        }
    }

    @Command(
            name = "finalize",
            description = {
                "Raise the cluster version, once every node supports the new one.",
                "After this no node can go back, and Java clients and connectors of the old release are refused."
            })
    static final class FinalizeCommand extends ClusterCommand {
        @Override
        public Integer call() {
            Operator operator = connect();
            return print(operator.execute(
                    new FinalizeUpgrade(operator.status().upgrade().target())));
        }
    }
}
