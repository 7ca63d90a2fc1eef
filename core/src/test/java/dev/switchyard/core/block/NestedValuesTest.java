package dev.switchyard.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.protocol.EventFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedValuesTest {
    /** With many fields an event is stored whole, and not in pieces. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70, 300})
    void aChangeInsideDataLastsForItsEventAndNoOther(int otherFields) {
        String others = IntStream.range(0, otherFields)
                .mapToObj(i -> ",\"f" + i + "\":1")
                .collect(Collectors.joining());
        String rest = "{\"data\":{\"usage\":{\"free\":9,\"paid\":1},\"parts\":[{\"k\":1}]" + others + "}}";
        var sample = new RandomEvents.Sample("t", "m", "s", "1", EventFormat.nanos(RandomEvents.NOW_S, 0), null, rest);
        BlockReader reader = BlockReader.alone(RandomEvents.block(
                new BlockWriter(RandomEvents.KEY), List.of(sample, sample), true, new Fingerprints()));
        reader.next();
        Map<String, Object> data = reader.data();

        ((Map<?, ?>) data.get("usage")).remove("free");
        ((Map<?, ?>) ((List<?>) data.get("parts")).get(0)).clear();

        assertThat(data.get("usage")).hasToString("{paid=1}");
        assertThat(reader.data().toString()).startsWith("{usage={paid=1}, parts=[{}]");
        reader.next();
        assertThat(reader.data().toString()).startsWith("{usage={free=9, paid=1}, parts=[{k=1}]");
    }
}
