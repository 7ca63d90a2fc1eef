package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-levels",
        description = {
            "Make invoices complete again after a loss or an abandoned correction has put levels in doubt.",
            "First send the present level of each key that the refusal asks for, and 0 for one that has stopped.",
            "The cluster cannot check that, and this cannot be undone."
        })
public final class ConfirmLevelsCommand extends ClusterCommand {
    @Parameters(paramLabel = "TIME", description = "The latest time of those events, in RFC 3339.")
    private Instant time = Instant.EPOCH;

    @Override
    public Integer call() {
        JsonNode reply = connect().postOnce("/v1/confirm-levels?from=" + time, Duration.ofSeconds(30));
        JsonNode left = reply.path("still_in_doubt");
        if (!left.isEmpty()) {
            throw Failure.unknown(
                    "that has ended only the earlier doubts: " + left.path(0).asText());
        }
        return out.result(
                reply, "No level is in doubt from " + reply.path("from").asText() + " on.");
    }
}
