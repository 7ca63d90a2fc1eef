package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show versions, the ramp, nodes and whatever needs an operator.")
public final class StatusCommand extends ClusterCommand {
    @Option(names = "--groups", description = "Also list every replicated log and its replicas.")
    private boolean groups;

    @Override
    public Integer call() {
        Operator operator = connect();
        JsonNode json = operator.statusJson();
        if (!operator.seesAll()) {
            return out.result(json, StatusText.brief(json));
        }
        Status status = operator.status();
        return out.result(json, StatusText.full(status) + (groups ? "\n" + StatusText.groups(status) : ""));
    }
}
