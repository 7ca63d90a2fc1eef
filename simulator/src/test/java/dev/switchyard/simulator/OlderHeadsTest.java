package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentBook;
import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.revision.BackfillStanding;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Release 0.3 left only adjustments to say who restated a window. */
class OlderHeadsTest {
    private static final long NOW_S = 1_800_000_000;
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 1, 1, 1);
    private static final Map<String, BucketSet> V1 = Map.of("v1", BucketSet.ALL);
    private static final Window HOUR = new Window(3600, NOW_S - 36_000);
    private static final Window MINUTE = new Window(60, HOUR.startS());
    private static final Window NEXT_HOUR = new Window(3600, HOUR.endS());

    private final LedgerState ledger = newLedger(new MemorySealedStore());
    private Timeline timeline = Timeline.EMPTY.withEpoch(V1, Map.of(), SETTINGS).withTick(NOW_S);
    private long position;

    @Test
    void aReplayedLogNamesEachWindowsLastRestater() {
        apply(List.of(restated(MINUTE, "v2"), restated(HOUR, "v2"), restated(MINUTE, "v3")));

        assertThat(restatersOf(ledger, MINUTE, HOUR, NEXT_HOUR)).containsExactly("v3", "v2", "none");
        assertThat(Head.newestNumber(ledger.reads().corrections().heads()))
                .as("which the backfills in that log say")
                .isZero();
    }

    @Test
    void aWindowBetweenTwoOfOneRunHasNoKnownBuildSoItsOwnerDoesNotBillIt() {
        apply(List.of(restated(HOUR, "v2"), restated(new Window(3600, NEXT_HOUR.endS()), "v2")));

        assertThat(Head.of(
                        Target.of(NEXT_HOUR), ledger.reads().backfillStanding(0).heads()))
                .map(Head::build)
                .hasValue("v2+unknown");
    }

    @Test
    void norHasAnyOtherWindowThatTheRunCanHaveCovered() {
        apply(List.of(restated(HOUR, "v2")));

        Window before = new Window(3600, HOUR.startS() - 30 * 86_400);
        Window outOfReach = new Window(3600, HOUR.startS() - 35 * 86_400);
        Window unsealed = new Window(60, NOW_S - 900);
        assertThat(buildsOf(outOfReach, before, HOUR, NEXT_HOUR, unsealed))
                .containsExactly("none", "v2+unknown", "v2+unrecorded", "v2+unknown", "none");
    }

    @Test
    void norHasARestatedWindowThatAnotherVersionsLaterRunCanHaveCovered() {
        apply(List.of(restated(HOUR, "v2"), restated(NEXT_HOUR, "v3")));

        assertThat(buildsOf(HOUR, NEXT_HOUR)).containsExactly("v2+unknown", "v3+unrecorded");
    }

    private Stream<String> buildsOf(Window... windows) {
        List<Head> heads = ledger.reads().backfillStanding(0).heads();
        return Stream.of(windows)
                .map(window ->
                        Head.of(Target.of(window), heads).map(Head::build).orElse("none"));
    }

    @Test
    void soDoesASnapshotButNotForAMendOrALaterReleasesAbandonedRun() {
        Window recomputed = new Window(60, NOW_S - 60);
        apply(List.of());
        LedgerOrder hold =
                LedgerOrder.hold("v1", NOW_S, "v1-b1", null, null, new LedgerOrder.Reach(0, 0, true, 0, null));
        timeline = timeline.withEpoch(V1, Map.of(), null, hold.replacement(NOW_S, Map.of("v1", NOW_S)), SETTINGS);
        apply(List.of());
        MemorySealedStore store = new MemorySealedStore();
        AdjustmentBook older = new AdjustmentBook(store.adjustments());
        Stream.of(block(HOUR, "v2"), block(recomputed, "v1"), block(NEXT_HOUR, "v3"))
                .forEach(block -> older.add(block, NOW_S, 0));
        byte[] listed = AdjustmentKeys.olderSpan(NEXT_HOUR.startS());
        store.adjustments()
                .put(
                        listed,
                        new Encoder()
                                .putSigned(NEXT_HOUR.startS())
                                .putSigned(NEXT_HOUR.endS())
                                .bytes());
        List<Bytes> snapshot = new ArrayList<>();
        ledger.write(frame -> snapshot.add(Bytes.of(frame.copy())));

        LedgerState upgraded = newLedger(store);
        upgraded.read(snapshot.iterator()::next);

        assertThat(restatersOf(upgraded, MINUTE, HOUR, NEXT_HOUR, recomputed))
                .containsExactly("v2", "v2", "none", "none");
    }

    private LedgerState newLedger(MemorySealedStore store) {
        return new LedgerState(SETTINGS, GroupId.LEDGER, false, store, alarm -> {
            throw new AssertionError(alarm);
        });
    }

    private void apply(List<AdjustmentSlice> slices) {
        ledger.apply(new LedgerEntry(
                        0, timeline.after(0, 0), List.of(), List.of(), List.of(), List.of(), null, slices, List.of())
                .encode());
    }

    private AdjustmentSlice restated(Window window, String version) {
        return OlderSlices.restating(0, position++, List.of(block(window, version)))
                .get(0);
    }

    private static AdjustmentBlock block(Window window, String version) {
        return AdjustmentBlock.restated(window, version, new RowTable(), TestBook.row("acme", Aggregate.SUM, 7))
                .get(0);
    }

    private static Stream<String> restatersOf(LedgerState ledger, Window... windows) {
        BackfillStanding standing = ledger.reads().backfillStanding(0);
        return Stream.of(windows)
                .map(window -> Head.of(Target.of(window), standing.heads())
                        .filter(head -> !head.onlyBackfills())
                        .map(Head::version)
                        .orElse("none"));
    }
}
