package dev.switchyard.core.revision;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.DefinedLevels;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds each {@link LateStart} as its row reaches the ledger, and orders the log searched for its key's next events. */
public final class LateStarts {
    private final Settings settings;
    private final RevisionBook.Ledger ledger;
    private final Revisions revisions;
    private final Drafts drafts;

    /** A shard's, for its root: one for each patch and largest window. */
    private final StoredList<LateStart> kept;

    private List<LevelPatch> patches = List.of();
    private long readEpoch;

    LateStarts(Settings settings, SortedStore store, RevisionBook.Ledger ledger, Revisions revisions, Drafts drafts) {
        this.settings = settings;
        this.ledger = ledger;
        this.revisions = revisions;
        this.drafts = drafts;
        kept = new StoredList<>(store, AdjustmentKeys.LATE_STARTS, LateStart.class);
    }

    private List<LevelPatch> patches() {
        Routing routing = ledger.routing().get();
        if (readEpoch != routing.newestNumber()) {
            readEpoch = routing.newestNumber();
            patches = LevelPatch.allIn(routing, settings);
        }
        return patches;
    }

    public Optional<LevelPatch> patchIn(long epoch) {
        return patches().stream().filter(patch -> patch.epoch() == epoch).findAny();
    }

    /** It asks for the rows only around such a patch. */
    public List<LateStart> among(Window window, Supplier<Bytes> rows, long tickS) {
        List<LateStart> found = new ArrayList<>();
        for (LevelPatch patch : patches()) {
            if (patch.reaches(window)) {
                among(window, rows.get(), patch, patch.firstS(), tickS).ifPresent(found::add);
            }
        }
        return found;
    }

    private Optional<LateStart> among(Window window, Bytes rows, LevelPatch patch, long firstS, long tickS) {
        Routing routing = ledger.routing().get();
        long beforeS = patch.atS() - 1;
        NavigableMap<Long, List<String>> defined = new DefinedLevels(routing, settings)
                .of(Window.containing(window.sizeS(), Math.min(window.startS(), beforeS)), patch.version());
        BitSet buckets = new BitSet();
        long fromS = Long.MAX_VALUE;
        for (RowReader row = new RowReader(rows); row.next(); ) {
            LevelChange start = LateStart.in(row, window, patch, routing, settings);
            // Where a recompute has defined the level, it has recorded the stops too.
            if (start != null
                    && start.timeS() >= firstS
                    && !Objects.requireNonNull(defined.floorEntry(Math.min(start.timeS(), beforeS)))
                            .getValue()
                            .contains(row.meter())) {
                buckets.set(row.bucket());
                fromS = Math.min(fromS, start.timeS());
            }
        }
        return buckets.isEmpty()
                ? Optional.empty()
                : Optional.of(new LateStart(patch.epoch(), fromS, BucketSet.of(buckets.stream()), tickS));
    }

    /** One from before the patch itself starts nothing. */
    void backfilled(AdjustmentBlock block) {
        patches().stream()
                .filter(patch -> patch.reaches(block.window()))
                .flatMap(patch -> among(block.window(), block.rows(), patch, patch.atS(), 0).stream())
                .forEach(start -> order(start, ledger.routing().get().clusterVersion() >= ClusterVersion.THIRD));
    }

    /** For a shard, which gives no orders. */
    public void keep(LateStart start) {
        Predicate<LateStart> same = other ->
                other.epoch() == start.epoch() && largestAt(other.fromS()).equals(largestAt(start.fromS()));
        if (kept.all().stream().anyMatch(same)) {
            kept.replaceIf(same, start::and);
        } else {
            kept.add(start);
        }
    }

    /** Those that a version's commits after a tick have added to. */
    public List<LateStart> keptAfter(long tickS, String version) {
        return kept.all().stream()
                .filter(start -> start.tickS() > tickS
                        && patchIn(start.epoch()).orElseThrow().version().equals(version))
                .toList();
    }

    /** One order for each of the largest windows in which the old build may have passed over a later event. */
    public void order(LateStart start) {
        order(start, false);
    }

    private void order(LateStart start, boolean byBackfill) {
        LevelPatch patch = patchIn(start.epoch()).orElseThrow();
        List<Long> sizesS = settings.windowsS();
        long nowS = ledger.timeS().getAsLong();
        long untilS =
                Math.max(start.fromS() + 1, patch.missedUntilS(ledger.routing().get(), nowS));
        Cells missed = unrestated(
                Cells.overlapping(start.fromS(), untilS, sizesS, Tenants.of(start.buckets())),
                revisions.heads.all().stream());
        drafts.overtake(missed);
        for (Window large = largestAt(start.fromS()); large.startS() < untilS; large = largestAt(large.endS())) {
            Target target = Target.of(large);
            revisions.add(Order.ofLateStarts(target, missed.intersection(target.cells(sizesS)), patch, byBackfill));
        }
    }

    /** A recompute has recorded every change, in the windows whose rows it has replaced. */
    void recomputed(LedgerOrder replace) {
        LedgerOrder.Reach reach = replace.reach();
        Routing routing = ledger.routing().get();
        revisions.orders.removeIf(order -> reach != null
                && reach.whole()
                && order.state() == Order.State.AUTOMATIC
                && order.levelPatch() != null
                && order.levelPatch().build().equals(replace.build())
                && order.cells().runs().stream()
                        .noneMatch(run -> replace.foundSealed(run.window(0), routing, settings)));
    }

    /** A restatement has recorded every change. */
    private Cells unrestated(Cells cells, Stream<Head> heads) {
        return heads.filter(head -> !head.onlyBackfills())
                .map(head -> head.target().cells(settings.windowsS()))
                .reduce(cells, Cells::minus);
    }

    private Window largestAt(long timeS) {
        return Window.containing(settings.largestS(), timeS);
    }
}
