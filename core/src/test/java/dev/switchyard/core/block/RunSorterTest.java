package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Widths;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** From rows to an inbox's entries, and from those to each home's runs. */
class RunSorterTest {
    private static final int MOST_BYTES = 100_000;
    private static final Partitioner PLAIN = new Partitioner(64, 5, 1);

    private final Random random = new Random(1);
    private final RandomEvents samples = new RandomEvents(1);
    private final List<PieceTable> gateways = List.of(new PieceTable(1), new PieceTable(2));
    private final RunPacker packer = new RunPacker();
    private final RunSorter sorter = new RunSorter(MOST_BYTES);

    /** Each event that was kept, as a row that needs nothing else. */
    private final List<Bytes> kept = new ArrayList<>();

    @Test
    void eachHomeGetsItsEventsWholeAndInOrderWhateverCameBefore() {
        Partitioner widened = PLAIN.with(Widths.NONE.with(Map.of(Partitioner.bucket("t1"), 4), 1, 1));
        for (Partitioner homes : List.of(PLAIN, PLAIN, widened, new Partitioner(64, 6, 2), new Partitioner(1, 1, 1))) {
            kept.clear();
            List<Bytes> entries =
                    IntStream.range(0, 6).mapToObj(i -> mixedEntry()).toList();

            assertSorted(sorter.sort(entries, homes), homes);
        }
    }

    @Test
    void aRunIsFullBeforeTheNextBeginsAndWeighsWhatItsRowsDid() {
        Bytes rows = rows(gateways.get(0), 20_000, i -> "'region':'eu','ms':" + i);
        keep(rows, gateways.get(0), 0);

        Map<Integer, List<Bytes>> sorted = sorter.sort(List.of(packer.take()), PLAIN);

        assertSorted(sorted, PLAIN);
        assertThat(sorted.values())
                .allSatisfy(runs -> assertThat(runs.subList(0, runs.size() - 1))
                        .isNotEmpty()
                        .allMatch(run -> PackedRun.weight(run) > MOST_BYTES - 200));
        assertThat(sorted.values().stream()
                        .flatMap(List::stream)
                        .mapToInt(PackedRun::weight)
                        .sum())
                .as("but for the last row, whose rest is text")
                .isCloseTo(rows.length(), within(50));
    }

    @Test
    void aRunThatIsLongerThanItsRowsIsStillShortEnough() {
        keep(rows(gateways.get(0), 1000, i -> "'%s%d':1".formatted("k".repeat(200), i)), gateways.get(0), 0);
        Bytes entry = packer.take();
        Partitioner one = new Partitioner(1, 1, 1);

        assertThat(entry.length()).isGreaterThan(2 * MOST_BYTES);
        assertSorted(sorter.sort(List.of(entry), one), one);
    }

    @Test
    void entriesThatWereSortedFirstAreJoinedForEachHome() {
        Map<Integer, List<Bytes>> sorted = new TreeMap<>();
        for (int entry = 0; entry < 12; entry++) {
            keepMixed();
            packer.sorted(sorter, PLAIN)
                    .forEach((log, runs) -> sorted.computeIfAbsent(log, first -> new ArrayList<>())
                            .addAll(runs));
            packer.clear();
        }

        sorted.replaceAll((log, runs) -> PackedRun.join(runs, MOST_BYTES));

        assertThat(sorted.values()).allMatch(runs -> runs.size() < 12).anyMatch(runs -> runs.size() > 1);
        assertSorted(sorted, PLAIN);
    }

    @Test
    void theEventsOfSomeHomesMakeAnEntryAgain() {
        Bytes entry = mixedEntry();

        Bytes some = sorter.keep(entry, PLAIN, log -> log == 1 || log == 3);

        kept.removeIf(row -> logOf(row, PLAIN) != 1 && logOf(row, PLAIN) != 3);
        assertSorted(sorter.sort(List.of(some), PLAIN), PLAIN);
        assertThat(sorter.keep(some, PLAIN, log -> log == 0).isEmpty()).isTrue();
    }

    private void assertSorted(Map<Integer, List<Bytes>> sorted, Partitioner homes) {
        Map<Integer, List<String>> expected = kept.stream()
                .collect(Collectors.groupingBy(
                        row -> logOf(row, homes), Collectors.mapping(RunSorterTest::text, Collectors.toList())));
        assertThat(sorted.keySet()).isNotEmpty().isEqualTo(expected.keySet());
        sorted.forEach((log, runs) -> {
            assertThat(runs.stream().mapToInt(PackedRun::count).sum())
                    .isEqualTo(Objects.requireNonNull(expected.get(log)).size());
            assertThat(runs).allMatch(run -> Math.max(run.length(), PackedRun.weight(run)) <= MOST_BYTES);
            assertThat(runs.stream()
                            .flatMap(run -> each(PackedRun.rows(run)).stream())
                            .map(RunSorterTest::text))
                    .isEqualTo(expected.get(log));
        });
    }

    private Bytes mixedEntry() {
        keepMixed();
        return packer.take();
    }

    /** Requests from two gateways' tables, with their endings or without, and from a client. */
    private void keepMixed() {
        for (int request = 0; request < 12; request++) {
            int count = 1 + random.nextInt(random.nextBoolean() ? 5 : 400);
            PieceTable table = gateways.get(random.nextInt(2));
            Bytes rows = rows(table, count, i -> "'k%d':'w%d'".formatted(random.nextInt(30), random.nextInt(9)));
            double dropped = random.nextBoolean() ? 0 : 0.3;
            switch (random.nextInt(4)) {
                case 0 -> keep(RandomEvents.encode(samples.next(count, 50, 100)), null, dropped);
                case 1 -> keep(table.ended(rows), null, dropped);
                default -> keep(rows, table, dropped);
            }
        }
    }

    private void keep(Bytes rows, @Nullable PieceTable table, double dropped) {
        List<Bytes> events = each(table == null ? rows : table.ended(rows));
        assertThat(packer.open(rows, table)).isEqualTo(events.size());
        BitSet places = new BitSet();
        IntStream.range(0, events.size())
                .filter(i -> random.nextDouble() >= dropped)
                .forEach(places::set);
        packer.keep(places);
        places.stream().mapToObj(events::get).forEach(kept::add);
    }

    private Bytes rows(PieceTable table, int events, IntFunction<String> data) {
        String json = IntStream.range(0, events)
                .mapToObj(i -> ("{'specversion':'1.0','id':'e%d','source':'s','type':'m','subject':'t%d',"
                                + "'time':'2027-01-15T08:00:00Z','data':{%s}}")
                        .formatted(random.nextInt(1_000_000), random.nextInt(50), data.apply(i))
                        .replace('\'', '"'))
                .collect(Collectors.joining(",", "[", "]"));
        return CloudEvents.decodeJson(Bytes.utf8(json), events, new Encoder(), table)
                .run();
    }

    private static List<Bytes> each(Bytes rows) {
        List<Bytes> events = new ArrayList<>();
        for (EventReader event = new EventReader(rows); event.next(); ) {
            events.add(event.plain());
        }
        return events;
    }

    private static int logOf(Bytes row, Partitioner homes) {
        EventReader event = new EventReader(row);
        event.next();
        return homes.log(event);
    }

    private static String text(Bytes row) {
        return new String(row.copy(), UTF_8) + HexFormat.of().formatHex(row.copy());
    }
}
