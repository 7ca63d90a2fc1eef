package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.storage.Folders;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** All machines come back from their images, so each group writes other entries at indexes that the archive has. */
class ArchivedOldDisksTest extends ArchivedCluster {
    @Test
    void whatIsAcceptedAfterwardsOutlastsTheCluster() throws IOException {
        found(4, 1);
        cluster.local().killAll();
        for (String node : cluster.local().names()) {
            RestartBesideADeadNodeTest.copy(cluster.local().data(node), folder.resolve(node));
        }
        cluster.local().up();
        sendAndAwaitSealed();
        awaitArchived();
        cluster.local().killAll();
        for (String node : cluster.local().names()) {
            Folders.delete(cluster.local().data(node));
            Files.move(folder.resolve(node), cluster.local().data(node));
        }
        cluster.local().up();
        Window small = sendAndAwaitSealed();

        restore();

        assertThat(invoice(small)).isEqualTo("7");
    }
}
