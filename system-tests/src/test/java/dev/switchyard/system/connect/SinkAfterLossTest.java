package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.system.SetUp;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a restored cluster takes a schema, nothing is gone that only PostgreSQL had. */
@Tag("long")
class SinkAfterLossTest {
    @RegisterExtension
    static final Children CHILDREN = new Children();

    @TempDir
    private Path folder;

    private Path backup;
    private Postgres postgres;

    @BeforeEach
    void startDatabase() throws Exception {
        backup = folder.resolve("backup");
        postgres = new Postgres(CHILDREN);
    }

    @AfterEach
    void stopDatabase() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @Test
    void theLostClustersLevelsStayAndThoseOfALostCorrectionAreSetAside() throws IOException {
        Instant start;
        Instant lost;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = copy(old).withMeters();
            start = copy.nextLarge();
            copy.send("vcpus", start, 8);
            copy.awaitSealedBefore(start.plusSeconds(12));
            old.done("backup", backup);
            copy.send("vcpus", start.plusSeconds(5), 0);
            lost = copy.nextLarge();
            copy.send("later", "vcpus", lost, 5);
            copy.awaitSealedBefore(lost.plusSeconds(4));
            copy.sink().exits(0);
            assertThat(copy.invoice(start.plusSeconds(8), 4)).isEmpty();
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh).withMeters();
            fresh.restoreAndConfirm(backup);
            copy.awaitSealedBefore(copy.nextLarge());
            Set<String> meanwhile = ConcurrentHashMap.newKeySet();
            copy.sinkInSteps(CHILDREN, postgres.url(), path -> meanwhile.add(copy.inView(4, start.plusSeconds(8), 4)));

            assertThat(meanwhile)
                    .allMatch(each -> each.isEmpty() || each.contains("cannot be trusted"))
                    .anyMatch(each -> each.contains("has taken the schema"));
            assertThat(postgres.sql("SELECT trim_scale(value) FROM acme.known_totals"
                            + " WHERE window_s = 4 AND tenant = 'later' AND window_start = '" + lost + "'"))
                    .containsExactly("20");
            assertThat(copy.invoice(start, 4)).isEqualTo("vcpus 32");
            assertThat(copy.invoice(start.plusSeconds(8), 4)).contains("as superseded");
            assertThat(copy.aside("value", "levels")).contains("4 8", "4 0");

