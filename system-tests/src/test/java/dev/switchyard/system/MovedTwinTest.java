package dev.switchyard.system;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class MovedTwinTest extends RestoredTwin {
    @Test
    void everyAnswerOutlastsTwoRestores() throws IOException {
        byAPlannedMove();
    }
}
