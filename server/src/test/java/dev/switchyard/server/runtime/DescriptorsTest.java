package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DescriptorsTest {
    @Test
    void clientsGetWhatStorageCanSpare() {
        assertThat(Descriptors.connections(1024, 5)).isEqualTo(352);
        assertThat(Descriptors.connections(4096, 60)).isEqualTo(1664);
        assertThat(Descriptors.connections(262_144, 60)).isEqualTo(196_608);
        assertThat(Descriptors.connections(256, 5))
                .as("an operator can still connect")
                .isEqualTo(64);
    }
}
