package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.revision.ReplacementEnd;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces all that a version has committed to its unsealed windows through one tick, with a replay's rows or its guard's.
 * To readers and to the root, that is one more amendment at the next tick. Until it is in place the version's cursors seem
 * to stand at that tick, so that no window passes it.
 */
final class Replacements {
    private final Settings settings;
    private final Progress progress;
    private final RowSpace space;
    private final WindowBook book;
    private final GuardedWindows guarded;
    private final Map<String, Replacement> underWay = new TreeMap<>();
    /** By version, its last order to replace. An earlier build may still be running, and its later commits must not count. */
    private final Map<String, LedgerOrder> fences = new TreeMap<>();

    /** By version, its last patch's fence. A node that missed the patch may come back at any time. */
    private final Map<String, LedgerOrder> patches = new TreeMap<>();

    Replacements(Settings settings, Progress progress, RowSpace space, WindowBook book, GuardedWindows guarded) {
        this.settings = settings;
        this.progress = progress;
        this.space = space;
        this.book = book;
        this.guarded = guarded;
    }

    void obey(long epoch, LedgerOrder order) {
        String version = order.version();
        switch (order.kind()) {
            case HOLD -> hold(new Replacement(epoch, order, space));
            case REPLACE -> beginReplacing(order);
            case RELEASE -> release(version);
            case WAIVE -> guarded.waive(version);
            case REPLACED -> {}
            case FENCE -> fence(order);
            case DOUBT -> fence(LedgerOrder.fence(version, order.atS(), Build.idAfter(version, order.build())));
        }
    }

    /** What becomes of the replacement that this order cuts short, if it does. Ask before it is obeyed. */
    Optional<ReplacementEnd> cutShortBy(LedgerOrder order) {
        Replacement cut = underWay.get(order.version());
        if (!order.concernsRecompute() || cut == null || !cut.isOrdered() || (progress.isRoot() && cut.done)) {
            return Optional.empty();
        }
        // A shard replaces no rows before the next tick.
        boolean unknown = progress.isRoot() && order.atS() > cut.order.atS();
        return Optional.of(new ReplacementEnd(
                cut.order,
                unknown
                        ? ReplacementEnd.Replaced.UNKNOWN
                        : cut.done ? ReplacementEnd.Replaced.ALL : ReplacementEnd.Replaced.NONE));
    }

    /** A build can be in doubt before its own fence comes. */
    private void fence(LedgerOrder fence) {
        patches.merge(fence.version(), fence, (old, next) -> Build.isOlder(next.build(), old.build()) ? old : next);
    }

    private void hold(Replacement replacement) {
        String version = replacement.order.version();
        Replacement earlier = underWay.put(version, replacement);
        if (earlier != null) {
            abandon(earlier);
        }
        progress.hold(version);
        Long afterS = replacement.order.replayAfterS();
        if (afterS != null) {
            progress.addLane(replacement.replayLane(), afterS).keepBusyUntil(Long.MAX_VALUE);
        }
    }

    private void beginReplacing(LedgerOrder order) {
        Replacement replacement = underWay.get(order.version());
        if (replacement != null) {
            replacement.order = order;
            fences.put(order.version(), order);
            // Otherwise the root would carry an idle version's cursors past the tick without the shards' word.
            progress.cursors(Lane.owner(order.version())).keepBusyUntil(order.atS() + 1);
            cap(replacement);
        }
    }

    private void cap(Replacement replacement) {
        boolean waits = replacement.isOrdered() && !replacement.done && !progress.isRoot();
        progress.cursors(Lane.owner(replacement.order.version()))
                .capAt(waits ? replacement.order.atS() : Long.MAX_VALUE);
    }

    /**
     * A shard that has yet to hear of this may still carry out the last order to replace. So windows stay held until all
     * have passed that order's tick, each with its rows replaced or not.
     */
    private void release(String version) {
        Replacement replacement = underWay.get(version);
        LedgerOrder last = fences.get(version);
        if (replacement == null
                || last == null
                || last.reach() == null
                || settings.ledgerShards() == 1
                || progress.lowestS(Lane.owner(version)) > last.atS()) {
            end(version);
            return;
        }
        replacement.order = last;
        replacement.done = true;
        abandon(replacement);
    }

    private void end(String version) {
        Replacement ended = underWay.remove(version);
        if (ended != null) {
            abandon(ended);
        }
        progress.release(version);
    }

    private void abandon(Replacement replacement) {
        dropRows(replacement);
        if (replacement.isOrdered()) {
            progress.cursors(Lane.owner(replacement.order.version())).capAt(Long.MAX_VALUE);
        }
    }

    private void dropRows(Replacement replacement) {
        replacement.discard();
        progress.removeLanes(replacement.replayLane()::equals);
    }

    void tick(long tickS) {
        for (Replacement each : underWay.values()) {
            if (each.isOrdered() && each.shownAtS == 0 && tickS > each.order.atS()) {
                each.shownAtS = tickS;
            }
        }
    }

    /** Whether a commit comes from a build that was patched, for rows that must be the new build's. */
    boolean isOutdated(Commit commit) {
        String version = commit.lane().version();
        LedgerOrder patch = patches.get(version);
        if (patch != null && Build.isOlder(commit.build(), patch.build())) {
            return true;
        }
        Replacement replacement = underWay.get(version);
        if (commit.lane().role() == Lane.Role.REPLAY && replacement != null) {
            return Build.isOlder(commit.build(), replacement.order.build());
        }
        LedgerOrder fence = fences.get(version);
        return !commit.lane().shadow()
                && fence != null
                && commit.toS() > fence.atS()
                && Build.isOlder(commit.build(), fence.build());
    }

