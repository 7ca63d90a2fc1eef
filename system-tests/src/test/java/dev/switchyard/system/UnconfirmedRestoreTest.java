package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What a restore cannot know keeps invoices incomplete, and shows in the status, until an operator has confirmed it. */
class UnconfirmedRestoreTest extends ArchivedCluster {
    @Test
    void theCommandOfAnEarlierReleaseMakesNoFileThatLacksWhatThisOneAdded() throws IOException {
        found(4, 1);

        assertThat(user().statusOf("/v1/backup/windows?format=4")).isEqualTo(409);
    }

    @Test
    void aFileMayLackCorrections() throws IOException {
        found(4, 1);
        Window small = sendAndAwaitSealed();
        Path file = folder.resolve("backup");
        cluster.done("backup", file);
        Settings settings = cluster.settings();
        cluster.close();
        cluster = TestCluster.awaitingRestore(settings).start();

        cluster.done("restore", file);

        assertIncompleteUntil("--corrections", small);
    }

    @Test
    void identitiesThatAreLeftInAnArchiveWithoutStatePutNewInvoicesInDoubt() throws IOException {
        clusterVersion = ClusterVersion.SECOND;

        found(4, 1);
        user().awaitLogTime(Biller.end(sendAndAwaitSealed()).plusSeconds(10));
        remember = "5s";
        restore();

        assertIncompleteUntil("--resends", sendAndAwaitSealed());
    }

    private void assertIncompleteUntil(String option, Window window) {
        Object[] export = {"export", "--from", Biller.start(window), "--to", Biller.end(window)};
        assertThat(cluster.run(export).exits(1).stderr()).contains("confirm-restore " + option);

        TestCluster.await(
                "status names it", () -> cluster.status().warnings().toString().contains(option));
        cluster.done("confirm-restore", option);
        TestCluster.await(
                "status is rid of it",
                () -> !cluster.status().warnings().toString().contains(option));
        assertThat(cluster.run(export).exits(0).stdout()).contains("acme");
    }
}
