package dev.switchyard.core.revision;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Objects;

/** Gives a {@link Flaw} to the windows that a recompute should have put right, and may not have. */
record UnreplacedRows(Revisions revisions, Routing routing, Settings settings) {
    void ended(ReplacementEnd end) {
        switch (end.replaced()) {
            case ALL -> {
                revisions.putRight(unsealed(end.order(), true), flaw -> flaw.cause() == Flaw.Cause.UNREPLACED);
                if (!end.order().repairsOnly()
                        && !Objects.requireNonNull(end.order().reach()).whole()) {
                    mark(unsealed(end.order(), false));
                }
            }
            case UNKNOWN -> mark(unsealed(end.order(), true));
            case NONE -> {}
        }
    }

    private void mark(Cells cells) {
        if (cells.any()) {
            revisions.putRight(cells, flaw -> flaw.cause() == Flaw.Cause.UNREPLACED);
            revisions.flaws.add(new Flaw(Flaw.Cause.UNREPLACED, cells, false, null));
        }
    }

    /** The version's cells that were held: those for which the order has new rows, or the others. */
    private Cells unsealed(LedgerOrder replace, boolean reached) {
        Cells cells = Cells.NONE;
        long nextS = replace.atS() + 1;
        for (int i = routing.epochs().size() - 1; i >= 0; i--) {
            Epoch epoch = routing.epochs().get(i);
            Tenants owned = Tenants.of(epoch.buckets(Lane.owner(replace.version())));
            long sealedS = epoch.owners().keySet().stream()
                    .mapToLong(owner -> replace.sealedS().getOrDefault(owner, 0L))
                    .min()
                    .orElseThrow();
            for (long sizeS : settings.windowsS()) {
                long firstS = Math.max(
                        epoch.effectiveFromS(),
                        Window.containing(sizeS, sealedS - Math.max(settings.latenessS(), settings.graceS()))
                                .startS());
                long reachedS = firstReachedS(replace, Window.containing(sizeS, nextS - 1));
                long fromS = reached ? Math.max(firstS, reachedS) : firstS;
                long untilS = reached ? nextS : Math.min(nextS, reachedS);
                if (fromS < untilS && owned.any()) {
                    cells = cells.union(Cells.within(
                            fromS, Window.containing(sizeS, untilS - 1).endS(), List.of(sizeS), owned));
                }
            }
            nextS = Math.min(nextS, epoch.effectiveFromS());
        }
        return cells;
    }

    /** The earliest start of a window with new rows, among those of that one's epoch. */
    private long firstReachedS(LedgerOrder replace, Window window) {
        GuardTerms guard = routing.guardOf(window);
        if (guard != null && replace.follows(guard)) {
            return Long.MIN_VALUE;
        }
        Long afterS = replace.replayAfterS();
        return afterS == null || replace.repairsOnly() ? Long.MAX_VALUE : afterS + 1;
    }
}
