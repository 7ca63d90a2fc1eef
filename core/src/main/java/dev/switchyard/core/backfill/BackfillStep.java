package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.BackfillStanding;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.ledger.reply.Breach;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns some backfilled events into adjustments. Each window size has its own owner for an event, and so its own
 * adjustment. It names the runs that it needs, takes their rows, and then gives the result.
 */
public final class BackfillStep {
    /**
     * A version computing an owner's events: as that owner, in its place, or to be compared with it.
     *
     * @param keptBuild the id of the one that restated their windows; null for the version's present build
     */
    record Part(String owner, String version, @Nullable String keptBuild) {}

    private record Owned(Window window, String owner) {}

    /** Who computes an owner's rows in a window, as decided when the step began. */
    private record Billing(Part biller, @Nullable GuardTerms guard) {}

    private final Settings settings;
    private final Routing routing;
    private final List<EventBlock> blocks;
    private final EventRange events;
    private final BucketSet computed;
    private final BackfillStanding standing;
    private final Map<Window, BitSet> touched;
    private final Map<String, String> builds = new TreeMap<>();
    private final Map<Owned, Billing> billings = new LinkedHashMap<>();
    private final Map<Part, Map<Window, RowTable>> rows = new LinkedHashMap<>();
    /** By build, one of the spans that it restated. */
    private final Map<String, Restaters.Span> restaters = new HashMap<>();

    private final long newestEpoch;
    private final List<Mismatch> mismatches = new ArrayList<>();

    /**
     * @param routing every epoch, up to the log time of these events' acceptance
     * @param deployed the versions that are not retired
     * @param events which of each block's
     * @param computed it passes over the events of other buckets
     */
    BackfillStep(
            Settings settings,
            Routing routing,
            Set<String> deployed,
            BackfillStanding standing,
            List<EventBlock> blocks,
            EventRange events,
            BucketSet computed) {
        this.computed = computed;
        this.events = events;
        this.standing = standing;
        this.settings = settings;
        this.blocks = blocks;
        newestEpoch = routing.newestNumber();
        touched = touched();
        this.routing = neededOf(routing, touched.keySet());
        touched.forEach((window, buckets) -> routing.at(window.startS())
                .owners()
                .forEach((owner, owned) -> {
                    if (buckets.stream().anyMatch(owned::contains)) {
                        plan(new Owned(window, owner), routing, deployed);
                    }
                }));
    }