            postgres.sql("TRUNCATE acme.superseded_levels, acme.superseded_adjustments");
            copy.sink().exits(0);
            assertThat(copy.invoice(start.plusSeconds(8), 4)).isEqualTo("vcpus 32");
        }
    }

    @Test
    void theLostClustersLevelsAndBackfillsStayKnownInWindowsWithNoEvent() throws IOException {
        Instant start;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = copy(old).withMeters();
            old.done("backup", backup);
            start = copy.nextLarge();
            copy.send("vcpus", start, 4);
            copy.awaitSealedBefore(start.plusSeconds(12));
            copy.send("calls", start.plusSeconds(8), 7);
            copy.sink().exits(0);
            assertThat(copy.invoice(start, 12)).isEqualTo("calls 7, vcpus 48");
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh).withMeters();
            fresh.restoreAndConfirm(backup);
            copy.awaitSealedBefore(copy.nextLarge());

            copy.sink().exits(0);

            assertThat(postgres.sql("""
                            SELECT concat_ws(' ', window_s, meter, trim_scale(sum(coalesce(value, sum)))) FROM acme.known_totals
                            WHERE window_start < '%s' GROUP BY window_s, meter""".formatted(start.plusSeconds(12))))
                    .containsExactlyInAnyOrder("2 calls 7", "2 vcpus 48", "4 calls 7", "4 vcpus 48");
            assertThat(copy.inView(4, start, 12)).contains("cannot be trusted");
        }
    }

    @Test
    void levelsThatWereOnlyOutOfDateAreCorrectedAndNotSetAside() throws IOException {
        Instant start;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = copy(old).withMeters();
            start = copy.nextLarge();
            copy.send("vcpus", start, 8);
            copy.awaitSealedBefore(start.plusSeconds(8));
            copy.sink().exits(0);
            copy.send("vcpus", start.plusSeconds(1), 0);
            copy.awaitSealedBefore(start.plusSeconds(8));
            old.done("backup", backup);
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh).withMeters();
            fresh.restoreAndConfirm(backup);

            copy.sink().exits(0);

            assertThat(copy.aside("value", "levels")).isEmpty();
            assertThat(copy.invoice(start, 8)).isEqualTo("vcpus 8");
        }
    }

    @Test
    void aPlannedMoveLeavesTheLevelsOfExpiredWindowsFit() throws IOException {
        Instant start;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = copy(old).withMeters();
            start = copy.nextLarge();
            copy.awaitSealedBefore(start.plusSeconds(8));
            copy.send("vcpus", start, 8);
            copy.sink().exits(0);
            copy.expireSmall(start.plusSeconds(4));
            old.done("backup", backup, "--close");
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh).withMeters();
            fresh.done("restore", backup, "--nothing-lost");
            copy.sink().exits(0);

            assertThat(copy.invoice(start.plusSeconds(2), 6)).isEqualTo("vcpus 48");
            assertThat(copy.aside("value", "levels")).isEmpty();
        }
    }

    @Test
    void aFlawThatTheLostClusterFoundAfterItsBackupStaysListed() throws IOException {
        Path signal = folder.resolve("add-now");
        Instant start;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            old.done(
                    "patch",
                    "v1",
                    "--jar",
                    old.jar(LateAdditionInvoicesTest.AddsAgain.class),
                    "--set",
                    "signal=" + signal);
            Copy copy = copy(old);
            start = copy.nextLarge();
            copy.send("calls", start, 7);
            copy.awaitSealedBefore(start.plusSeconds(4));
            old.done("backup", backup);
            Files.createFile(signal);
            TestCluster.await("the sink lists the window", () -> {
                copy.sink();
                return copy.invoice(start, 4).contains("as uncorrected");
            });
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            fresh.restoreAndConfirm(backup);
            copy(fresh).sink().exits(0);

            assertThat(copy(fresh).invoice(start, 4)).contains("as was_uncorrected");
        }
    }

    @Test
    void aRestoreCanBeConfirmedInTheClusterAfterNext() throws IOException {
        Instant start;
        try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = copy(old);
            start = copy.nextLarge();
            copy.send("calls", start, 7);
            copy.awaitSealedBefore(start.plusSeconds(4));
            old.done("backup", backup);
        }
        try (TestCluster second = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            second.done("restore", backup);
            second.done("backup", folder.resolve("second"));
            copy(second).sink().exits(0);
        }
        try (TestCluster third = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            third.done("restore", folder.resolve("second"));
            copy(third).sink().exits(0);
            assertThat(copy(third).invoice(start, 4)).contains("cannot be trusted");

            third.done("confirm-restore", "--corrections");
            copy(third).sink().exits(0);
            assertThat(copy(third).invoice(start, 4)).isEqualTo("calls 7");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void whatAnArchiveBringsBackIsReplacedAndWhatItLacksIsSetAside(int version) throws IOException {
        Instant archived;
        Instant cut;
        try (TestCluster old = startWithArchive(version)) {
            Copy copy = copy(old);
            archived = copy.nextLarge();
            copy.send("calls", archived, 3);
            copy.awaitSealedBefore(archived.plusSeconds(8));
            copy.send("calls", archived, 4);
            cutOff(old);
            copy.send("calls", archived.plusSeconds(4), 50);
            cut = copy.nextLarge();
            copy.send("calls", cut, 1000);
            copy.awaitSealedBefore(cut.plusSeconds(4));
            copy.sink().exits(0);
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh);
            fresh.restoreAndConfirm(backup);
            copy.awaitSealedBefore(cut.plusSeconds(4));
            copy.sink().exits(0);

            assertThat(copy.invoice(archived, 4)).isEqualTo("calls 7");
            assertThat(copy.invoice(archived.plusSeconds(4), 4)).contains("as superseded");
            assertThat(copy.invoice(cut, 4)).contains("as superseded");
            assertThat(
                            postgres.sql(
                                    "SELECT sum FROM acme.superseded_totals UNION ALL SELECT sum FROM acme.superseded_adjustments"))
                    .containsExactlyInAnyOrder("50", "50", "1000", "1000");

            copy.send("calls", cut, 1000);
            copy.send("calls", archived.plusSeconds(4), 51);
            copy.sink().exits(0);

            assertThat(copy.invoice(cut, 4)).as("resent as a backfill").isEqualTo("calls 1000");
            assertThat(copy.aside("sum", "totals")).isEmpty();
            assertThat(copy.aside("sum", "adjustments"))
                    .as("not the same event")
                    .containsExactly("2 50", "4 50");
        }
    }

    @ParameterizedTest
    @CsvSource({"vcpus, false", "vcpus, true", "users, false"})
    void anotherEventDoesNotPassForTheLostOne(String meter, boolean backfilled) throws IOException {
        Instant resent;
        Instant lost;
        try (TestCluster old = startWithArchive()) {
            Copy copy = copy(old).withMeters();
            copy.awaitSealedBefore(copy.nextLarge());
            cutOff(old);
            resent = copy.nextLarge();
            copy.send("resent", "users", resent, 2);
            lost = copy.nextLarge();
            if (backfilled) {
                copy.awaitSealedBefore(lost.plusSeconds(4));
            }
            copy.send(meter, lost, 64);
            copy.awaitSealedBefore(lost.plusSeconds(4));
            copy.sink().exits(0);
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh);
            fresh.restoreAndConfirm(backup);
            copy.send(meter, lost, 1);
            copy.send("resent", "users", resent, 2);
            copy.awaitSealedBefore(lost.plusSeconds(4));

            copy.sink().exits(0);

            assertThat(copy.invoice(lost, 4)).contains("as superseded");
            assertThat(copy.invoice("resent", resent, 4)).isEqualTo("users 1");
        }
    }

    @Test
    @ExpectedToFail(value = "the schema has no identities", withExceptions = AssertionError.class)
    void norDoesOneWithTheSameAmount() throws Exception {
        String invoice = SetUp.resultOf(() -> {
            Instant lost;
            try (TestCluster old = startWithArchive()) {
                Copy copy = copy(old);
                cutOff(old);
                lost = copy.nextLarge();
                copy.send("calls", lost, 64);
                copy.awaitSealedBefore(lost.plusSeconds(4));
                copy.sink().exits(0);
                assertThat(copy.invoice(lost, 4)).isEqualTo("calls 64");
            }
            try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
                Copy copy = copy(fresh);
                fresh.restoreAndConfirm(backup);
                copy.awaitSealedBefore(lost.plusSeconds(4));
                copy.sink().exits(0);
                assertThat(copy.invoice(lost, 4)).contains("as superseded");
                copy.send("calls", lost, 64);
                copy.awaitSealedBefore(lost.plusSeconds(4));
                copy.sink().exits(0);
                return copy.invoice(lost, 4);
            }
        });

        assertThat(invoice).containsAnyOf("as superseded", "calls 128");
    }

    @Test
    void aCountAloneDoesNotProveThatAValueIsBack() throws IOException {
        record Lost(String tenant, String meter, Instant start) {}
        List<Lost> lost = new ArrayList<>();
        try (TestCluster old = startWithArchive()) {
            old.done(
                    "patch",
                    "v1",
                    "--set",
                    Copy.METERS.replace("]", ", {\"name\": \"peak\", \"type\": \"peak\", \"aggregate\": \"max\"}]"));
            Copy copy = copy(old);
            Instant start = copy.nextLarge();
            copy.awaitSealedBefore(start);
            cutOff(old);
            for (String meter : List.of("users", "peak", "seats")) {
                lost.add(new Lost("backfilled", meter, start.minusSeconds(600 + 4L * lost.size())));
                lost.add(new Lost("resent", meter, start.minusSeconds(600 + 4L * lost.size())));
            }
            start = copy.nextLarge();
            lost.add(new Lost("resent", "peak", start));
            lost.add(new Lost("resent", "seats", start));
            lost.add(new Lost("sealed", "peak", start.plusSeconds(4)));
            lost.add(new Lost("unsealed", "users", start.plusSeconds(8)));
            lost.add(new Lost("unsealed", "vcpus", start.plusSeconds(12)));
            for (Lost each : lost) {
                copy.send(each.tenant, each.meter, each.start, 64);
            }
            copy.awaitSealedBefore(start.plusSeconds(16));
            copy.sink().exits(0);
            // As if the last two had not sealed.
            postgres.sql("""
                    UPDATE acme.windows SET sealed = false WHERE window_start >= '%1$s';
                    DELETE FROM acme.members WHERE window_start >= '%1$s';
                    DELETE FROM acme.levels;
                    UPDATE acme.level_feed SET until = '%1$s'""".formatted(start.plusSeconds(8)));
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh);
            fresh.restoreAndConfirm(backup);
            copy.awaitSealedBefore(copy.nextLarge());
            for (Lost each : lost) {
                copy.send(each.tenant, each.meter, each.start, each.tenant.equals("resent") ? 64 : 1);
            }

            copy.sink().exits(0);

            assertThat(lost)
                    .allSatisfy(each -> assertThat(copy.invoice(each.tenant, each.start, 4))
                            .containsPattern(
                                    each.tenant.equals("resent")
                                            ? "^(users 1|peak 64|seats 64|, )+$"
                                            : "as superseded"));
        }
    }

    @Test
    void aLostRestatementSetsOnlyItsOwnTenantsLevelsAside() throws IOException {
        String brief = Copy.METERS.replace("\"vm\"", "\"vm\", \"expires\": \"2s\"");

        assertThat(asideAfterALostRestatement(brief, "vcpus 16", "acme")).containsExactly("restated");
    }

    @Test
    @ExpectedToFail(
            value = "the sink cannot tell which levels a lost correction had changed",
            withExceptions = AssertionError.class)
    void oneThatChangedNoLevelSetsNoStaleLevelAside() throws Exception {
        assertThat(SetUp.resultOf(() -> asideAfterALostRestatement(Copy.METERS, "vcpus 64", "restated")))
                .isEmpty();
    }

    /** The tenants whose levels are set aside, once a stop of one is backfilled into the restored cluster. */
    private List<String> asideAfterALostRestatement(String meters, String restatedInvoice, String stopped)
            throws IOException {
        Instant start;
        try (TestCluster old = startWithArchive()) {
            Copy copy = copy(old).withMeters();
            start = copy.nextLarge();
            copy.send("vcpus", start, 8);
            copy.send("restated", "vcpus", start, 8);
            copy.awaitSealedBefore(start.plusSeconds(8));
            cutOff(old);
            old.done("deploy", "v2", "--set", meters);
            old.done("restate", "--from", start, "--to", start.plusSeconds(4), "--with", "v2", "--tenant", "restated");
            copy.sink().exits(0);
            assertThat(copy.invoice("restated", start, 8)).isEqualTo(restatedInvoice);
            postgres.sql("DELETE FROM acme.adjustments WHERE reason = 'restated'"); // It need not make any.
        }
        try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
            Copy copy = copy(fresh);
            fresh.restoreAndConfirm(backup);
            copy.awaitSealedBefore(copy.nextLarge());
            copy.send(stopped, "vcpus", start.plusSeconds(1), 0);

            copy.sink().exits(0);

            return postgres.sql("SELECT DISTINCT tenant FROM acme.superseded_levels");
        }
    }

    private TestCluster startWithArchive() throws IOException {
        return startWithArchive(ClusterVersion.NEWEST);
    }

    private TestCluster startWithArchive(int version) throws IOException {
        Path archive = Files.createDirectory(folder.resolve("archive"));
        Retention retention = Retention.defaults(Copy.SETTINGS).withArchive(archive.toString(), null);
        return TestCluster.atVersion(version, Copy.SETTINGS, retention).start();
    }

    /** Takes the archive away as the backup, once it has all that has happened. */
    private void cutOff(TestCluster old) throws IOException {
        Instant sent = old.status().logTime().plusSeconds(1);
        TestCluster.await(
                "the archive has it",
                () -> sent.isBefore(Objects.requireNonNullElse(old.status().archivedThrough(), sent)));
        Files.move(folder.resolve("archive"), backup);
    }

    private Copy copy(TestCluster cluster) {
        return new Copy(cluster, postgres, "acme");
    }
}
