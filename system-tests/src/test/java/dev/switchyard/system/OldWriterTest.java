package dev.switchyard.system;

import dev.switchyard.protocol.ClusterVersion;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Until its upgrade is finalized, a cluster archives as release 0.6 does, and a restore lives through that again. Its heir has state. */
class OldWriterTest extends RestoredTwin {
    @Test
    void everyAnswerOutlastsARestoreOfEachKind() throws IOException {
        clusterVersion = ClusterVersion.SECOND;
        byAnArchive(1, 1);
    }
}
