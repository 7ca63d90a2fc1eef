package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

class ClusterMarkTest {
    private final ClusterMark mark = ClusterMark.of("abc");

    @Test
    void aStoredCursorKeepsItsSpelling() {
        assertThat(mark.after(17, ClusterVersion.THIRD)).isEqualTo("17_ba7816bf8f01cfea");
    }

    @Test
    void duringAnUpgradeACursorIsOneThatEveryNodeTakes() {
        assertThat(mark.after(17, ClusterVersion.SECOND)).isEqualTo("17");
        assertThat(mark.requireOwn("17")).isEqualTo("17");
    }
}