    /** By patched version, the oldest build whose adjustments are taken. */
    Map<String, String> leastBuilds() {
        return Stream.concat(fences.values().stream(), patches.values().stream())
                .collect(Collectors.toMap(
                        LedgerOrder::version,
                        LedgerOrder::build,
                        (one, other) -> Build.isOlder(one, other) ? other : one));
    }

    /** Takes an owner's rows. */
    void add(Window window, Commit commit, Share rows) {
        Replacement replacement = underWay.get(commit.lane().version());
        if (replacement != null
                && !replacement.done
                && replacement.isLater(commit)
                && commit.fromS() < settings.closesAtS(window)) {
            replacement.addLater(window, rows);
        }
    }

    void addReplayed(Window window, Commit commit, Share rows) {
        for (Replacement each : underWay.values()) {
            if (each.replayLane().equals(commit.lane())
                    && !each.done
                    && each.replays(window)
                    && !each.isLater(commit)) {
                each.addReplayed(window, rows);
            }
        }
    }

    /**
     * Whether a guard must outlast a window that it has cleared and that a hold keeps from sealing, lest the window take
     * replayed rows unchecked. The holds of releases up to 0.3 have no reach, and their entries must do what they did.
     */
    boolean keepsGuards() {
        return underWay.values().stream().anyMatch(each -> each.order.reach() != null);
    }

    /** For {@link GuardedWindows#settle}. */
    long replacedThroughS(String version) {
        Replacement replacement = underWay.get(version);
        if (replacement == null || replacement.done) {
            return -1;
        }
        return replacement.isOrdered() ? replacement.order.atS() : Long.MAX_VALUE;
    }

    /** Returns the orders to replace that have now been carried out for all rows. */
    List<LedgerOrder> settle() {
        List<LedgerOrder> carriedOut = new ArrayList<>();
        for (Replacement each : List.copyOf(underWay.values())) {
            if (each.shownAtS != 0 && !each.done && !progress.isRoot() && hasAllRows(each)) {
                replaceAll(each);
            }
            if (each.isOrdered() && progress.lowestS(Lane.owner(each.order.version())) > each.order.atS()) {
                end(each.order.version());
                // The root replaces no rows, so there only a release makes it done.
                if (!(progress.isRoot() && each.done)) {
                    carriedOut.add(each.order);
                }
            }
        }
        return carriedOut;
    }

    /** The tick through which the version's recompute has all its rows; empty if it has no recompute. */
    OptionalLong gatheredThroughS(String version) {
        return Stream.ofNullable(underWay.get(version))
                .flatMap(this::sources)
                .mapToLong(progress::lowestS)
                .min();
    }

    private boolean hasAllRows(Replacement replacement) {
        return sources(replacement).allMatch(lane -> progress.lowestHereS(lane) >= replacement.order.atS());
    }

    private Stream<Lane> sources(Replacement replacement) {
        LedgerOrder order = replacement.order;
        Stream<Lane> guards = guarded.guardsOf(order.version()).stream()
                .filter(order::follows)
                .map(GuardTerms::baseLane);
        return Stream.concat(Stream.of(Lane.owner(order.version()), replacement.replayLane()), guards)
                .filter(progress.lanes()::containsKey);
    }

    private void replaceAll(Replacement replacement) {
        LedgerOrder order = replacement.order;
        Set<Window> windows = new TreeSet<>(book.liveWindows());
        windows.addAll(guarded.windows());
        windows.addAll(replacement.replayedWindows());
        for (Window window : windows) {
            BucketSet buckets = progress.routing().at(window.startS()).buckets(Lane.owner(order.version()));
            if (!buckets.isEmpty()
                    && window.startS() <= order.atS()
                    && !Sealing.covers(order.sealedS(), window, progress.routing(), settings)) {
                replace(replacement, window, buckets);
            }
        }
        replacement.done = true;
        dropRows(replacement);
        cap(replacement);
    }

    private void replace(Replacement replacement, Window window, BucketSet buckets) {
        LedgerOrder order = replacement.order;
        GuardedWindow guard = guarded.of(window, order.version());
        if (guard != null) {
            guard.foldThrough(order.atS());
        }
        SpillTable rows;
        if (guard != null && order.follows(guard.terms)) {
            boolean outdated = order.outdatesGuardAt(window.startS()) && replacement.replays(window);
            rows = guard.repair(order, outdated ? replacement.takeReplayed(window) : null);
        } else if (replacement.replays(window) && !order.repairsOnly()) {
            rows = replacement.takeReplayed(window);
            if (guard != null && guarded.isCleared(guard) && !guard.allows(rows.rows())) {
                rows.discard(); // The root may seal it on the strength of the old rows, which were right.
                return;
            }
            if (guard != null) {
                guard.replaced(order.atS(), rows.rows());
            }
        } else {
            return;
        }
        SpillTable later = replacement.takeLater(window);
        if (later != null) {
            rows.takeAll(later);
        }
        book.replace(window, order.credited(), replacement.shownAtS, buckets, rows);
    }

    void write(Encoder out) {
        List<LedgerOrder> all = Stream.concat(fences.values().stream(), patches.values().stream())
                .toList();
        out.putList(all, out::putJson).putList(underWay.values(), each -> each.write(out));
    }

    void read(Decoder in) {
        in.getList(each -> each.getJson(LedgerOrder.class))
                .forEach(fence ->
                        (fence.kind() == LedgerOrder.Kind.FENCE ? patches : fences).put(fence.version(), fence));
        for (Replacement each : in.getList(stored -> Replacement.read(stored, space))) {
            underWay.put(each.order.version(), each);
            cap(each);
        }
    }
}
