package dev.switchyard.core.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under a tolerance of 10%. */
class GuardedRowsTest {
    private static final Window WINDOW = new Window(60, 0);
    private static final Epoch EPOCH = new Epoch(
            2, 0, Map.of("v2", BucketSet.ALL), Map.of(), new GuardTerms(2, "v2", "v1", 10, List.of()), null, null);

    /** The base has 19,990 users in time. The owner has missed some of those, and misses all 10 of a backfill. */
    @ParameterizedTest
    @CsvSource({"1990, 0", "1991, 10"})
    void aDistinctRowCountsTheMembersThatItsWindowHasMissedWithoutSendingThem(int missed, int forbidden) {
        GuardedRows backfill = new GuardedRows(WINDOW, EPOCH, new RowTable(), users(19_990, 20_000));

        Bytes sent = GuardedSides.of(
                        GuardedSides.Certainty.EXACT,
                        stored(users(missed, 19_990))::pages,
                        stored(users(0, 19_990))::pages,
                        backfill.undecided())
                .encode();

        assertThat(sent.length()).isLessThan(100);
        assertThat(backfill.onTopOf(GuardedSides.decode(sent)).found().forbidden())
                .isEqualTo(forbidden);
    }

    @ParameterizedTest
    @CsvSource({"110, 0", "119, 1"})
    void aLargestAmountUsesItsShareOnce(int second, int forbidden) {
        GuardedRows first = new GuardedRows(WINDOW, EPOCH, peak(109), peak(100));
        GuardedSides soFar = GuardedSides.none(GuardedSides.Certainty.EXACT)
                .plus(first.billed(first.alone()).encode(), first.used(first.alone()));

        assertThat(new GuardedRows(WINDOW, EPOCH, peak(second), peak(1))
                        .onTopOf(soFar)
                        .found()
                        .forbidden())
                .isEqualTo(forbidden);
    }

    private static RunSet stored(RowTable rows) {
        SpillTable table = RowSpace.onHeap().table();
        table.add(Share.all(rows.encode()));
        return table.rows();
    }

    private static RowTable users(int from, int until) {
        RowTable table = new RowTable();
        IntStream.range(from, until).forEach(user -> add(table, Aggregate.DISTINCT, "u" + user, 0));
        return table;
    }

    private static RowTable peak(int amount) {
        RowTable table = new RowTable();
        add(table, Aggregate.MAX, null, amount);
        return table;
    }

    private static void add(RowTable table, Aggregate aggregate, @Nullable String member, int amount) {
        Bytes series = new RowKey("m", aggregate, new TreeMap<>(), member).seriesOf("acme");
        table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(amount, 0));
    }
}
