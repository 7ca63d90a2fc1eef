package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Damages events at random, and compares the decoder with a slow and simple reading of each as a tree. */
class CloudEventsFuzzTest {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);
    private static final ObjectReader TREES = Json.MAPPER
            .reader()
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final List<String> NAMES = List.of(
            "a",
            "tenant-17",
            "é😀",
            "\\u00e9\\ud83d\\ude00",
            "q\\\"\\\\\\/\\n\\t",
            "}],{",
            "0f8fad5b-d9cb-469f-a165-70867728950e",
            "0F8FAD5B-D9CB-469F-A165-70867728950E",
            "x".repeat(70));
    private static final List<String> VALUES = List.of(
            "0",
            "-1",
            "1536",
            "0.25",
            "\"12.50\"",
            "1e3",
            "-2.5E-7",
            "999999999999999999",
            "123456789012345678901234567890.5",
            "\"+7\"",
            "null");
    private static final List<String> OTHERS = List.of(
            "true",
            "false",
            "null",
            "-0.5e2",
            "\"a,b\"",
            "\"é€😀\\/\\u00e9\\ud83d\\ude00\"",
            "[]",
            "{}",
            "[1, {\"k\": [\"}\"]}]",
            "{\"k\":1,\"l\":{\"k\":2}}");
    private static final List<String> DAMAGE = List.of(
            "\"",
            "\\",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            " ",
            "\t",
            "\0",
            "0",
            "9",
            "e",
            "-",
            ".",
            "é",
            "\\ud800",
            "\\u0069",
            "\"k\":1,",
            "\"id\":\"z\",",
            "\"value\":3,",
            "null");

    private final Random random = new Random(20270104);

    private record Reading(List<String> names, Instant time, BigDecimal value, JsonNode rest) {}

    @Test
    void aDamagedEventIsReadAsItsTreeIsOrRefusedAsItsTreeIs() {
        int valid = 0;
        for (int round = 0; round < ROUNDS; round++) {
            byte[] event = damage(event(), random.nextInt(3));
            DecodedEvents decoded = CloudEvents.decodeOne(Bytes.of(event));
            assertThat(readings(decoded))
                    .as(() -> new String(event, UTF_8) + decoded.problems())
                    .isEqualTo(reference(event));
            valid += decoded.validCount();
        }
        assertThat(valid).isBetween(ROUNDS / 4, ROUNDS * 3 / 4);
    }

    @Test
    void aGatewayPacksADamagedEventAsItsTreeIs() {
        PieceTable pieces = new PieceTable(1);
        int packed = 0;
        for (int round = 0; round < ROUNDS; round++) {
            pieces = round % 2000 == 0 ? new PieceTable(1) : pieces;
            byte[] event = damage(event(), random.nextInt(3));
            DecodedEvents decoded = CloudEvents.decodeLines(Bytes.of(event), 100, new Encoder(), pieces);
            EventReader sent = new EventReader(pieces.ended(decoded.run()));
            if (decoded.count() == 1 && sent.next() && sent.hasPackedRest()) {
                packed++;
                assertThat(readings(new DecodedEvents(sent.plain(), 1, decoded.problems(), List.of())))
                        .as(() -> new String(event, UTF_8))
                        .isEqualTo(reference(event));
            }
        }
        assertThat(packed).isGreaterThan(ROUNDS / 4);
    }

    @Test
    void aLineIsTakenForAPlainObjectOnlyIfItIsOne() throws IOException {
        PlainObjects objects = new PlainObjects();
        int taken = 0;
        for (int round = 0; round < ROUNDS; round++) {
            byte[] line = damage(event() + pick(List.of("", " \r", "{}")), random.nextInt(3));
            byte[] array = Arrays.copyOf(line, line.length + PlainObjects.SPARE_BYTES);
            Arrays.fill(array, line.length, array.length, (byte) '}');
            Bytes only = objects.only(new Bytes(array, 0, line.length));
            if (only != null) {
                taken++;
                assertThat(TREES.readTree(only.copy())).isEqualTo(TREES.readTree(line));
            }
        }
        assertThat(taken).isGreaterThan(ROUNDS / 5);
    }

    @Test
    void damagedDataThatArrivesAsBytesIsRefusedExactlyIfItsJsonWouldBe() {
        RestCheck check = new RestCheck();
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            byte[] data = damage(
                    object(new ArrayList<>(List.of(member("k", pick(OTHERS)), '"' + pick(NAMES) + "\":1"))), round % 3);
            Bytes rest = join("{\"data\":", data, "", new byte[0], new byte[0], "}");
            String head =
                    "{\"id\":\"i\",\"source\":\"s\",\"subject\":\"t\",\"type\":\"m\",\"time\":\"2027-01-04T10:05Z\",\"data\":";
            DecodedEvents asJson = CloudEvents.decodeOne(join(head, data, "", new byte[0], new byte[0], "}"));
            EventReader read = new EventReader(asJson.run());
            Bytes name = Bytes.utf8("n");
            Encoder run = new Encoder();
            EventFormat.write(run, 0, name, name, name, name, read.next() ? read.value() : new Amount(), rest);
            EventReader sent = new EventReader(run.bytes());
            sent.next();

            assertThat(check.problem(sent) != null)
                    .as(() -> new String(data, UTF_8))
                    .isEqualTo(asJson.validCount() == 0);
            refused += asJson.problems().size();
        }
        assertThat(refused).isBetween(ROUNDS / 4, ROUNDS * 3 / 4);
    }

    @Test
    void aStringIsPassedOverExactlyIfItCanBeResolved() {
        byte[] parts = HexFormat.of().parseHex("1f415c5c7564387f808f909fa0bfc0c1c2dfe0edeff0f4f5f8ff");
        for (int round = 0; round < 10 * ROUNDS; round++) {
            byte[] string = new byte[2 + random.nextInt(4) + 1];
            for (int at = 0; at < string.length - 1; at++) {
                string[at] = at > 0 && random.nextBoolean()
                        ? (byte) random.nextInt(0x80, 0xC0)
                        : parts[random.nextInt(parts.length)];
            }
            string[string.length - 1] = '"';
            JsonScanner json = new JsonScanner(join("\"", string, "", new byte[0], new byte[0], "\""));
            json.string();
            boolean valid = json.takeFlaw() == null && json.position() == string.length + 1;

            assertThat(Escapes.closingQuote(string, 0, string.length)).isEqualTo(valid ? string.length - 1 : -1);
        }
    }

    @Test
    void anIdIsPackedOnlyIfEachCharacterIsThatOfALowerCaseUuid() {
        for (int at = 0; at < 36; at++) {
            for (int character = 0; character < 256; character++) {
                byte[] id = new UUID(random.nextLong(), random.nextLong())
                        .toString()
                        .getBytes(UTF_8);
                id[at] = (byte) character;
                String text = new String(id, UTF_8);
                Encoder expected = new Encoder();
                if (text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) {
                    UUID uuid = UUID.fromString(text);
                    EventFormat.writeId(expected, uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
                } else {
                    expected.putBytes(Bytes.of(id));
                }
                Encoder written = new Encoder();
                EventFormat.writeId(written, id, 0, id.length);
                assertThat(written.bytes().copy())
                        .as(text)
                        .isEqualTo(expected.bytes().copy());
            }
        }
    }

    @Test
    void aDamagedEventNeverCostsItsNeighbours() {
        for (int round = 0; round < ROUNDS / 10; round++) {
            byte[] first = event().getBytes(UTF_8);
            byte[] last = event().getBytes(UTF_8);
            byte[] damaged = damage(event(), 1 + random.nextInt(3));
            assertKeeps(CloudEvents.decodeLines(join("", first, "\n", damaged, last, ""), 100), first, last);
            try {
                assertKeeps(CloudEvents.decodeJson(join("[", first, ",", damaged, last, "]"), 100), first, last);
            } catch (MalformedException refusedWhole) {
                assertThat(reference(damaged)).isEmpty();
            }
        }
    }

    private static void assertKeeps(DecodedEvents decoded, byte[] first, byte[] last) {
        assertThat(readings(decoded))
                .startsWith(reference(first).get(0))
                .endsWith(reference(last).get(0));
    }

    private static Bytes join(String open, byte[] first, String between, byte[] middle, byte[] last, String close) {
        Encoder out = new Encoder();
        Stream.of(
                        open.getBytes(UTF_8),
                        first,
                        between.getBytes(UTF_8),
                        middle,
                        between.getBytes(UTF_8),
                        last,
                        close.getBytes(UTF_8))
                .forEach(part -> out.putRaw(Bytes.of(part)));
        return out.bytes();
    }

    private String event() {
        OffsetDateTime time = Instant.ofEpochSecond(
                        1_799_000_000L + random.nextInt(100_000_000), 1 + random.nextInt(999_999_999))
                .atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-8, 9) * 1800));
        List<String> members = new ArrayList<>(List.of(
                member("specversion", "\"1.0\""),
                member("time", '"' + DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time) + '"'),
                member("ext", pick(OTHERS)),
                member(
                        "data",
                        object(new ArrayList<>(List.of(member("value", pick(VALUES)), member("k", pick(OTHERS))))))));
        List.of("id", "source", "subject", "type").forEach(name -> members.add(member(name, '"' + pick(NAMES) + '"')));
        return object(members);
    }

    private String member(String key, String value) {
        String space = random.nextBoolean() ? "" : " ";
        return space + '"' + key + '"' + space + ":" + space + value + space;
    }

    private String object(List<String> members) {
        Collections.shuffle(members, random);
        return "{" + String.join(",", members) + "}";
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private byte[] damage(String event, int times) {
        byte[] bytes = event.getBytes(UTF_8);
        for (int i = 0; i < times; i++) {
            int at = random.nextInt(bytes.length);
            int after = Math.min(bytes.length, at + random.nextInt(3));
            byte[] insert = random.nextInt(8) == 0
                    ? new byte[] {(byte) random.nextInt(128, 256)}
                    : pick(DAMAGE).getBytes(UTF_8);
            bytes = new Encoder()
                    .putRaw(bytes, 0, at)
                    .putRaw(Bytes.of(insert))
                    .putRaw(bytes, after, bytes.length - after)
                    .bytes()
                    .copy();
        }
        return bytes;
    }

    private static List<Reading> readings(DecodedEvents decoded) {
        List<Reading> readings = new ArrayList<>();
        for (EventReader event = new EventReader(decoded.run()); event.next(); ) {
            assertThat(event.isValid()).isTrue();
            assertThat(new RestCheck().problem(event)).isNull();
            readings.add(new Reading(
                    List.of(event.id(), event.source(), event.tenant(), event.meter()),
                    event.time(),
                    event.value().toBigDecimal().stripTrailingZeros(),
                    event.rest().isEmpty()
                            ? Json.MAPPER.createObjectNode()
                            : Json.decode(event.rest(), JsonNode.class)));
        }
        assertThat(readings).hasSize(decoded.validCount());
        return readings;
    }

    /** Empty if the event is invalid. */
    private static List<Reading> reference(byte[] bytes) {
        try {
            ObjectNode event = (ObjectNode) TREES.readTree(
                    UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
            require(UTF_8.newEncoder().canEncode(event.toString()));
            event.removeNulls();
            require(!event.has("specversion")
                    || event.remove("specversion").textValue().equals("1.0"));
            List<String> names = Stream.of("id", "source", "subject", "type")
                    .map(name -> event.remove(name).textValue())
                    .toList();
            require(names.stream().noneMatch(String::isEmpty));
            Instant time = time(event.remove("time").textValue());
            JsonNode value = event.get("data") instanceof ObjectNode data ? data.remove("value") : null;
            BigDecimal amount = value == null || value.isNull()
                    ? BigDecimal.ZERO
                    : new BigDecimal(value.asText()).stripTrailingZeros();
            require(amount.scale() <= 38 && (long) amount.precision() - amount.scale() <= 38);
            if (value != null && value.isTextual() && !value.textValue().equals(amount.toPlainString())) {
                event.withObjectProperty("data").set("value", value);
            }
            if (event.path("data").isObject() && event.get("data").isEmpty()) {
                event.remove("data");
            }
            Instant clamped = Instant.ofEpochSecond(0, EventFormat.nanos(time.getEpochSecond(), time.getNano()));
            if (!clamped.equals(time)) {
                event.put("time", time.toString());
            }
            return List.of(new Reading(names, clamped, amount, event));
        } catch (IOException | RuntimeException invalid) {
            return List.of();
        }
    }

    private static Instant time(String text) {
        require(text.matches(
                "\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?(Z|[+-]([01]\\d|2[0-3])(:?[0-5]\\d)?)"));
        String local = text.replaceFirst("(Z|[+-]\\d\\d(:?\\d\\d)?)$", "");
        String offset = (text.substring(local.length()).replace("Z", "+00").replace(":", "") + "00").substring(0, 5);
        Duration ahead =
                Duration.parse(offset.charAt(0) + "PT" + offset.substring(1, 3) + "H" + offset.substring(3) + "M");
        String standard = local.replace(' ', 'T')
                .replaceFirst("(\\.\\d{9})\\d+", "$1")
                .replaceFirst("(:\\d\\d):60.*", "$1:59.999999999");
        return OffsetDateTime.parse(standard + "Z").toInstant().minus(ahead);
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException();
        }
    }
}
