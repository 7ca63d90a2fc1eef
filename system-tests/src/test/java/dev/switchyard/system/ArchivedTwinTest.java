package dev.switchyard.system;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ArchivedTwinTest extends RestoredTwin {
    @Test
    void everyAnswerOutlastsTwoRestores() throws IOException {
        byAnArchive(1, 1);
    }
}
