package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerLaunchTest {
    @Test
    void aWorkerInheritsSystemPropertiesButNotTheNodesCollectorHeapOrToken() {
        Map<String, String> environment = new HashMap<>(Map.of(
                "JAVA_TOOL_OPTIONS", "-XX:+UseG1GC -Dnote=-Xmx1g -Xms4g",
                "_JAVA_OPTIONS", "-XX:+UseZGC",
                "SWITCHYARD_TOKEN", "secret"));
        WorkerLaunch.narrow(environment);
        assertThat(environment).isEqualTo(Map.of("JAVA_TOOL_OPTIONS", "-Dnote=-Xmx1g"));
    }
}
