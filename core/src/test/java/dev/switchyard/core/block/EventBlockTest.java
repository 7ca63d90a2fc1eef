package dev.switchyard.core.block;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.block;
import static dev.switchyard.core.RandomEvents.listed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventBlockTest {
    private static final List<String> ODD_VALUES = List.of(
            "0",
            "-0",
            "-0.0",
            "0.50",
            "1e3",
            "true",
            "null",
            "[]",
            "{}",
            "[1,{\"a\":\"]\"}]",
            "\"\\\\\"",
            "\"\\u00e9\"");

    private static final Pattern STRING_OR_SPACE = Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\")| ");

    private final RandomEvents events = new RandomEvents(1);
    private final BlockWriter writer = new BlockWriter(KEY);

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void aRunOfBlocksGivesBackEveryEventAndItsFingerprint(int version) {
        writer.at(version);
        Dictionary names = Dictionary.empty();
        for (int i = 0; i < 200; i++) {
            List<Sample> written = events.next(i % 7 * 20, 500, 10_000);
            Fingerprints atWriter = new Fingerprints();
            EventBlock block = block(writer, written, i % 50 == 49, atWriter);
            names = names.with(block);
            assertHolds(new BlockReader(block, names), written);
            Fingerprints atReader = new Fingerprints();
            new BlockReader(block, names).fingerprintAll(KEY, atReader);
            assertThat(listed(atReader)).isEqualTo(listed(atWriter));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 300, 600})
    void aReaderOfSomeEventsStepsThroughNoOthers(int from) {
        List<Sample> written = events.next(600, 10, 60);
        BlockReader all = BlockReader.alone(block(writer, written, true, new Fingerprints()));

        assertHolds(all.only(from, from + 1), written.subList(from, Math.min(600, from + 1)));
        assertHolds(all.only(from, Integer.MAX_VALUE).another(), written.subList(from, 600));
    }

    @Test
    void afterRenumberingABlockStandsAloneWithTheSameFingerprints() {
        List<Sample> written = events.next(100, 10, 60);
        block(writer, events.next(100, 10, 60), false, new Fingerprints());
        Fingerprints before = new Fingerprints();
        block(writer, written, true, before);
        Fingerprints after = new Fingerprints();
        assertHolds(BlockReader.alone(block(writer, written, false, after)), written);
        assertThat(listed(after)).isEqualTo(listed(before));
    }

    @Test
    void numberingStartsAgainByItselfBeforeItRunsOut() {
        Dictionary names = Dictionary.empty();
        int fresh = 0;
        for (int from = 0; from < 600_000; from += 50_000) {
            List<Sample> written = IntStream.range(from, from + 50_000)
                    .mapToObj(number -> named("t" + number, "m", "s", "i"))
                    .toList();
            EventBlock block = block(writer, written, false, new Fingerprints());
            names = names.with(block);
            fresh += block.fresh() ? 1 : 0;
            assertHolds(new BlockReader(block, names), written.subList(0, 10), false);
        }
        assertThat(fresh).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void anyRestComesBackAsItWasSpelledButForSpaceAndReadsAsItsJsonDoes(int version) {
        writer.at(version);
        Random random = new Random(1);
        Dictionary names = Dictionary.empty();
        for (int i = 0; i < 60; i++) {
            int variety = i % 20;
            List<Sample> written = Stream.generate(() -> withRest(object(random, variety, 0)))
                    .limit(random.nextInt(1500))
                    .toList();
            EventBlock block = block(writer, written, i % 7 == 6, new Fingerprints());
            names = names.with(block);

            assertHolds(new BlockReader(block, names), written);
            BlockReader reader = new BlockReader(block, names);
            for (Sample event : written) {
                reader.next();
                assertReadsAs((Map<?, ?>) JsonValues.parse(Bytes.utf8(event.rest())), reader);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void aRestThatIsNoJsonComesBackAsItWas(int version) {
        writer.at(version);
        Random random = new Random(2);
        List<Sample> written = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            StringBuilder rest = new StringBuilder(object(random, 1 + i % 3, 0));
            int at = random.nextInt(rest.length());
            String damage = "\"\\{}[],: -.0\1".substring(i % 13, i % 13 + i % 2);
            written.add(
                    withRest(rest.replace(at, at + random.nextInt(2), damage).toString()));
        }

        assertHolds(BlockReader.alone(block(writer, written, true, new Fingerprints())), written);
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void theChosenEventsOfWholeRunsComeBackThoughTheirShapesAreMixedAndSomeAreDamaged(int version) {
        writer.at(version);
        Random random = new Random(5);
        ScannedRun run = new ScannedRun(KEY);
        Dictionary names = Dictionary.empty();
        for (int blocks = 0; blocks < 100; blocks++) {
            List<Sample> written = new ArrayList<>();
            for (int runs = random.nextInt(4); runs > 0; runs--) {
                int variety = random.nextInt(20);
                List<Sample> sent = events.next(1 + random.nextInt(500), 300, 1000).stream()
                        .map(event -> new Sample(
                                event.tenant(),
                                event.meter(),
                                event.source(),
                                event.id(),
                                event.timeNanos(),
                                event.value(),
                                anyRest(random, variety)))
                        .toList();
                int[] chosen = IntStream.range(0, sent.size())
                        .filter(event -> random.nextInt(4) > 0)
                        .toArray();
                Bytes rows = Bytes.of(RandomEvents.encode(sent).copy());
                run.scan(runs % 2 == 0 ? rows : new RunPacker().pack(rows), new Fingerprints());
                writer.number(run);
                writer.add(run, chosen, chosen.length);
                Arrays.stream(chosen).mapToObj(sent::get).forEach(written::add);
            }
            EventBlock block = writer.take(blocks % 9 == 8).copy();
            names = names.with(block);

            assertHolds(new BlockReader(block, names), written);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void valuesThatNearlyFitAPatternOrAPrefixAndMoreKeysThanThereIsRoomForComeBack(int version) {
        writer.at(version);
        Random random = new Random(6);
        Dictionary names = Dictionary.empty();
        for (int blocks = 0; blocks < 40; blocks++) {
            List<Sample> written = new ArrayList<>();
            for (int event = 0; event < 1000; event++) {
                UUID uuid = new UUID(random.nextLong(), random.nextLong());
                StringBuilder text = new StringBuilder(
                        List.of(uuid.toString(), "00-%016x-01".formatted(random.nextLong()), "https://é/" + uuid)
                                .get(random.nextInt(3)));
                int at = random.nextInt(text.length());
                text.replace(
                        at, at + random.nextInt(8) / 7, "gF-".substring(event % 3, event % 3 + random.nextInt(8) / 7));
                String id = "evt_2027-01-".substring(0, random.nextInt(9) > 0 ? blocks % 13 : random.nextInt(13))
                        + event % 9;
                String rest = "{\"k%d\":\"%s\"}".formatted(random.nextInt(1 + 4 * blocks * blocks), text);
                written.add(new Sample("t", "m", "s", event % 5 == 0 ? uuid.toString() : id, 0, BigDecimal.TEN, rest));
            }
            Fingerprints atWriter = new Fingerprints();
            EventBlock block = block(writer, written, false, atWriter);
            names = names.with(block);
            assertHolds(new BlockReader(block, names), written);
            Fingerprints atReader = new Fingerprints();
            new BlockReader(block, names).fingerprintAll(KEY, atReader);
            assertThat(listed(atReader)).isEqualTo(listed(atWriter));
        }
    }

    /** A tenth are cut short, some to nothing. */
    private static String anyRest(Random random, int variety) {
        String rest = object(random, variety, 0);
        return random.nextInt(10) > 0 ? rest : rest.substring(0, random.nextInt(2) * random.nextInt(rest.length()));
    }

    @Test
    void aColumnOfAnyWidthAndUnitGivesBackItsNumbers() {
        Random random = new Random(4);
        NumberColumn column = new NumberColumn();
        for (int round = 0; round < 2000; round++) {
            long unit = List.of(1L, 1000L, 1_000_000L).get(round % 3);
            int shift = round % 64;
            long[] numbers = random.longs(1 + random.nextInt(40))
                    .map(number -> (number >> shift) / unit * unit)
                    .toArray();
            Encoder out = new Encoder();
            column.setTo(numbers, numbers.length).writeTo(out, unit);

            PackedNumbers stored =
                    new PackedNumbers(new Decoder(out.putFixed(-1).bytes()), numbers.length);
            assertThat(IntStream.range(0, numbers.length)
                            .mapToLong(row -> stored.get(row) * unit)
                            .toArray())
                    .isEqualTo(numbers);
        }
    }

    @Test
    void aColumnOfShortNumbersOfAnyWidthGivesThemBack() {
        Random random = new Random(4);
        for (int round = 0; round < 2000; round++) {
            int[] numbers =
                    random.ints(random.nextInt(40), -2, (1 << round % 28) - 1).toArray();
            Encoder out = new Encoder(0);
            PackedNumbers.write(out, numbers, numbers.length);
            int[] read = new int[numbers.length];
            new PackedNumbers(new Decoder(out.putFixed(-1).bytes()), read.length).getAll(read, 0, read.length);
            assertThat(read).isEqualTo(numbers);
        }
    }

    @Test
    void theNumberingGoesOnFromBlocksOfTheOlderFormatToThoseOfTheNewer() {
        Dictionary names = Dictionary.empty();
        for (int version : List.of(ClusterVersion.FIRST, ClusterVersion.SECOND, ClusterVersion.THIRD)) {
            List<Sample> written = events.next(500, 50, 60);
            EventBlock block = block(writer.at(version), written, false, new Fingerprints());
            names = names.with(block);
            assertThat(block.older()).isEqualTo(version < ClusterVersion.THIRD);
            assertHolds(new BlockReader(block, names), written);
        }
    }

    @Test
    void aBlockOfTheOlderFormatWithMorePiecesThanThatCanNumberKeepsToItsBound() {
        writer.at(ClusterVersion.SECOND);
        List<Sample> written = new ArrayList<>();
        for (int runs = 0; runs < 12; runs++) {
            List<Sample> sent = IntStream.range(2000 * runs, 2000 * runs + 2000)
                    .mapToObj(key -> withRest("{\"key-%d\":1}".formatted(key)))
                    .toList();
            ScannedRun run = new ScannedRun(KEY);
            run.scan(RandomEvents.encode(sent), new Fingerprints());
            writer.number(run);
            writer.add(run, IntStream.range(0, sent.size()).toArray(), sent.size());
            written.addAll(sent);
        }
        int most = writer.mostBytes();
        EventBlock block = writer.take(false).copy();
        assertThat(block.bytes()).isLessThanOrEqualTo(most);
        BlockReader reader = BlockReader.alone(block);
        assertHolds(reader, written);
        EventColumns columns = new EventColumns();
        columns.read(reader);
        assertThat(Arrays.stream(columns.rests.pieces).max()).hasValue(PieceFormat.MAX_PIECES);
    }

    @Test
    void oneEventAmongManyThatAreAlikeMayHaveAnotherPieceAtAnyPlaceOrOneMore() {
        for (int odd = 0; odd < 22; odd++) {
            List<Sample> written = new ArrayList<>();
            for (int event = 0; event < 50; event++) {
                List<String> members = new ArrayList<>();
                for (int key = 0; key < (event == 31 && odd == 20 ? 21 : 20); key++) {
                    String value =
                            event == 31 && key == odd ? "0.5" : key % 7 == 3 ? "" + (event % 2 == 0) : "" + event;
                    members.add("\"k" + key + "\":" + value);
                }
                written.add(withRest("{" + String.join(",", members) + "}"));
            }
            assertHolds(BlockReader.alone(block(writer, written, true, new Fingerprints())), written);
        }
    }

    @Test
    void aJobMayKeepAndChangeTheDataOfAnEvent() {
        List<Sample> written =
                List.of(withRest("{\"data\":{\"k\":1,\"l\":2}}"), withRest("{\"data\":{\"k\":3,\"l\":4}}"));
        BlockReader reader = BlockReader.alone(block(writer, written, true, new Fingerprints()));
        reader.next();
        Map<String, Object> first = reader.data();
        reader.next();

        first.remove("l");
        first.put("m", true);

        assertThat(first).isEqualTo(Map.of("k", BigDecimal.ONE, "m", true, "value", BigDecimal.TEN));
        assertThat(reader.data()).containsOnlyKeys("k", "l", "value");
    }

    @Test
    void anOrdinaryEventWithFourFieldsOfDataTakesUnder32Bytes() {
        Random random = new Random(3);
        List<Sample> written = IntStream.range(0, 20_000)
                .mapToObj(i -> new Sample(
                        "tenant-" + random.nextInt(500),
                        "m",
                        "edge-" + random.nextInt(500),
                        new UUID(random.nextLong(), random.nextLong()).toString(),
                        1_000_000L * random.nextInt(900_000),
                        BigDecimal.valueOf(random.nextInt(10_000), 2),
                        "{\"data\":{\"region\":\"r%d\",\"cached\":%b,\"host\":\"vm-%08x\",\"ms\":%d}}"
                                .formatted(i % 7, i % 3 == 0, random.nextInt(), random.nextInt(4096))))
                .toList();

        assertThat(block(writer, written, true, new Fingerprints()).bytes()).isLessThan(32 * written.size());
    }

    private static void assertReadsAs(Map<?, ?> rest, BlockReader reader) {
        Map<Object, Object> data =
                new LinkedHashMap<>(rest.get("data") instanceof Map<?, ?> members ? members : Map.of());
        data.put("value", BigDecimal.TEN);
        rest.forEach(
                (name, value) -> assertThat(reader.attribute((String) name)).isEqualTo(value));
        data.forEach((name, value) -> assertThat(reader.data().get(name)).isEqualTo(value));
        assertThat(List.<Object>copyOf(reader.data().entrySet())).isEqualTo(List.copyOf(data.entrySet()));
    }

    /** The greater the variety, the more shapes. */
    private static String object(Random random, int variety, int depth) {
        List<String> members = new ArrayList<>();
        String space = variety > 2 && random.nextBoolean() ? " " : "";
        for (int key = variety == 19 && depth == 1 ? 70 : 2 + random.nextInt(1 + variety / 4); key > 0; key--) {
            boolean nested = key == 1 && depth < (variety == 18 ? 6 : 2) && random.nextInt(10) >= variety % 3;
            String name = key == 1 && depth == 0 ? "data" : "k\\\"" + key + random.nextInt(1 + variety / 2);
            members.add('"' + name + "\":" + space
                    + (nested ? object(random, variety, depth + 1) : value(random, variety)) + space);
        }
        return "{" + String.join("," + space, members) + "}";
    }

    private static String value(Random random, int variety) {
        return switch (random.nextInt(Math.min(4, 1 + variety))) {
            case 0 -> "\"vm-" + random.nextInt(100_000) + (variety % 2 == 0 ? "" : "é\\n") + '"';
            case 1 ->
                BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(4))
                        .toPlainString();
            case 2 -> '"' + "x".repeat(random.nextInt(80)) + '"';
            default -> ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
        };
    }

    private static Sample withRest(String rest) {
        return new Sample("t", "m", "s", "i", 0, BigDecimal.TEN, rest);
    }

    @Test
    void identitiesThatOnlyLookAlikeHaveDifferentFingerprints() {
        String uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
        Fingerprints fingerprints = new Fingerprints();
        List<Sample> alike = List.of(
                named("a", "b", "c", "d"),
                named("b", "a", "c", "d"),
                named("c", "b", "a", "d"),
                named("a", "b", "d", "c"),
                named("a-b", "c", "s", "i"),
                named("a", "b-c", "s", "i"),
                named("a", "b", "c", uuid),
                named("a", "b", "c", uuid.toUpperCase(Locale.ROOT)));
        block(writer, alike, false, fingerprints);
        assertThat(listed(fingerprints)).hasSameSizeAs(alike).doesNotHaveDuplicates();
    }

    /** Throws unless it is JSON. */
    private static String withoutSpace(String json) {
        JsonValues.parse(Bytes.utf8(json));
        return STRING_OR_SPACE.matcher(json).replaceAll("$1");
    }

    private static Sample named(String tenant, String meter, String source, String id) {
        return new Sample(tenant, meter, source, id, 0, null, "");
    }

    private static void assertHolds(BlockReader reader, List<Sample> events) {
        assertHolds(reader, events, true);
    }

    private static void assertHolds(BlockReader reader, List<Sample> events, boolean andNoMore) {
        for (Sample event : events) {
            assertThat(reader.next()).isTrue();
            assertThat(reader.value().isAbsent()).isEqualTo(event.value() == null);
            assertThat(reader.value().toBigDecimal()).isEqualByComparingTo(event.valueOrZero());
            String stored = new String(reader.rest().copy(), UTF_8);
            String rest =
                    stored.equals(event.rest()) || stored.equals(withoutSpace(event.rest())) ? event.rest() : stored;
            assertThat(new Sample(
                            reader.tenant(),
                            reader.meter(),
                            reader.source(),
                            reader.id(),
                            reader.timeNanos(),
                            event.value(),
                            rest))
                    .isEqualTo(event);
        }
        assertThat(reader.next()).isEqualTo(!andNoMore);
    }
}
