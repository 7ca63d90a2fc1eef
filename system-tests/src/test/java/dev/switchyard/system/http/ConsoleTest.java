package dev.switchyard.system.http;

import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It has a cluster of its own, since the script rolls ramps back and kills two nodes. */
@Tag("long")
class ConsoleTest {
    /** A month of smaller windows would be more than one call reads. */
    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, Settings.of(List.of(2L, 60L), 10, 5, 1, 3).withSpread(3));

    @Test
    void theConsoleStaysTrueThroughSuccessiveRampsAndAnOutage() throws Exception {
        Script.run(
                CLUSTER,
                "console-ramps.js",
                Script.program("chromium"),
                CLUSTER.endpoints().urls().get(0),
                CLUSTER.local().pid("node-2").orElseThrow(),
                CLUSTER.local().pid("node-3").orElseThrow());
    }
}
