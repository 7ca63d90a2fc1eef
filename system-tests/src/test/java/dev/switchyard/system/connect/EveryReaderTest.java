package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each cause that keeps a span from being fit for an invoice, against each reader. */
@Tag("long")
class EveryReaderTest {
    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void noneBillsASpanThatIsUnsealedExpiredBeingRestatedOrLost(@TempDir Path folder) throws Exception {
        Path backup = folder.resolve("backup");
        Instant kept;
        Instant lost;
        try (Postgres postgres = new Postgres(CHILDREN)) {
            try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
                Copy copy = new Copy(old, postgres, "acme");
                Instant restated = copy.failToRestate();
                assertThat(billers(copy, restated, 4)).as("being restated").isEmpty();
                old.done(
                        "restate", "--from", restated, "--to", restated.plusSeconds(600), "--tenant=acme", "--abandon");
                assertThat(billers(copy, restated, 4)).as("left as it was").hasSize(4);

                kept = sealed(copy);
                copy.expireSmall(kept);
                assertThat(billers(copy, kept, 4)).as("sound").hasSize(4);
                assertThat(billers(copy, kept, 2)).as("expired").isEmpty();
                assertThat(billers(copy, kept.plusSeconds(3600), 4))
                        .as("unsealed")
                        .isEmpty();

                old.done("backup", backup);
                lost = sealed(copy);
            }
            try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
                Instant complete = Instant.parse(
                        fresh.done("restore", backup).get("complete_from").asText());
                Copy copy = new Copy(fresh, postgres, "acme");
                copy.awaitSealedBefore(lost.plusSeconds(4));
                assertThat(billers(copy, lost, 4)).as("lost").isEmpty();

                TestCluster.await("windows are complete", () -> Instant.now().isAfter(complete.plusSeconds(4)));
                Instant later = sealed(copy);
                assertThat(billers(copy, kept, 4)).as("maybe corrected since").isEmpty();
                assertThat(billers(copy, later, 4)).as("maybe with resends").isEmpty();
                fresh.done("confirm-restore", "--corrections");
                assertThat(billers(copy, kept, 4)).hasSize(4);
                assertThat(billers(copy, later, 4)).isEmpty();
                fresh.done("confirm-restore", "--resends");
                assertThat(billers(copy, later, 4)).hasSize(4);
                assertThat(billers(copy, lost, 4)).as("still lost").isEmpty();
            }
        }
    }

    @Test
    void noneBillsASpanThatAwaitsABackfillOrHasAFlaw(@TempDir Path folder) throws Exception {
        Path signal = folder.resolve("add-now");
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            cluster.done("patch", "v1", "--jar", cluster.jar(PostgresSinkTest.AlwaysFails.class));
            Instant stuck = copy.nextLarge();
            copy.awaitSealedBefore(stuck.plusSeconds(4));
            assertThat(billers(copy, stuck, 4)).as("sound").hasSize(4);
            copy.send("calls", stuck, 7);
            assertThat(billers(copy, stuck, 4)).as("awaiting a backfill").isEmpty();

            cluster.done(
                    "patch",
                    "v1",
                    "--jar",
                    cluster.jar(LateAdditionInvoicesTest.AddsAgain.class),
                    "--set",
                    "signal=" + signal);
            Instant flawed = sealed(copy);
            Files.createFile(signal);
            TestCluster.await(
                    "the job is caught",
                    () -> String.valueOf(
                                    catchThrowable(() -> cluster.api().usage("acme", 4, flawed, flawed.plusSeconds(4))))
                            .contains("may lack additions"));
            assertThat(billers(copy, flawed, 4)).as("flawed").isEmpty();
        }
    }

    private static Instant sealed(Copy copy) throws IOException {
        Instant start = copy.nextLarge();
        copy.send("calls", start, 7);
        copy.awaitSealedBefore(start.plusSeconds(4));
        return start;
    }

    /** The readers that call the span fit. */
    private static List<String> billers(Copy copy, Instant from, long seconds) {
        Instant to = from.plusSeconds(seconds);
        String span = "?tenant=acme&from=" + from + "&to=" + to;
        ClusterApi api = copy.cluster().api();
        List<String> billers = new ArrayList<>();
        JsonNode standing = api.get("/v1/invoice-standing" + span, JsonNode.class);
        if (standing.get("sealed").asBoolean() && standing.get("flaws").isEmpty() && !standing.has("awaited")) {
            billers.add("standing");
        }
        try {
            if (api.get("/v1/usage" + span, JsonNode.class).get("sealed").asBoolean()) {
                billers.add("usage");
            }
        } catch (ApiException refusal) {
            assertThat(refusal.status()).isIn(410, 503);
        }
        if (copy.cluster()
                        .run("export", "--tenant", "acme", "--from", from, "--to", to)
                        .exitCode()
                == 0) {
            billers.add("export");
        }
        assertThat(copy.sink().exitCode()).isIn(0, 3);
        if (!copy.invoice(from, seconds).contains("cannot be trusted")) {
            billers.add("PostgreSQL");
        }
        return billers;
    }
}
