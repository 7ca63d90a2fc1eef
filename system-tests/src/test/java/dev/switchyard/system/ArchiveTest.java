package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.testing.S3Server;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ArchiveTest {
    /** Windows of 2s and 10s, lateness 3s, and two logs. */
    private static final Settings SETTINGS = new Settings(List.of(2L, 10L), 3, 1, 1, 2, 2, 1, 1);

    @Test
    void whatTheLogNoLongerHasIsListedAuditedAndRestatedAfterAnOutageOfTheStore(@TempDir Path folder) throws Exception {
        assumeTrue(S3Server.isInstalled(), "minio is not installed");
        Retention retention = new Retention(1, Map.of()).withArchive(S3Server.BUCKET + "/one", null);
        try (S3Server s3 = new S3Server(folder, Ports.freeRange(1));
                TestCluster cluster = TestCluster.of(3, SETTINGS, retention, false)
                        .withJavaOptions(s3.properties().entrySet().stream()
                                .map(each -> "-D" + each)
                                .toArray(String[]::new))
                        .start()) {
            Biller biller = new Biller(cluster);
            TestCluster.await("the archive has begun", () -> cluster.status().archivedThrough() != null);
            s3.kill();

            // Each is accepted or backfilled, however long the steps take.
            Window large = biller.awaitLarge(cluster.status().logTime().plusSeconds(3));
            biller.backfill(IntStream.range(0, 20)
                    .mapToObj(i -> Biller.event("acme", Biller.start(large), 5))
                    .toList());
            TestCluster.await(
                    "status names the cause",
                    () -> cluster.status().warnings().toString().contains("The archive is behind: cannot"));
            biller.user().awaitLogTime(Biller.end(large).plusSeconds(retention.keptLogS(SETTINGS)));
            Object[] events = {"events", "--tenant", "acme", "--from", Biller.start(large), "--to", Biller.end(large)};
            JsonNode fromLog = cluster.done(events);
            assertThat(fromLog).as("the log is not trimmed past the archive").hasSize(20);

            String path = "/v1/tenants/acme/events?from=" + Biller.start(large) + "&to=" + Biller.end(large);
            HttpUser impatient = new HttpUser(cluster.api().withPatience(Duration.ZERO));
            for (int round = 0; impatient.statusOf(path) != 503; round++) {
                assertThat(round)
                        .as("rounds until the log is trimmed, and the list needs the store")
                        .isLessThan(30);
                s3.start();
                Instant next = cluster.status().logTime().plusSeconds(3);
                TestCluster.await(
                        "the archive goes on",
                        () -> next.isBefore(
                                Objects.requireNonNullElse(cluster.status().archivedThrough(), next)));
                s3.kill();
            }
            s3.start();

            assertThat(cluster.done(events)).containsExactlyInAnyOrderElementsOf(fromLog);
            cluster.run("audit", "10s", Biller.start(large)).exits(0);
            cluster.done("deploy", "triple", "--set", "scale=3");
            cluster.done(
                    "restate",
                    "--from",
                    Biller.start(large),
                    "--to",
                    Biller.end(large),
                    "--with",
                    "triple",
                    "--tenant",
                    "acme");
            assertThat(biller.invoice("acme", large)).endsWith("/ calls 20 300");
            assertThat(cluster.run("status").stdout() + cluster.run("trail").stdout())
                    .contains("is whole up to")
                    .doesNotContain(S3Server.SECRET_KEY);
        }
    }
}
