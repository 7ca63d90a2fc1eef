package dev.switchyard.system.http;

import dev.switchyard.system.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It has a cluster of its own, since the script rolls ramps back and kills two nodes. */
@Tag("long")
class ConsoleTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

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
