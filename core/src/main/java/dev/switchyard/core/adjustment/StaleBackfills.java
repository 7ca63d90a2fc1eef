package dev.switchyard.core.adjustment;

import dev.switchyard.core.backfill.BackfillStep;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The windows that were recomputed, and whose backfills are still as the replaced build made them. An adjustment never
 * changes, so each is restated once it has sealed. Until then nothing calls its adjusted totals sealed.
 */
public record StaleBackfills(SortedStore store) {
    private static final int MARK = -5;
    private static final int MEND_FAILED = -10;

    /** Stands for an epoch of an earlier cluster. */
    private static final long INHERITED = -1;

    /** A version, and the meters that it computes. */
    public record Share(String version, Predicate<String> meters) {}

    /**
     * @param epoch that of the recompute
     * @param buckets those that have such backfills
     * @param build the version's at the recompute; null if the window got another version's rows
     * @param like a version with the code that the window was recomputed with
     */
    public record Stale(
            long epoch,
            Window window,
            BucketSet buckets,
            String version,
            @Nullable String build,
            @Nullable String like) {
        /**
         * Who is to compute them. No guard sees that, so in a guarded window the base computes all that must match it. No
         * other version stands in for a base that is retired.
         */
        public List<Share> menders(Map<String, Build> deployed, Routing routing) {
            String own = mender(deployed, routing);
            // A repair that left the version its build left it the meters that may differ, whatever was waived since.
            boolean keptOwn = build == null && deployed.containsKey(version);
            GuardTerms guard = keptOwn ? routing.at(window.startS()).guard() : routing.guardOf(window.startS());
            if (guard == null || !guard.candidate().equals(version)) {
                return List.of(new Share(own, meter -> true));
            }
            Predicate<String> exempt = guard.expectDiff()::contains;
            Share base = new Share(guard.base(), exempt.negate());
            return guard.expectDiff().isEmpty()
                    ? List.of(base)
                    : List.of(base, new Share(keptOwn ? version : own, exempt));
        }

        /** A version with the recompute's code if there still is one, and else the one that a new backfill would go to. */
        private String mender(Map<String, Build> deployed, Routing routing) {
            Build own = deployed.get(version);
            if (own != null && own.id().equals(build)) {
                return version;
            }
            if (like != null && (build == null || (deployed.containsKey(like) && wasGuardedBy(like, routing)))) {
                // Whatever patches that base has had, since nothing has checked the candidate's own build.
                return like;
            }
            String base = BackfillStep.baseOf(routing, deployed.keySet());
            if (like != null && deployed.containsKey(like) && (like.equals(base) || !wasPatchedSince(like, routing))) {
                return like;
            }
            return own != null ? version : base;
        }

        /** Even if that guard is waived by now. */
        private boolean wasGuardedBy(String base, Routing routing) {
            GuardTerms guard = routing.at(window.startS()).guard();
            return guard != null
                    && guard.candidate().equals(version)
                    && guard.base().equals(base);
        }

        /** Since the recompute began, which is when it took that version's code. */
        private boolean wasPatchedSince(String model, Routing routing) {
            boolean patched = false;
            for (Epoch each : routing.epochs()) {
                LedgerOrder order = each.order();
                if (order != null
                        && order.kind() == LedgerOrder.Kind.HOLD
                        && order.version().equals(version)
                        && each.number() <= epoch) {
                    patched = false;
                } else if (order != null
                        && order.kind() != LedgerOrder.Kind.DOUBT
                        && order.version().equals(model)
                        && !order.build().isEmpty()) {
                    patched = true;
                }
            }
            return patched;
        }

        /** Whether this cluster has its events. */
        public boolean canBeMended() {
            return epoch != INHERITED;
        }

        /** Says that a build has restated it. The epoch stands where a backfill counts restatements. */
        public AdjustmentSlice mended(Map<String, String> builds) {
            return mark(MARK, builds);
        }

        /** Says that the cluster has tried, so that an operator may abandon it. */
        public AdjustmentSlice mendFailed() {
            return mark(MEND_FAILED, Map.of());
        }

        private AdjustmentSlice mark(int kind, Map<String, String> builds) {
            return AdjustmentSlice.empty(
                    new AdjustmentSlice.Basis(kind, window.startS(), window.endS(), EventRange.ALL, epoch, builds));
        }

        private boolean isWithin(long fromS, long untilS) {
            return fromS <= window.startS() && window.endS() <= untilS;
        }
    }

    public List<Stale> all() {
        return list().all();
    }

