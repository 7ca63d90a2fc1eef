package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockSplitterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 128})
    void eachPartHasItsBucketsEventsAsTheyWereAndInOrder(int parts) {
        RandomEvents random = new RandomEvents(parts);
        assertDealtWhole(parts, block -> random.next(500, 300, 60));
    }

    @Test
    void aPartThatMeetsMorePiecesThanItCanNumberKeepsTheRestAsText() {
        assertDealtWhole(
                1,
                block -> IntStream.range(0, 1000)
                        .mapToObj(i -> new RandomEvents.Sample(
                                "t", "m", "s", "id", 0, null, "{\"key-%d-%d\":1}".formatted(block, i)))
                        .toList());
    }

    private static void assertDealtWhole(int parts, IntFunction<List<RandomEvents.Sample>> blocks) {
        BlockWriter writer = new BlockWriter(RandomEvents.KEY);
        BlockSplitter splitter = new BlockSplitter(RandomEvents.KEY, parts);
        Map<Integer, List<String>> given = new TreeMap<>();
        Map<Integer, List<String>> dealt = new TreeMap<>();
        Map<Integer, Dictionary> namesByPart = new TreeMap<>();
        Dictionary names = Dictionary.empty();
        for (int number = 1; number <= 24; number++) {
            boolean older = number <= 20;
            writer.at(older ? ClusterVersion.SECOND : ClusterVersion.THIRD);
            EventBlock block = RandomEvents.block(writer, blocks.apply(number), number % 2 == 0, new Fingerprints())
                    .copy();
            names = names.with(block);
            for (BlockReader event = new BlockReader(block, names); event.next(); ) {
                given.computeIfAbsent(
                                BlockSplitter.partOf(Partitioner.bucket(event.tenant()), parts),
                                first -> new ArrayList<>())
                        .add(text(event));
            }
            splitter.add(new BlockReader(block, names));
            if (number % 3 == 0) {
                splitter.take((taken, part) -> {
                    assertThat(taken.older()).isEqualTo(older);
                    namesByPart.put(
                            part,
                            namesByPart.getOrDefault(part, Dictionary.empty()).with(taken));
                    for (BlockReader event = new BlockReader(taken, namesByPart.get(part)); event.next(); ) {
                        dealt.computeIfAbsent(part, first -> new ArrayList<>()).add(text(event));
                    }
                });
            }
        }
        assertThat(dealt).isEqualTo(given);
    }

    private static String text(BlockReader event) {
        return List.of(
                        event.tenant(),
                        event.meter(),
                        event.source(),
                        event.id(),
                        event.timeNanos(),
                        event.value().isAbsent(),
                        event.value().toBigDecimal(),
                        new String(event.rest().copy(), UTF_8))
                .toString();
    }
}
