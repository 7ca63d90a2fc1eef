package dev.switchyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientBuilderTest {
    @ParameterizedTest
    @CsvSource({"256, 64", "512, 64", "1024, 128", "2048, 256", "65536, 256"})
    void theDefaultMemoryGrowsWithTheHeapWithinBounds(long heapMib, long memoryMib) {
        assertThat(ClientBuilder.defaultMemoryBytes(heapMib << 20)).isEqualTo(memoryMib << 20);
    }
}
