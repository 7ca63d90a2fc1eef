package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.system.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** PostgreSQL refuses the tenants and periods that a correction or a flaw reaches, as {@code export} does. */
@Tag("long")
class SinkCorrectionsTest {
    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void expiredWindowsThatARestatementPassedOverAreMissedThoughItMadeNoAdjustment() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            Instant start = sealed(copy);
            copy.sink().exits(0);
            cluster.done("restate", "--from", start, "--to", start.plusSeconds(4), "--with", "v1", "--tenant", "other");
            copy.sink().exits(0);
            copy.expireSmall(start);

            cluster.done("restate", "--from", start, "--to", start.plusSeconds(4), "--with", "v1", "--tenant", "acme");
            copy.sink().exits(0);

            assertThat(copy.invoice(start, 2)).contains("as unrestated");
            assertThat(copy.invoice(start, 4)).isEqualTo("calls 7");
            assertThat(copy.invoice("other", start, 2)).as("restated in time").isEqualTo("calls 5");
        }
    }

    @Test
    void oneTenantsUnfinishedRestatementHoldsUpThatTenantAlone() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            Instant start = copy.failToRestate();

            copy.sink().exits(3);

            assertThat(copy.invoice(start, 4)).contains("has begun and not finished");
            assertThat(copy.invoice("other", start, 4)).isEqualTo("calls 5");
        }
    }

    @Test
    void aFlawInSomeBucketsHoldsUpNoOtherTenant(@TempDir Path folder) throws Exception {
        Path signal = folder.resolve("add-now");
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            cluster.done(
                    "deploy",
                    "v2",
                    "--jar",
                    cluster.jar(LateAdditionInvoicesTest.AddsAgain.class),
                    "--set",
                    "signal=" + signal);
            cluster.done(
                    "ramp", "set", "v2", 1, "--by", "buckets", "--last", "other", "--first", "acme", "--allow-unseen");
            Instant start = sealed(copy);
            Files.createFile(signal);

            TestCluster.await("the sink lists the window", () -> {
                copy.sink();
                return copy.invoice(start, 4).contains("as uncorrected");
            });

            assertThat(copy.invoice("other", start, 4)).isEqualTo("calls 5");
        }
    }

    private static Instant sealed(Copy copy) throws Exception {
        Instant start = copy.nextLarge();
        copy.send("calls", start, 7);
        copy.send("other", "calls", start, 5);
        copy.awaitSealedBefore(start.plusSeconds(4));
        return start;
    }
}
