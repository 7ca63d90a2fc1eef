package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ClusterApi;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Shows a page of one of the lists of refused events. */
abstract class RefusalListCommand extends ClusterCommand {
    @Option(names = "--tenant", paramLabel = "TENANT", description = "Only this tenant's.")
    private @Nullable String tenant;

    @Option(names = "--limit", paramLabel = "N", description = "How many, up to 10,000. Default: 100.")
    private int limit = 100;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Go on from the end of an earlier page.")
    private @Nullable String after;

    JsonNode fetch(String path) {
        return connect()
                .getOnce(path + filter() + LatePages.after(after), LateBillCommand.LIST_TIMEOUT, JsonNode.class);
    }

    JsonNode fetchLate() {
        Operator operator = connect();
        return LatePages.firstWithEvents(
                path -> operator.getOnce(path, LateBillCommand.LIST_TIMEOUT, ObjectNode.class), filter(), after);
    }

    private String filter() {
        return "?limit=" + limit + (tenant == null ? "" : "&tenant=" + ClusterApi.escape(tenant));
    }

    void noteWhatIsLeftOut(@Nullable String next, long dropped, List<String> missingNodes) {
        if (next != null) {
            out.note("There are more: add --after " + next);
        }
        noteWhatIsMissing(out, dropped, missingNodes);
    }

    static void noteWhatIsMissing(Output out, long dropped, List<String> missingNodes) {
        if (dropped > 0) {
            out.note("Not listed, because the store is bounded: " + Text.count(dropped, "refusal") + ".");
        }
        if (!missingNodes.isEmpty()) {
            out.note("No whole list from " + String.join(", ", missingNodes)
                    + (missingNodes.size() == 1
                            ? ", whose events are listed from their copies."
                            : ". Events may be missing."));
        }
    }
}
