package dev.switchyard.core.control.leader;

import dev.switchyard.core.backfill.WaitingBackfills;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Whether a version that has no buckets left still answers for any window. */
final class RetirementCheck {
    private RetirementCheck() {}

    /** When its last window seals, counting those that have yet to open under an epoch still in force; 0 if it never had one. */
    static long endsAtS(Timeline timeline, String version, Settings settings) {
        Routing routing = timeline.routing();
        return routing.busyUntilS(
                Lane.owner(version), Math.max(timeline.timeS(), routing.newest().effectiveFromS()), settings);
    }

    /** Why a version that owns no window cannot retire either; null if it can. */
    static @Nullable String duty(
            Timeline timeline,
            String version,
            Map<String, Build> deployed,
            Settings settings,
            @Nullable LedgerSummary ledger) {
        Recomputes known = new Recomputes(timeline, settings);
        boolean recomputing = ledger == null
                ? known.lastOrder(version) != null
                : known.isUnderWay(version, ledger.epoch(), ledger.sealing());
        if (recomputing) {
            return version + "'s windows are being computed again; try again once that is done";
        }
        return known.activeGuards(ledger == null ? Map.of() : ledger.sealing().sealedS()).stream()
                .filter(terms ->
                        terms.base().equals(version) || terms.candidate().equals(version))
                .map(terms -> "the guard compares %s with %s until their windows have sealed; try again after %s"
                        .formatted(terms.candidate(), terms.base(), Words.time(known.endsAtS(terms))))
                .findFirst()
                .orElseGet(() -> ledger == null ? null : mending(timeline.routing(), version, deployed, ledger));
    }

    /**
     * Why it must stay for backfills that are confirmed, and not billed yet; null if it need not.
     *
     * @param waiting null if some log has not said
     */
    static @Nullable String backfills(
            Routing routing, String version, Settings settings, @Nullable List<WaitingBackfills> waiting) {
        if (waiting == null) {
            return WaitingBackfills.unknown(BucketSet.ALL, Long.MAX_VALUE).mayNeed(version, routing, settings)
                    ? "a log does not answer, and may have backfills for " + version + " to compute; try again"
                    : null;
        }
        return waiting.stream().anyMatch(some -> some.mayNeed(version, routing, settings))
                ? version
                        + " has backfills to compute; try again once they are adjustments. Status shows if one is stuck"
                : null;
    }

    /** Why a version must stay for the backfills of a recomputed window, which outlast its seal; null if it need not. */
    private static @Nullable String mending(
            Routing routing, String version, Map<String, Build> deployed, LedgerSummary ledger) {
        return ledger.toMend().stream()
                .filter(order -> order.menders(deployed, routing).stream()
                        .anyMatch(share -> share.version().equals(version) || version.equals(share.judge())))
                .map(order ->
                        "%s has yet to restate the backfills of the recomputed window %s; try again once that has sealed and they are done"
                                .formatted(version, order.target().span()))
                .findFirst()
                .orElse(null);
    }

    /** Why it cannot retire; null if it can. Only the ledger knows that a window is sealed. */
    static @Nullable String objection(
            Timeline timeline, String version, Settings settings, @Nullable LedgerSummary ledger) {
        long endsAtS = endsAtS(timeline, version, settings);
        if (endsAtS == 0) {
            return null;
        }
        if (timeline.timeS() < endsAtS) {
            return version + " owns windows that are not sealed; try again after " + Words.time(endsAtS);
        }
        // A ledger that has that tick has every epoch before it, so it knows all of the version's windows.
        if (ledger == null || ledger.timeS() < endsAtS) {
            return "the ledger cannot yet confirm that " + version + "'s windows are sealed; try again";
        }
        boolean drained = Guard.progress(ledger, Lane.owner(version))
                .map(LedgerSummary.LaneProgress::drained)
                .orElse(true); // The summary leaves out lanes that drained long ago.
        return drained
                ? null
                : version + " owns windows that have not sealed on time; status shows what is stuck or behind"
                        + " (none seals while a restore is awaited)";
    }
}
