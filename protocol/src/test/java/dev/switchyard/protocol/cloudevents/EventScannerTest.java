package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The scanner may leave any event to the parser, but must read those that it takes exactly as the parser does. */
class EventScannerTest {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);

    private static final List<String> TEXTS = words(
            "a tenant-7 exactly8 sixteen-letters! é😀東 \\u00e9\\ud83d\\ude00\\u6771 q\\\"\\\\\\/\\n }],{: \\u0041\\u0000"
                    + " 0f8fad5b-d9cb-469f-a165-70867728950e \\u0030f8fad5b-d9cb-469f-a165-70867728950e "
                    + "x".repeat(130));
    private static final List<String> TIMES = words(
            "'2027-01-04T10:05:59.123Z' '2027-01-04T10:05:59Z' '2027-01-05T10:05Z' '2027-01-04T10:05:59.123456789+05:30'");
    private static final List<String> AMOUNTS = words(
            "0 -1 1536 0.250 '12.50' '7' '007' 1e3 null 12345678 123456789012345678901234567890.5 1e37 '+7' -0.0");
    private static final List<String> LITERALS = words("true false null 0 -0 12.5 1e9 123456789 ''");

    private static final List<String> ODD_KEYS = words(
            "id source subject type time data Data DATA data_base64 Data_Base64 specversion datacontenttype value Value VALUE"
                    + " datacontentencoding \\u0069d v\\u0061lue d\\u0061ta data_center k0 \\u006b0 k1 "
                    + "k".repeat(250));
    private static final List<String> ODD_VALUES = words(
            "null 5 '5' '' '1.0' 'text/plain' 'application/json' 'e30=' '{}' [] true NaN 01 '1e999' '\\u0035' '0001-01-01T00:00Z'"
                    + " '2027-02-30T10:05Z' {'specversion':'1.0','data':{}} {'id':1,'source':1,'type':1,'DATA':1}"
                    + " [{'specversion':1,'data':1}] '" + "n".repeat(1025) + "' " + nested("[", "]", 30) + " "
                    + nested("[", "]", 31) + " " + nested("{'a':", "}", 30) + " " + nested("{'a':", "}", 32));
    private static final String HEAD =
            "{'id':'i','source':'s','subject':'t','type':'m','time':'2027-01-04T10:05Z','data':".replace('\'', '"');
    private static final byte[] DAMAGE = "\"\\{}[],: \n\0019e-.né".getBytes(UTF_8);

    private final Random random = new Random(Long.getLong("fuzz.seed", 20270108));
    private final EventScanner scanner = EventScanner.ofThread();
    private PieceTable pieces = new PieceTable(1);
    private int packed;
    private boolean odd;
    private boolean spaced;

    @Test
    void itTakesEveryOrdinaryEventInAnyOrderAndSpacing() {
        for (int round = 0; round < ROUNDS / 4; round++) {
            String event = event();
            assertThat(takes(event.getBytes(UTF_8), event)).as(event).isTrue();
        }
        assertThat(packed).isGreaterThan(ROUNDS / 8);
    }

    @Test
    void itReadsAnOddOrDamagedEventAsTheParserDoesOrNotAtAll() {
        odd = true;
        int taken = 0;
        for (int round = 0; round < ROUNDS; round++) {
            String event = event();
            taken += takes(event.getBytes(UTF_8), event) ? 1 : 0;
            taken += takes(damaged(event), event) ? 1 : 0;
        }
        assertThat(taken).isBetween(ROUNDS / 4, ROUNDS);
    }

    @Test
    void itTakesNoEventThatIsCutShortThoughItsEndLiesBehindItInMemory() {
        for (int round = 0; round < 200; round++) {
            String event = event();
            byte[] whole = event.getBytes(UTF_8);
            for (int end = 0; end < whole.length; end++) {
                byte[] start = Arrays.copyOf(whole, end);
                assertThat(takes(start, event)).isFalse();
                assertThat(scanner.read(start, 0, end, new Encoder(), pieces)).isNegative();
            }
        }
    }

    @Test
    void aClientsDataIsRefusedExactlyIfTheParserRefusesIt() {
        odd = true;
        RestCheck check = new RestCheck();
        for (int round = 0; round < ROUNDS; round++) {
            check = round % 500 == 0 ? new RestCheck() : check;
            String text = object(List.of(member("e", value(1)), member("data", object(members(1)))));
            Bytes rest = Bytes.of(round % 3 == 0 ? damaged(text) : text.getBytes(UTF_8));
            EventReader sent = only(withRest(sample(round % 2 == 0 ? "{}" : "5"), rest));
            assertThat(check.problem(sent)).as(text).isEqualTo(parsersProblem(sent));
            if (parsersProblem(sent) == null) {
                Encoder run = new Encoder(0);
                check.append(sent, run);
                packed += only(run.bytes()).hasPackedRest() ? 1 : 0;
                assertSameButForSpace(unpacked(check.pieces().ended(run.bytes())), sent, text);
            }
        }
        assertThat(packed).isGreaterThan(ROUNDS / 8);
    }

    @Test
    void anEventInAKnownLayoutIsReadAsTheParserReadsItWhateverItsValues() {
        Pattern values = Pattern.compile("(?<=\":)(\"[^\"\\\\]*+\"|[-.\\w]++)");
        for (int round = 0; round < ROUNDS / 20; round++) {
            odd = round % 2 == 0;
            String known = event();
            PieceTable table = new PieceTable(1);
            scans(known.getBytes(UTF_8), known, table);
            for (int changes = 0; changes < 30; changes++) {
                String event = values.matcher(known)
                        .replaceAll(
                                found -> Matcher.quoteReplacement(random.nextInt(8) > 0 ? found.group() : anyValue()));
                byte[] sent = changes % 3 == 0 ? damaged(event) : event.getBytes(UTF_8);
                assertThat(scans(sent, known, table) || !scans(sent, known, null))
                        .as(event)
                        .isTrue();
            }
        }
        assertThat(packed).isGreaterThan(ROUNDS / 4);
    }

    private String anyValue() {
        return random.nextBoolean()
                ? value(2)
                : pick(List.of(AMOUNTS, TIMES, ODD_VALUES).get(random.nextInt(3)));
    }

    @Test
    void aValueMayEndWithinTheFirstWordOfABody() {
        assertThat(scans(("{\"\":\"\"," + HEAD.substring(1) + "{}}").getBytes(UTF_8), "", pieces))
                .isTrue();
    }

    @Test
    void aClientMayNotSendAPackedRest() {
        Encoder run = new Encoder();
        CloudEvents.decodeJson(Bytes.utf8(HEAD + "{\"a\":1}}"), 1, run, pieces);

        assertThatThrownBy(() -> new RestCheck().problem(only(run.bytes()))).isInstanceOf(MalformedException.class);
    }

    @Test
    void dataWithMoreOrLongerKeysAndValuesThanAPackerTakesStaysText() {
        for (int key = 0; key < 3000; key++) {
            String data = object(List.of(member(
                    "k".repeat(key % 300) + key, '"' + "x".repeat(key % 500 == 0 ? 70_000 : 1) + '"')));
            assertThat(scans((HEAD + data + "}").getBytes(UTF_8), "", pieces)).isTrue();
        }
        assertThat(packed).isBetween(1000, 2500);
    }

    private boolean takes(byte[] event, String model) {
        pieces = random.nextInt(100) == 0 ? new PieceTable(1) : pieces;
        boolean asText = scans(event, model, null);
        assertThat(scans(event, model, pieces) || !asText).as(model).isTrue();
        return asText;
    }

    /** @param model a reused buffer may hold just what a damaged event lacks */
    private boolean scans(byte[] event, String model, @Nullable PieceTable table) {
        byte[] array = Arrays.copyOf(model.repeat(2).getBytes(UTF_8), event.length + ValueScanner.SLACK);
        System.arraycopy(event, 0, array, 0, event.length);
        Encoder scanned = new Encoder(0);
        int end = scanner.read(array, 0, event.length, scanned, table);
        if (end < 0) {
            assertThat(scanned.size()).isZero();
            return false;
        }
        String text = new String(event, UTF_8);
        JsonScanner json = new JsonScanner(Bytes.of(event));
        Encoder parsed = new Encoder();
        assertThat(new EventParser().read(json, parsed)).as(text).isNull();
        assertThat(end).as(text).isEqualTo(json.position());
        EventReader read = only(scanned.bytes());
        if (table != null && read.hasPackedRest()) {
            packed++;
            read = unpacked(table.ended(scanned.bytes()));
            assertSameButForSpace(read, only(parsed.bytes()), text);
        } else {
            assertThat(scanned.bytes().copy()).as(text).isEqualTo(parsed.bytes().copy());
        }
        assertThat(read.isValid()).as(text).isTrue();
        assertThat(new RestCheck().problem(read)).as(text).isNull();
        return true;
    }

    private static EventReader unpacked(Bytes run) {
        EventReader event = new EventReader(run);
        event.next();
        assertThat(event.plain().length()).isLessThanOrEqualTo(event.mostPlainBytes());
        return only(event.plain());
    }

    /** Data may stand anywhere among the attributes, but its own members keep their order. */
    private static void assertSameButForSpace(EventReader found, EventReader expected, String text) {
        assertThat(withRest(found, Bytes.EMPTY).copy())
                .as(text)
                .isEqualTo(withRest(expected, Bytes.EMPTY).copy());
        assertThat(attributes(found)).as(text).isEqualTo(attributes(expected));
    }

    private static Map<String, String> attributes(EventReader event) {
        return Json.decode(event.rest(), JsonNode.class).properties().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, member -> member.getValue().toString()));
    }

    private static String parsersProblem(EventReader event) {
        try {
            return new EventParser().checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }

    private static EventReader sample(String data) {
        return only(CloudEvents.decodeOne(Bytes.utf8(HEAD + data + "}")).run());
    }

    private static Bytes withRest(EventReader event, Bytes rest) {
        Encoder out = new Encoder();
        EventFormat.write(
                out,
                event.timeNanos(),
                event.tenantBytes(),
                Bytes.utf8(event.meter()),
                Bytes.utf8(event.source()),
                Bytes.utf8(event.id()),
                event.value(),
                rest);
        return out.bytes();
    }

    private static EventReader only(Bytes run) {
        EventReader event = new EventReader(run);
        assertThat(event.next()).isTrue();
        assertThat(event.length()).isEqualTo(run.length());
        return event;
    }

    private String event() {
        spaced = random.nextInt(3) == 0;
        List<String> data = members(1);
        if (random.nextInt(5) > 0) {
            data.add(member(random.nextInt(8) == 0 ? "Value" : "value", pick(AMOUNTS)));
        }
        List<String> members = members(2);
        members.removeIf(
                member -> !odd && member.strip().matches("(?s)\"[^\"]*\\\\.*")); // No extension's name has an escape.
        Stream.of("id", "source", "subject", "type").forEach(key -> members.add(member(key, '"' + pick(TEXTS) + '"')));
        members.add(member("time", pick(TIMES)));
        Stream.of(
                        member("specversion", "\"1.0\""),
                        member("datacontenttype", random.nextBoolean() ? "\"application/json\"" : "\"text/xml\""),
                        member("data", random.nextInt(10) == 0 ? "2.50" : object(data)))
                .filter(member -> random.nextInt(6) > 0)
                .forEach(members::add);
        return object(members);
    }

    private List<String> members(int depth) {
        List<String> members = new ArrayList<>();
        for (int key = random.nextInt(6 - depth); key > 0; key--) {
            members.add(member((random.nextBoolean() ? "k" : pick(TEXTS)) + key, value(depth)));
        }
        return members;
    }

    private String value(int depth) {
        return switch (random.nextInt(depth < 4 ? 6 : 4)) {
            case 0, 1 -> '"' + pick(TEXTS) + '"';
            case 2, 3 -> pick(LITERALS);
            case 4 -> object(members(depth + 1));
            default -> "[" + space() + (random.nextBoolean() ? "" : value(depth + 1) + "," + value(depth + 1)) + "]";
        };
    }

    private String member(String key, String value) {
        String sent = odd && random.nextInt(25) == 0 ? pick(ODD_VALUES) : value;
        return space() + '"' + key + '"' + space() + ":" + space() + sent + space();
    }

    private String object(List<String> members) {
        List<String> all = new ArrayList<>(members);
        while (odd && random.nextInt(5) == 0) {
            all.add(member(pick(ODD_KEYS), pick(ODD_VALUES)));
        }
        Collections.shuffle(all, random);
        return "{" + String.join(",", all) + "}";
    }

    private String space() {
        return spaced ? pick(List.of("", "", " ", "\r\n\t  ")) : "";
    }

    private byte[] damaged(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        int at = random.nextInt(bytes.length);
        int after = at + random.nextInt(2);
        return new Encoder()
                .putRaw(bytes, 0, at)
                .putRaw(DAMAGE, random.nextInt(DAMAGE.length), random.nextInt(2))
                .putRaw(bytes, after, bytes.length - after)
                .bytes()
                .copy();
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String nested(String open, String close, int depth) {
        return open.repeat(depth) + "1" + close.repeat(depth);
    }

    private static List<String> words(String text) {
        return List.of(text.replace('\'', '"').split(" "));
    }
}
