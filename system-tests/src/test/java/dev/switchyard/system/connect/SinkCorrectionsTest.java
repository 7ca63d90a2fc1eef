package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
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

    @Test
    void aSizeThatWasLeftOutDuringARestatementIsMissedOnceItIsBack() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            cluster.done("deploy", "v2", "--set", "scale=10");
            Instant start = sealed(copy);
            copy.sink().exits(0);
            copy.expireSmall(start);
            cluster.done("restate", "--from", start, "--to", start.plusSeconds(4), "--with", "v2");

            copy.sink("--window", "4s").exits(0);
            copy.sink("--window", "2s,4s").exits(0);

            assertThat(copy.invoice(start, 2)).contains("as unrestated");
        }
    }

    @Test
    void levelsThatARecomputeGivesToEarlierWindowsAreCopied() throws Exception {
        Settings patient = Settings.of(Copy.SETTINGS.windowsS(), 45, 2, 1, 3);
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, patient).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            // It keeps the window from sealing, however slow the machine is.
            cluster.done("patch", "v1", "--jar", cluster.jar(PostgresSinkTest.AlwaysFails.class));
            Instant start = copy.nextLarge();
            copy.send("vcpus", start, 8);
            copy.awaitLogTime(start.plusSeconds(8));
            cluster.done("deploy", "v2", "--set", Copy.METERS);
            TestCluster.await("the sink knows of levels", () -> {
                copy.sink();
                return !postgres.sql("TABLE acme.level_feed").isEmpty();
            });

            cluster.done("patch", "v1", "--like", "v2", "--recompute");
            copy.awaitSealedBefore(start.plusSeconds(8));
            copy.sink().exits(0);
            assertThat(copy.invoice(start, 8)).isEqualTo("vcpus 64");

            // As the upgrade finds what release 0.5 left.
            postgres.sql("DELETE FROM acme.levels; UPDATE acme.sizes SET whole_before = DEFAULT");
            copy.sink().exits(0);
            assertThat(copy.invoice(start, 8)).isEqualTo("vcpus 64");
        }
    }

    @Test
    void aStuckWindowHoldsUpNoLaterPeriod() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme");
            cluster.done("deploy", "v2", "--jar", cluster.jar(PostgresSinkTest.AlwaysFails.class));
            cluster.done("ramp", "set", "v2", 100);
            copy.nextLarge();
            Instant stuck = Instant.now().plusSeconds(1);
            Events.send(cluster, Events.json("acme", "calls", 1, stuck, 1));
            copy.awaitLogTime(stuck);
            cluster.done("rollback");
            Instant start = sealed(copy);

            copy.sink().exits(0);

            assertThat(copy.invoice(start, 4)).isEqualTo("calls 7");
            assertThat(copy.invoice(start, 2)).isEqualTo("calls 7");
            assertThat(copy.invoice(start.minusSeconds(3600), 3604)).contains("not sealed");
            assertThat(copy.invoice(start, 3600)).contains("not sealed");
        }
    }

    @Test
    void aBackfillThatALostClusterStillOwedKeepsItsWindowRefused(@TempDir Path folder) throws Exception {
        Path backup = folder.resolve("backup");
        try (Postgres postgres = new Postgres(CHILDREN)) {
            Instant start;
            try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
                old.done("backup", backup);
                Copy copy = new Copy(old, postgres, "acme");
                copy.nextLarge();
                Instant sent = Instant.now().plusSeconds(1);
                Events.send(old, Events.json("third", "calls", 1, sent, 3));
                start = Instant.ofEpochSecond(sent.getEpochSecond() / 4 * 4);
                copy.awaitSealedBefore(start.plusSeconds(4));
                new Copy(old, postgres, "cut").sink().exits(0);
                // As a sink leaves it that has stored the windows, and not yet their adjustments.
                postgres.sql("UPDATE cut.sizes SET whole_before = '" + start + "'");
                old.done("patch", "v1", "--jar", old.jar(PostgresSinkTest.AlwaysFails.class));
                copy.send("calls", start, 1000);
                copy.sink().exits(3);
            }
            try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
                fresh.restoreAndConfirm(backup);
                Copy copy = new Copy(fresh, postgres, "acme");
                Copy cut = new Copy(fresh, postgres, "cut");
                copy.awaitSealedBefore(copy.nextLarge());
                copy.sink().exits(0);
                cut.sink().exits(0);

                assertThat(copy.invoice(start, 4)).contains("as was_uncorrected");
                assertThat(copy.invoice("third", start, 4)).isEqualTo("calls 3");
                assertThat(cut.invoice("third", start, 4)).contains("as was_uncorrected");

                postgres.sql("DELETE FROM cut.missed WHERE reason = 'was_uncorrected'");
                cut.sink().exits(0);
                assertThat(cut.invoice("third", start, 4)).isEqualTo("calls 3");
            }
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
