package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backfill.WindowSoFar;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An hour that has 1,000 once it is final, and until then 1 in each of its minutes. Backfills have added 5. */
class TotalsSoFarTest {
    private static final Window HOUR = new Window(3600, 1_800_000_000);

    @ParameterizedTest
    @CsvSource({"true, 1005", "false, 65"})
    void beforeTheSecondVersionTheyAreTheWantedMetersWithTheirAdjustments(boolean isFinal, int sum) {
        LedgerClient ledger = (LedgerClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (proxy, method, call) -> CompletableFuture.completedFuture(
                        method.getName().equals("read")
                                ? read((Window) call[0], (int) call[1], (RowSink) call[3], isFinal)
                                : new AdjustmentSpan.Page(
                                        AdjustmentBlock.backfilled(HOUR, "v1", row("calls", 5)), 1, false)));

        Bytes totals = TotalsSoFar.read(ledger, 60, HOUR, row("calls", 7), false, Long.MIN_VALUE)
                .join()
                .sides()
                .own();

        assertThat(Row.merged(List.of(totals)))
                .extracting(Row::meter, row -> row.value().intValueExact())
                .containsExactly(tuple("calls", sum));
    }

    /** As after an upgrade or a restore. A base without that peak would have the guard roll back a sound ramp. */
    @ParameterizedTest
    @CsvSource({"ROUGH, false", "EXACT, true"})
    void withNoAccountTheBaseHasTheOwnersBackfilledPeak(GuardedSides.Certainty inTime, boolean wasOpenWhenLost) {
        List<Timeline.Run> lost = wasOpenWhenLost ? List.of(new Timeline.Run(HOUR.startS(), HOUR.endS())) : List.of();
        long throughS = WindowSoFar.unaccountedThroughS(
                HOUR, Timeline.founding("v1", false).routing(), lost, Settings.of(List.of(60L, 3600L), 4, 4, 1, 2));
        LedgerClient ledger = (LedgerClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (proxy, method, call) -> CompletableFuture.completedFuture(
                        method.getName().equals("guardedSides")
                                ? GuardedSides.none(inTime).plus(peak(100), peak(100))
                                : new AdjustmentSpan.Page(
                                        AdjustmentBlock.backfilled(HOUR, "v2", peak(10_000)), 1, false)));

        GuardedSides sides = TotalsSoFar.read(ledger, 60, HOUR, peak(50), true, throughS)
                .join()
                .sides();

        assertThat(Row.merged(List.of(sides.base())))
                .extracting(Row::count, row -> row.value().intValueExact())
                .containsExactly(tuple(2L, 10_000));
    }

    private static Bytes peak(long value) {
        Encoder row = new Encoder().putRaw(new RowKey("peak", Aggregate.MAX, new TreeMap<>(), null).seriesOf("acme"));
        new RowState().set(1, new Amount().set(value, 0)).write(row);
        return row.bytes();
    }

    private static List<WindowRead> read(Window first, int count, RowSink sink, boolean hourIsFinal) {
        WindowHeader header = null;
        if (hourIsFinal || !first.equals(HOUR)) {
            header = new WindowHeader(first, 1, false, first.endS(), 1, 1, List.of(), Map.of());
            sink.add(0, row("calls", first.equals(HOUR) ? 1000 : count));
            sink.add(0, row("bytes", 9));
        }
        return List.of(new WindowRead(new WindowRows(first, header, false, Origin.OWN, List.of()), null));
    }

    private static Bytes row(String meter, long sum) {
        Encoder out = new Encoder();
        new Amount().set(sum, 0).write(out.putString("acme").putString(meter).putVarint(1));
        return out.bytes();
    }
}
