package dev.switchyard.system;

import dev.switchyard.protocol.ClusterVersion;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until its upgrade is finalized, a cluster archives as release 0.6 does, and a restore lives through that again. Its heir has state. */
class OldWriterTest extends RestoredTwin {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2"})
    void everyAnswerOutlastsARestoreOfEachKind(int seed, int shards) throws IOException {
        clusterVersion = ClusterVersion.SECOND;
        byAnArchive(seed, shards);
    }
}
