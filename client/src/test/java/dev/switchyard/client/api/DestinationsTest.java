package dev.switchyard.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Partitioner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DestinationsTest {
    @Test
    void aBucketsNodesAreThoseThatLeadTheLogsOfItsEvents() {
        Partitioner partitioner = new Partitioner(3072, 48, 4);
        Destinations table = Destinations.of(partitioner, log -> List.of("node-" + log));

        assertThat(table.groups()).hasSize(12);
        for (int bucket : List.of(0, 13, 3072, 4095)) {
            assertThat(IntStream.range(0, 100)
                            .map(id -> partitioner.log(bucket, new byte[] {(byte) id}, 0, 1))
                            .mapToObj(log -> "node-" + log))
                    .hasSameElementsAs(table.nodesOf(bucket));
        }
    }
}
