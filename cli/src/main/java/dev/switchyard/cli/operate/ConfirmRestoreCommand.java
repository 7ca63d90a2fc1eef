package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-restore",
        description = {
            "Make invoices complete again after a backup was restored, after declare-current, or after give-up-inbox.",
            "The cluster cannot check what you confirm, and this cannot be undone."
        })
public final class ConfirmRestoreCommand extends ClusterCommand {
    @Option(
            names = "--corrections",
            description =
                    "The lost cluster made no backfill or restatement after its backup, declare-current lost nothing, and the events of an inbox that was given up have been sent again; or you accept the loss.")
    private boolean corrections;

    @Option(
            names = "--resends",
            description = "No sender resends an old event with a new time, or you accept that it counts again.")
    private boolean resends;

    @Option(
            names = "--backfills",
            description =
                    "No accepted backfill was waiting when a release up to 0.4 took the backup, or you accept the loss.")
    private boolean backfills;

    @Override
    public Integer call() {
        if (!corrections && !resends && !backfills) {
            throw Failure.wrongCall("give at least one of --corrections, --resends and --backfills");
        }
        JsonNode reply = connect()
                .postOnce(
                        "/v1/confirm-restore?corrections=" + corrections + "&resends=" + resends + "&backfills="
                                + backfills,
                        Duration.ofSeconds(30));
        reply.path("still_in_doubt").forEach(doubt -> out.note("Still in doubt: " + doubt.asText() + "."));
        return out.result(reply, "Confirmed.");
    }
}
