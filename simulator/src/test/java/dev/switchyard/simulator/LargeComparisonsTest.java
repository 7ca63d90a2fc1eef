package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows of more rows than the simulator makes. One replica's other threads never run, and one restarts at every entry. */
class LargeComparisonsTest {
    private static final int TENANTS = 25_000;
    private static final Settings SETTINGS = Settings.of(List.of(2L), 1, 1, 1, 1);
    private static final Window WINDOW = new Window(2, 1_800_000_000);
    private static final GuardTerms GUARD = new GuardTerms(2, "v2", "v1", 0, List.of("free"));
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);
    private static final Map<String, BucketSet> V2 = Map.of("v2", BucketSet.ALL);

    private final Queue<Runnable> neverRun = new ArrayDeque<>();
    private final MemorySealedStore sealed = new MemorySealedStore();
    private final LedgerState slow = replica(new MemorySealedStore(), neverRun::add);
    private LedgerState restarting = replica(sealed, Runnable::run);
    private Timeline timeline = Timeline.EMPTY.withEpoch(V1, Map.of(), SETTINGS).withTick(WINDOW.startS() - 1);

    @Test
    void equalTotalsNeedNoComparisonHoweverTheyAreSplitAndScaled() {
        timeline = timeline.withEpoch(V2, Map.of(), GUARD, null, SETTINGS);

        runThrough(3, GUARD.baseLane(), rows("calls", 2, 0, 1), Lane.owner("v2"), rows("calls", 100, 2, 2));

        assertThat(slow.reads().isSealed(WINDOW)).isTrue();
        assertThat(neverRun).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"calls, false", "free, true"})
    void aGuardedWindowWaitsForItsComparisonAndReplicasAgreeOnWhen(String meter, boolean allowed) {
        timeline = timeline.withEpoch(V2, Map.of(), GUARD, null, SETTINGS);

        runThrough(3, GUARD.baseLane(), rows(meter, 0, 0, 1), Lane.owner("v2"), rows(meter, 1L << 60, 0, 1));
        assertThat(slow.reads().isFinal(WINDOW)).isTrue();
        assertThat(slow.reads().isSealed(WINDOW)).isFalse();

        tickThrough(6);
        assertThat(slow.reads().isSealed(WINDOW)).isEqualTo(allowed);
        assertThat(slow.reads().summary().sealing().breaches()).hasSize(allowed ? 0 : 1);
    }

    @Test
    void aShadowsComparisonShowsOnlyOnceAnotherThreadHasMadeIt() {
        timeline = timeline.withEpoch(V1, V2, SETTINGS);

        runThrough(3, Lane.owner("v1"), rows("calls", 1, 0, 1), Lane.shadowOf("v2"), rows("calls", 2, 0, 1));
        assertThat(slow.reads().isFinal(WINDOW)).isTrue();
        assertThat(slow.reads().summary().comparisons()).isEmpty();

        neverRun.forEach(Runnable::run);
        assertThat(slow.reads().summary().comparisons())
                .isEqualTo(restarting.reads().summary().comparisons())
                .extracting(Comparison::differing)
                .containsExactly(TENANTS);
    }

    @Test
    void aShadowsLongDimensionsAreKeptInLittleRoom() {
        timeline = timeline.withEpoch(V1, V2, SETTINGS);

        runThrough(3, Lane.owner("v1"), longRows(1), Lane.shadowOf("v2"), longRows(2));

        requireBrief(slow.reads().summary().comparisons());
    }

    @Test
    void soAreAGuards() {
        timeline = timeline.withEpoch(V2, Map.of(), GUARD, null, SETTINGS);

        runThrough(3, GUARD.baseLane(), longRows(1), Lane.owner("v2"), longRows(2));

        requireBrief(slow.reads().summary().sealing().comparisons());
        assertThat(Json.encode(slow.reads().summary()).length()).isLessThan(64 * 1024);
    }

    private static void requireBrief(List<Comparison> kept) {
        assertThat(kept).extracting(Comparison::differing).containsExactly(100);
        assertThat(Json.encode(kept).length()).isLessThan(40 * 1024);
        assertThat(kept.get(0).largest().get(0).detail()).startsWith("d0=").endsWith("…");
    }

    /** JSON spells each of these characters in six bytes. */
    private static Bytes longRows(long amount) {
        TreeMap<String, String> dimensions = new TreeMap<>();
        IntStream.range(0, 8).forEach(i -> dimensions.put("d" + i, "\u0001".repeat(1_000)));
        RowTable table = new RowTable();
        for (int i = 0; i < 100; i++) {
            Bytes series = new RowKey("calls", Aggregate.SUM, dimensions, null).seriesOf("t" + i);
            table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(amount, 0));
        }
        return table.encode();
    }

    private void runThrough(int second, Lane one, Bytes rows, Lane other, Bytes otherRows) {
        tickThrough(second);
        apply(List.of(commit(one, rows), commit(other, otherRows)));
    }

    private void tickThrough(int second) {
        while (timeline.timeS() < WINDOW.startS() + second) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            apply(List.of());
        }
    }

    private Commit commit(Lane lane, Bytes rows) {
        long fromS = slow.reads().cursors(0).busy().stream()
                .filter(cursor -> cursor.lane().equals(lane))
                .findAny()
                .orElseThrow()
                .tickS();
        return new Commit(
                        lane,
                        0,
                        fromS,
                        timeline.timeS(),
                        "b",
                        1,
                        0,
                        true,
                        List.of(new Commit.Block(WINDOW.startS(), rows)))
                .asChecked();
    }

    private void apply(List<Commit> commits) {
        Bytes entry = new LedgerEntry(0, timeline.after(0, 0), commits, List.of(), List.of(), List.of(), null).encode();
        List<Bytes> frames = new ArrayList<>();
        restarting.write(frames::add);
        restarting = replica(sealed, Runnable::run);
        restarting.read(frames.iterator()::next);
        restarting.apply(entry);
        slow.apply(entry);
        assertThat(slow.reads().summary().sealing())
                .isEqualTo(restarting.reads().summary().sealing());
    }

    /** Two events for each tenant, in so many rows, each with this amount. */
    private static Bytes rows(String meter, long unscaled, int scale, int parts) {
        Encoder out = new Encoder();
        for (int i = 0; i < parts * TENANTS; i++) {
            new Amount()
                    .set(unscaled, scale)
                    .write(out.putString("t" + i % TENANTS).putString(meter).putVarint(2 / parts));
        }
        return out.bytes();
    }

    private static LedgerState replica(MemorySealedStore store, Consumer<Runnable> background) {
        return new LedgerState(
                SETTINGS, GroupId.LEDGER, false, store, new RowSpace(new HeapFiles(), background), alarm -> {
                    throw new AssertionError(alarm);
                });
    }
}
