package dev.switchyard.system;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ShardedTwinTest extends RestoredTwin {
    @Test
    void everyAnswerOutlastsTwoRestores() throws IOException {
        byAnArchive(2, 2);
    }
}
