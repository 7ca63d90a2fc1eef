package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A body of events in one layout is read as it is without layouts, which {@link CloudEventsFuzzTest} holds to Jackson. Here
 * the steps have come to expect their values, and now and then get one that is nearly such.
 */
class LayoutReaderTest {
    private static final int BODIES = Integer.getInteger("fuzz.rounds", 20_000) / 20;
    private static final List<String> NEARLY =
            List.of(("0 00 01 1. 1.e3 .5 1.5 1.50 1e3 1E3 1.2.3 -1 -0 12345678 1234567 1234.567 0.0 9x"
                            + " null true [] {} {'a':1} '' '7' '007' 'r1 'r1x' 'r\\u0031' 'é' 'a\\'b' 'vm-0123456' 'vm-0123456g'"
                            + " 'vm-012345678' 'VM-01234567' 'vm-0123\\'567' 'vm-01234567 '\\ud800abc' '\\u0041abc'"
                            + " '2027-01-04T10:05:60.000Z' '2027-02-30T10:05:59.123Z' '2027-01-04T10:05Z' '2027-01-04T10:05:59'123Z'"
                            + " '0f8fad5b-d9cb-469f-a165-70867728950e0' '0f8fad5b-d9cb-469f-a165-70867728950E' '"
                            + "n".repeat(1025) + "' '" + "n".repeat(900) + "'")
                    .split(" "));
    private static final byte[] DAMAGE = "\"\\{}[],: \n\0019e-.né".getBytes(UTF_8);

    private final Random random = new Random(Long.getLong("fuzz.seed", 20270110));
    private int oddOneIn = Integer.MAX_VALUE;

    @Test
    void aBodyInOneLayoutIsReadAsWithoutLayoutsWhateverItsValuesAndDamage() {
        PieceTable table = new PieceTable(1);
        int valid = 0;
        for (int round = 0; round < BODIES; round++) {
            table = round % 250 == 0 ? new PieceTable(1) : table;
            oddOneIn = round % 250 < 40 ? Integer.MAX_VALUE : 150;
            boolean lines = round % 3 == 0;
            String separator = lines ? "\n" : round % 2 == 0 ? "," : ",\n  ";
            String events = Stream.generate(this::event).limit(40).collect(Collectors.joining(separator));
            byte[] body = (lines ? events : "[" + events + "]").getBytes(UTF_8);
            if (round % 250 >= 40 && round % 4 == 0) {
                body[random.nextInt(body.length)] = DAMAGE[random.nextInt(DAMAGE.length)];
            }
            // The rest of a body that is cut short is still there in the array.
            int length = round % 10 == 9 ? random.nextInt(body.length) : body.length;
            Bytes sent = new Bytes(Arrays.copyOf(body, body.length + ValueScanner.SLACK), 0, length);
            List<Object> found = read(sent, lines, table);
            assertThat(found).as(new String(body, UTF_8)).isEqualTo(read(sent, lines, null));
            valid += found.size();
        }
        assertThat(valid).isGreaterThan(20 * BODIES);
    }

    @Test
    void aBodyInOneLayoutMayHaveAsManyEventsAsTheLimitAndNoMore() {
        PieceTable table = new PieceTable(1);
        Bytes body = Bytes.utf8(Stream.generate(this::event).limit(50).collect(Collectors.joining(",", "[", "]")));
        assertThat(CloudEvents.decodeJson(body, 50, new Encoder(), table).count())
                .isEqualTo(50);
        assertThatThrownBy(() -> CloudEvents.decodeJson(body, 49, new Encoder(), table))
                .isInstanceOf(TooManyEventsException.class);
    }

    @Test
    void eventsInOneLayoutNeedTheirCommasInAnArrayAndMayHaveNoneOutsideIt() {
        PieceTable table = new PieceTable(1);
        for (String body : List.of("[%s,%s,%s %s]", "%s\n%s\n%s,%s", "[%s,%s,%s,,%s]")) {
            Bytes sent = Bytes.utf8(body.formatted(event(), event(), event(), event()));
            assertThatThrownBy(() -> CloudEvents.decodeJson(sent, 50, new Encoder(), table))
                    .isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void aBodyThatWasRefusedLeavesNothingBehindForTheNext() {
        PieceTable table = new PieceTable(1);
        Bytes many = Bytes.utf8(Stream.generate(this::event).limit(9).collect(Collectors.joining(",", "[", "]")));
        assertThatThrownBy(() -> CloudEvents.decodeJson(many, 8, new Encoder(), table))
                .isInstanceOf(TooManyEventsException.class);
        // Its first value ends just where the other's first event does.
        int firstEnd = new String(many.array(), UTF_8).indexOf("}},") + 2;
        Bytes next = Bytes.utf8("[\"" + "x".repeat(firstEnd - 3) + "\"," + event() + "]");
        assertThat(read(next, false, table)).isEqualTo(read(next, false, null));
    }

    private static List<Object> read(Bytes body, boolean lines, @Nullable PieceTable table) {
        DecodedEvents decoded;
        try {
            decoded = lines
                    ? CloudEvents.decodeLines(body, 1000, new Encoder(), table)
                    : CloudEvents.decodeJson(body, 1000, new Encoder(), table);
        } catch (MalformedException e) {
            return List.of(e.toString());
        }
        List<Object> all = new ArrayList<>(List.of(decoded.count(), decoded.problems()));
        for (EventReader event = new EventReader(table == null ? decoded.run() : table.ended(decoded.run()));
                event.next(); ) {
            assertThat(event.plain().length()).isLessThanOrEqualTo(event.mostPlainBytes());
            all.add(List.of(
                    Arrays.toString(new Bytes(event.array(), event.keyOffset(), event.identityLength()).copy()),
                    event.timeNanos(),
                    event.scale(),
                    event.value().toBigDecimal(),
                    Json.decode(event.rest(), JsonNode.class).toString()));
        }
        return all;
    }

    private String event() {
        UUID uuid = new UUID(random.nextLong(), random.nextLong());
        return ("{'id':%s,'source':%s,'subject':%s,'type':%s,'time':%s,"
                        + "'data':{'value':%s,'region':%s,'host':%s,'escaped':%s,'ms':%s,'ratio':%s}}")
                .formatted(Stream.of(
                                random.nextBoolean() ? "'" + uuid + "'" : "'evt_" + random.nextLong() + "'",
                                "'" + "s".repeat(1 + random.nextInt(40)) + "'",
                                "'tenant-" + random.nextInt(1000) + "'",
                                "'m'",
                                "'2027-01-04T10:0%d:59.%03dZ'".formatted(random.nextInt(2), random.nextInt(1000)),
                                random.nextInt(10_000) + (random.nextBoolean() ? "" : "." + random.nextInt(1000)),
                                "'r" + random.nextInt(5) + "'",
                                "'vm-%08x'".formatted(random.nextInt()),
                                "'\\u%04xabc'".formatted(0xa000 + random.nextInt(0x3000)),
                                Integer.toString(random.nextInt(5000)),
                                "0.%02d".formatted(random.nextInt(100)))
                        .map(usual -> random.nextInt(oddOneIn) == 0 ? NEARLY.get(random.nextInt(NEARLY.size())) : usual)
                        .toArray())
                .replace('\'', '"');
    }
}
