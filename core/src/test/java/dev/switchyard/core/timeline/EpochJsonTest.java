package dev.switchyard.core.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Widths;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The mapper writes what is stored, so this must read whatever it does. */
class EpochJsonTest {
    @Test
    void itReadsWhatTheMapperWrites() {
        Random random = new Random(1);
        List<Epoch> epochs = new ArrayList<>(List.of(Epoch.first("v1")));
        for (int number = 2; number < 50; number++) {
            BucketSet some = BucketSet.of(random.ints(1 + random.nextInt(2000), 0, Partitioner.BUCKETS));
            // A version may be named like a field.
            Map<String, BucketSet> owners = Map.of("owners", some, "v" + number, some.complement());
            Map<String, BucketSet> shadows = random.nextBoolean() ? Map.of() : Map.of("number", some);
            GuardTerms guard = random.nextBoolean()
                    ? null
                    : new GuardTerms(
                            number,
                            "owners",
                            "v1",
                            0.25,
                            List.of("base", "a\"b"),
                            number % 2 == 0 ? Map.of() : Map.of("cpu", Bounds.parse("-2.50%..0")),
                            true,
                            true);
            LedgerOrder order = random.nextBoolean()
                    ? null
                    : new LedgerOrder(
                            LedgerOrder.Kind.REPLACE,
                            "v1",
                            9,
                            "v1-b3",
                            "v2",
                            4L,
                            Map.of("number", 7L),
                            new LedgerOrder.Reach(3, 2, true, 1, "v2-b1", List.of(5L), true));
            epochs.add(new Epoch(
                    number,
                    4_000_000_000L + number,
                    owners,
                    shadows,
                    guard,
                    order,
                    number < 9 ? null : new LogCount(12, 4_000_000_009L),
                    number < 20 ? null : 2,
                    number % 3 == 0,
                    number % 7 == 0
                            ? new LevelMeters(
                                    "v2",
                                    "v2-b4",
                                    4_000_000_001L,
                                    List.of(new LevelSource("vcpu_seconds", "vm", "vm_id, vcpus")))
                            : null,
                    number < 25 ? null : Widths.NONE.with(Map.of(7, 4), 2, 4_000_000_025L)));
        }
        assertThat(epochs).allMatch(epoch -> EpochJson.epoch(Json.encode(epoch)).equals(epoch));
        assertThat(List.of(Routing.EMPTY, new Routing(epochs)))
                .allMatch(routing -> EpochJson.routing(Json.encode(routing)).equals(routing));
    }

    @Test
    void itRefusesAFieldThatItDoesNotKnowAndACutText() {
        String text = new String(Json.encode(Epoch.first("v1")).copy(), UTF_8);
        assertThatThrownBy(() -> EpochJson.epoch(bytes("{\"later\":{\"number\":[9]}," + text.substring(1))))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("later");
        assertThatThrownBy(() -> EpochJson.epoch(bytes(text.substring(0, text.length() - 1))))
                .isInstanceOf(MalformedException.class);
    }

    private static Bytes bytes(String text) {
        return Bytes.of(text.getBytes(UTF_8));
    }
}