    private Map<Window, BitSet> touched() {
        Map<Window, BitSet> touched = new TreeMap<>();
        for (EventBlock block : blocks) {
            for (BlockReader event = events.of(BlockReader.alone(block)); event.next(); ) {
                long timeS = Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND);
                int bucket = event.seriesNames().buckets()[event.series()];
                if (!computed.contains(bucket)) {
                    continue;
                }
                for (long sizeS : settings.windowsS()) {
                    touched.computeIfAbsent(Window.containing(sizeS, timeS), added -> new BitSet())
                            .set(bucket);
                }
            }
        }
        return touched;
    }

    private static Routing neededOf(Routing routing, Set<Window> windows) {
        LongSummaryStatistics numbers = windows.stream()
                .mapToLong(window -> routing.at(window.startS()).number())
                .summaryStatistics();
        return new Routing(routing.epochs().stream()
                .filter(epoch -> epoch.number() >= numbers.getMin() && epoch.number() <= numbers.getMax())
                .toList());
    }

    private void plan(Owned owned, Routing all, Set<String> deployed) {
        Restaters.Span restater = standing.restaterOf(owned.window);
        if (restater != null) {
            restaters.putIfAbsent(restater.build(), restater);
            bill(owned, new Part(owned.owner, restater.version(), restater.build()), null);
            return;
        }
        Part biller = new Part(owned.owner, deployed.contains(owned.owner) ? owned.owner : baseOf(all, deployed), null);
        GuardTerms guard = all.guardOf(owned.window.startS());
        boolean guarded = guard != null
                && guard.candidate().equals(biller.version)
                && biller.version.equals(owned.owner)
                && deployed.contains(guard.base());
        bill(owned, biller, guarded ? guard : null);
    }

    private void bill(Owned owned, Part biller, @Nullable GuardTerms guard) {
        billings.put(owned, new Billing(biller, guard));
        rows.putIfAbsent(biller, new HashMap<>());
        if (guard != null) {
            rows.putIfAbsent(new Part(owned.owner, guard.base(), null), new HashMap<>());
        }
    }

    /** The version that last held every bucket, unless the guard still watches it. */
    public static String baseOf(Routing all, Set<String> deployed) {
        Epoch whole = all.epochs().stream()
                .filter(epoch -> epoch.owners().size() == 1)
                .reduce((older, newer) -> newer)
                .orElseThrow();
        GuardTerms guard = whole.number() == all.newestNumber() ? whole.guard() : null;
        return guard != null && deployed.contains(guard.base()) ? guard.base() : whole.owner(0);
    }

    /** That of its event, if it has just one. */
    int bucket() {
        return touched.values().iterator().next().nextSetBit(0);
    }

    List<Part> parts() {
        return List.copyOf(rows.keySet());
    }

    BackfillRun run(Part part, int partition, long attempt, long mostRowBytes) {
        Task task = new Task(Lane.owner(part.owner), partition, 0, attempt, null, events, computed);
        long latestS = billings.keySet().stream()
                .mapToLong(owned -> owned.window.startS())
                .max()
                .orElse(0);
        return BackfillRun.of(
                part.version, restaters.get(part.keptBuild), task, routing, blocks, latestS, settings, mostRowBytes);
    }

    void add(Part part, Commit chunk) {
        // A patch may come between two parts, and the older build is the one that the ledger must judge. None ends a
        // kept build.
        if (part.keptBuild == null) {
            builds.putIfAbsent(part.version, chunk.build());
        }
        chunk.blocks().forEach(block -> add(part, block));
    }

    /** By version, the build that computed its rows. */
    Map<String, String> builds() {
        return builds;
    }

    /** Gives each row to the windows in which the part's owner has its bucket. */
    private void add(Part part, Commit.Block block) {
        Map<Window, RowTable> tables = Objects.requireNonNull(rows.get(part));
        for (long sizeS : settings.windowsS()) {
            Window window = Window.containing(sizeS, block.windowStartS());
            BucketSet owned = routing.at(window.startS()).buckets(Lane.owner(part.owner));
            for (RowReader row = new RowReader(block.rows()); row.next(); ) {
                if (owned.contains(row.bucket())) {
                    tables.computeIfAbsent(window, added -> new RowTable()).add(row);
                }
            }
        }
    }

    /** Once every part has been added. */
    List<AdjustmentBlock> finish() {
        List<AdjustmentBlock> result = new ArrayList<>();
        billings.forEach((owned, billing) -> {
            List<AdjustmentBlock> made = adjustmentsOf(owned, billing);
            result.addAll(made);
            result.addAll(dropped(owned, billing.biller.version, made));
        });
        return result;
    }

    /** A recompute must also find the backfills that made no row. */
    private List<AdjustmentBlock> dropped(Owned owned, String biller, List<AdjustmentBlock> made) {
        BucketSet billed = BucketSet.of(made.stream().mapToInt(AdjustmentBlock::bucket));
        BucketSet own = routing.at(owned.window.startS()).buckets(Lane.owner(owned.owner));
        return Objects.requireNonNull(touched.get(owned.window)).stream()
                .filter(bucket -> own.contains(bucket) && !billed.contains(bucket))
                .mapToObj(bucket -> AdjustmentBlock.empty(owned.window, bucket, biller))
                .toList();
    }

    /** After {@link #finish}: where some owner's rows gave way to its base's. */
    List<Mismatch> mismatches() {
        return mismatches;
    }

    /** What tells control of one of them. */
    Bytes finding(Mismatch mismatch, Comparison found) {
        return Json.encode(new Breach(mismatch.guard().number(), newestEpoch, found));
    }

    private List<AdjustmentBlock> adjustmentsOf(Owned owned, Billing billing) {
        RowTable own = rowsOf(owned, billing.biller);
        GuardTerms guard = billing.guard;
        if (guard == null) {
            return AdjustmentBlock.backfilled(owned.window, billing.biller.version, own.encode());
        }
        RowTable base = rowsOf(owned, new Part(owned.owner, guard.base(), null));
        Mismatch compared = new Mismatch(owned.window, routing.at(owned.window.startS()), guard, own, base);
        if (compared.alone().forbidden() == 0) {
            return AdjustmentBlock.backfilled(owned.window, billing.biller.version, own.encode());
        }
        mismatches.add(compared);
        Predicate<String> exempt = guard.expectDiff()::contains;
        List<AdjustmentBlock> both =
                new ArrayList<>(AdjustmentBlock.backfilled(owned.window, guard.base(), only(exempt.negate(), base)));
        both.addAll(AdjustmentBlock.backfilled(owned.window, billing.biller.version, only(exempt, own)));
        return both;
    }

    private RowTable rowsOf(Owned owned, Part part) {
        RowTable found = Objects.requireNonNull(rows.get(part)).get(owned.window);
        return found == null ? new RowTable() : found;
    }

    private static Bytes only(Predicate<String> meters, RowTable all) {
        return RowReader.rowsWhere(row -> meters.test(row.meter()), all.encode());
    }
}
