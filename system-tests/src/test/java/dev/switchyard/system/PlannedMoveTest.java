package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PlannedMoveTest {
    private static final Settings SETTINGS = new Settings(List.of(2L, 40L), 3, 1, 1, 4, 2, 1, 2);

    @Test
    void theWindowOfAMoveIsRestatedWithoutLosingTheOldBackfillAndCanMoveAgain(@TempDir Path folder) throws IOException {
        Window large;
        try (TestCluster first = TestCluster.of(3, SETTINGS).start()) {
            Biller biller = new Biller(first);
            large = Window.containing(40, Instant.now().getEpochSecond() + 33);
            biller.user().awaitSealed(new Window(2, large.startS() + 2));
            biller.backfill(List.of(event("acme", start(large), 7)));
            biller.awaitAdjustments("acme", 2);
            TestCluster.await(
                    "the backup holds every event",
                    () -> first.done("backup", folder.resolve("first"))
                                    .get("unsealed")
                                    .asInt()
                            == 0);
        }
        Object[] restate = {"restate", "--from", start(large), "--to", end(large), "--with", "v1"};

        Era.Corrections made;
        try (TestCluster second = TestCluster.awaitingRestore(SETTINGS).start()) {
            Biller biller = new Biller(second);
            second.done("restore", folder.resolve("first"), "--nothing-lost");
            biller.user().awaitSealed(large);
            biller.backfill(List.of(event("acme", start(large).plusSeconds(2), 1)));
            biller.awaitAdjustments("acme", 4);
            second.done("patch", "v1", "--set", "scale=1000");

            second.done(restate);

            assertThat(billedBySize(second, large)).containsExactly("1007", "1007");
            assertThat(second.done(restate).get("adjustments").asLong()).isZero();
            made = eras(second).get(1).corrections();
            assertThat(made.restaters()).hasSize(1);
            second.done("backup", folder.resolve("second"));
        }

        try (TestCluster third = TestCluster.awaitingRestore(SETTINGS).start()) {
            third.done("restore", folder.resolve("second"));

            assertThat(third.run(restate).exits(1).stderr()).contains("from before this cluster was restored");
            assertThat(billedBySize(third, large)).containsExactly("1007", "1007");
            assertThat(eras(third).get(1).corrections()).isEqualTo(made);
        }
    }

    private static List<Era> eras(TestCluster cluster) {
        return cluster.api()
                .get("/v1/backup", BackupRecord.Start.class)
                .history()
                .eras();
    }

    private static List<String> billedBySize(TestCluster cluster, Window large) {
        return SETTINGS.windowsS().stream()
                .map(sizeS -> cluster.api().usage("acme", sizeS, start(large), end(large)))
                .map(usage -> String.valueOf(usage.adjustedTotals().get(0).value()))
                .toList();
    }
}