    /** Takes every epoch. The recomputes of releases up to 0.3 have no reach, and their entries must do what they did. */
    public void note(Epoch epoch, AdjustmentView view, Routing routing, Settings settings) {
        LedgerOrder order = epoch.order();
        LedgerOrder.Reach reach = order == null || order.kind() != LedgerOrder.Kind.REPLACE ? null : order.reach();
        if (order == null || reach == null) {
            return;
        }
        touchedBy(order, view, routing, settings).forEach((window, buckets) -> {
            Predicate<Stale> same = old -> old.window.equals(window) && old.version.equals(order.version());
            GuardTerms guard = routing.guardOf(window.startS());
            boolean everyWindow = reach.onlyGuard() == 0;
            boolean reached = everyWindow || (guard != null && order.follows(guard));
            boolean spared = reach.sparesBackfills()
                    && !reach.whole()
                    && !order.replays(window.startS())
                    && (guard == null || !order.follows(guard));
            boolean outdated = everyWindow
                    ? !spared && !wasCompared(window, order, guard)
                    : order.outdatesGuardAt(window.startS());
            // One that is listed already must now follow this recompute.
            boolean stale = reached && (outdated || all().stream().anyMatch(same));
            if (stale && !Sealing.covers(order.sealedS(), window, routing, settings)) {
                // Its mend will lack the events of an earlier cluster, so it cannot stand for those.
                list().removeIf(same.and(old -> old.canBeMended() || !reach.sparesBackfills()));
                list().add(new Stale(
                        epoch.number(),
                        window,
                        BucketSet.of(buckets.stream()),
                        order.version(),
                        everyWindow ? order.build() : null,
                        order.like()));
            }
        });
    }

    /** Another build may make rows of those events. */
    void noteDropped(AdjustmentBlock empty) {
        store.put(
                AdjustmentKeys.dropped(empty.window(), empty.bucket()),
                empty.write(new Encoder()).bytes());
    }

    /** The version's own buckets that have backfills, whoever computed them, for each window that may be unsealed. */
    private Map<Window, BitSet> touchedBy(LedgerOrder order, AdjustmentView view, Routing routing, Settings settings) {
        long sealedS = order.sealedS().values().stream().min(Long::compare).orElse(0L);
        Map<Window, BitSet> touched = new TreeMap<>();
        Predicate<AdjustmentBlock> note = block -> {
            String owner = routing.at(block.window().startS()).owner(block.bucket());
            if (owner.equals(order.version())) {
                touched.computeIfAbsent(block.window(), added -> new BitSet()).set(block.bucket());
            }
            return true;
        };
        for (long sizeS : settings.windowsS()) {
            Window first = Window.containing(sizeS, sealedS - settings.latenessS() - settings.graceS());
            BucketSet.ALL.stream().forEach(bucket -> view.visit(first, 0, order.atS() + 1, bucket, note));
            if (first.startS() <= order.atS()) {
                store.scan(
                        AdjustmentKeys.dropped(first, 0),
                        AdjustmentKeys.dropped(new Window(sizeS, order.atS() + 1), 0),
                        stored -> note.test(AdjustmentBlock.read(new Decoder(stored))));
            }
        }
        return touched;
    }

    /** Under a guard that allows no difference, its backfills are the model's already. */
    private static boolean wasCompared(Window window, LedgerOrder order, @Nullable GuardTerms guard) {
        return guard != null
                && order.follows(guard)
                && !order.outdatesGuardAt(window.startS())
                && guard.expectDiff().isEmpty()
                && guard.tolerancePercent() == 0;
    }

    /** Returns whether it was a mark. */
    boolean take(AdjustmentSlice.Basis basis) {
        Predicate<Stale> named = each -> each.epoch == basis.restatements()
                && each.window.startS() == basis.from()
                && each.window.endS() == basis.through();
        if (basis.partition() == MARK) {
            list().removeIf(named);
        } else if (basis.partition() == MEND_FAILED) {
            List<Stale> listed = all();
            failed().removeIf(named.or(each -> !listed.contains(each)));
            listed.stream().filter(named).forEach(failed()::add);
        }
        return basis.partition() == MARK || basis.partition() == MEND_FAILED;
    }

    /** An operator has restated that span. */
    void forgetWithin(long fromS, long untilS) {
        list().removeIf(each -> each.isWithin(fromS, untilS));
    }

    /** Takes those off the list that cannot be mended here, or whose mend has failed, and returns them. */
    List<Stale> giveUpWithin(long fromS, long untilS) {
        List<Stale> tried = failed().all();
        List<Stale> hopeless = all().stream()
                .filter(each -> each.isWithin(fromS, untilS) && (!each.canBeMended() || tried.contains(each)))
                .toList();
        list().removeIf(hopeless::contains);
        return hopeless;
    }

    void inherit(Stale old) {
        list().add(new Stale(INHERITED, old.window, old.buckets, old.version, old.build, old.like));
    }

    private StoredList<Stale> failed() {
        return new StoredList<>(store, AdjustmentKeys.FAILED_MENDS, Stale.class);
    }

    private StoredList<Stale> list() {
        return new StoredList<>(store, AdjustmentKeys.STALE, Stale.class);
    }
}
