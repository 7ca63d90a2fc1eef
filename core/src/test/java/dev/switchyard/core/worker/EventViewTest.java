package dev.switchyard.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventViewTest {
    @Test
    void aJobCanReadTheLongestKeysAndNumbersThatAreAccepted() {
        String key = "k".repeat(60_000);
        String number = "7".repeat(2_000) + ".10";
        String rest = "{\"data\":{\"" + key + "\":" + number + "}}";
        var sample = new RandomEvents.Sample("t", "m", "s", "1", EventFormat.nanos(RandomEvents.NOW_S, 0), null, rest);
        BlockReader reader = BlockReader.alone(
                RandomEvents.block(new BlockWriter(RandomEvents.KEY), List.of(sample), true, new Fingerprints()));
        reader.next();
        assertThat(new EventView(reader, ClusterVersion.NEWEST).data()).isEqualTo(Map.of(key, new BigDecimal(number)));
    }

    /** Jackson's hash of a long name only adds up its later bytes, so these collide under every seed. */
    @Test
    void aJobAndTheListOfRefusalsCanReadManyKeysThatDifferOnlyAtTheirEnds() {
        String rest = IntStream.range(0, 1_500)
                .mapToObj(i -> "\"/data/shards/%03d/%03d/%03d\":1".formatted(i / 100, i / 10 % 10, i % 10))
                .collect(Collectors.joining(",", "{\"data\":{", "}}"));
        var sample = new RandomEvents.Sample("t", "m", "s", "1", EventFormat.nanos(RandomEvents.NOW_S, 0), null, rest);
        BlockReader reader = BlockReader.alone(
                RandomEvents.block(new BlockWriter(RandomEvents.KEY), List.of(sample), true, new Fingerprints()));
        reader.next();

        assertThat(new EventView(reader, ClusterVersion.NEWEST).data()).hasSize(1_500);
        assertThat(Json.decode(Bytes.utf8(rest), JsonNode.class).get("data")).hasSize(1_500);
    }

    @Test
    void keysThatLookLikePunctuationAndValuesOfEveryKindAreReadAsSent() {
        String rest = """
                { "data" : { "a\\"}{" : "x\\ty" , "\\\\":{ } , "" : { "é":true,"n":null }, "l":[1,-2.50,{"k":false}], "e":1e2, "s":"" } }""";
        var sample = new RandomEvents.Sample("t", "m", "s", "1", EventFormat.nanos(RandomEvents.NOW_S, 0), null, rest);
        BlockReader reader = BlockReader.alone(
                RandomEvents.block(new BlockWriter(RandomEvents.KEY), List.of(sample), true, new Fingerprints()));
        reader.next();
        assertThat(new EventView(reader, ClusterVersion.NEWEST).data())
                .hasToString("{a\"}{=x\ty, \\={}, ={é=true, n=null}, l=[1, -2.50, {k=false}], e=1E+2, s=}");
    }

    @Test
    void aJobCanReadAKeyCutInsideAnEmojiThatAnEarlierReleaseAccepted() {
        String rest = "{\"data\":{\"é\\uD83D\":1,\"k\":\"\\uD83D\\uDE00\\\\ud83d\"}}";
        var sample = new RandomEvents.Sample("t", "m", "s", "1", EventFormat.nanos(RandomEvents.NOW_S, 0), null, rest);
        BlockReader reader = BlockReader.alone(
                RandomEvents.block(new BlockWriter(RandomEvents.KEY), List.of(sample), true, new Fingerprints()));
        reader.next();

        assertThat(new EventView(reader, ClusterVersion.NEWEST).data())
                .isEqualTo(Map.of("é\uFFFD", BigDecimal.ONE, "k", "😀\\ud83d"));
    }
}
