package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All machines come back from their images, and begin another history than the one in their archive. */
class ArchivedOldDisksTest extends ArchivedCluster {
    @Test
    void whatIsAcceptedAfterwardsOutlastsTheCluster() throws IOException, InterruptedException {
        found(4, 1);
        takeImages();
        sendAndAwaitSealed();
        awaitArchived();
        goBack();
        Window small = sendAndAwaitSealed();

        restore();

        assertThat(invoice(small)).isEqualTo("7");
    }

    @Test
    void aCharterServesOneRestore() throws IOException, InterruptedException {
        found(4, 1);
        awaitArchived();
        Settings settings = cluster.settings();
        Path first = Path.of(Objects.requireNonNull(cluster.status().retention().archive()));
        Path second = folder.resolve("second");
        cluster.close();
        cluster = TestCluster.awaitingRestore(
                        3, settings, Retention.defaults(settings).withArchive(second.toString(), null))
                .start();
        takeImages();
        cluster.done("restore", first);
        awaitArchived();
        goBack();

        assertThat(cluster.run("restore", first).exits(1).stderr()).contains("this one's charter");
        Path moved = Files.move(second, folder.resolve("moved"));
        assertThat(cluster.run("restore", moved).exits(1).stderr()).contains("this one's charter");
    }

    @Test
    @ExpectedToFail(
            value = "both pass for one owner; see journal/bugs/one-charter-two-restores.md",
            withExceptions = AssertionError.class)
    void norDoItsHeirsShareAnArchiveThatTheyAreGivenLater() throws IOException, InterruptedException {
        found(4, 1);
        awaitArchived();
        Settings settings = cluster.settings();
        Path first = Path.of(Objects.requireNonNull(cluster.status().retention().archive()));
        Path second = folder.resolve("second");
        cluster.close();
        cluster = TestCluster.awaitingRestore(3, settings, Retention.defaults(settings))
                .start();
        takeImages();
        cluster.done("restore", first);
        cluster.done("retention", "--archive", second);
        awaitArchived();
        goBack();
        cluster.done("restore", first);

        cluster.run("retention", "--archive", second).exits(1);
    }

    private void takeImages() throws IOException, InterruptedException {
        cluster.local().killAll();
        for (String node : cluster.local().names()) {
            RestartBesideADeadNodeTest.copy(cluster.local().data(node), folder.resolve(node));
        }
        cluster.local().up();
    }

    private void goBack() throws IOException {
        cluster.local().killAll();
        for (String node : cluster.local().names()) {
            Folders.delete(cluster.local().data(node));
            Files.move(folder.resolve(node), cluster.local().data(node));
        }
        cluster.local().up();
    }
}
