package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says which versions' windows are guarded or being recomputed, and why any of them cannot seal. */
record HoldReport(Recomputes known, LedgerSummary ledger, List<Status.Stuck> stuck) {
    List<Status.Guard> guards() {
        return known.activeGuards(ledger.sealing().sealedS()).stream()
                .map(terms -> new Status.Guard(
                        terms.candidate(), terms.base(), terms.expectedAsGiven(), Words.time(known.endsAtS(terms))))
                .toList();
    }

    List<Status.SealingWait> waits() {
        List<Status.SealingWait> waits = new ArrayList<>();
        known.lastOrders().forEach((version, epoch) -> {
            if (known.isUnderWay(version, ledger.epoch(), ledger.sealing())) {
                waits.add(new Status.SealingWait(version, recomputing(epoch)));
            }
        });
        for (GuardTerms terms : known.activeGuards(ledger.sealing().sealedS())) {
            String why = why(terms);
            if (why != null) {
                waits.add(new Status.SealingWait(terms.candidate(), why));
            }
        }
        return waits;
    }

    private String recomputing(Epoch epoch) {
        LedgerOrder order = Objects.requireNonNull(epoch.order());
        if (order.kind() == LedgerOrder.Kind.RELEASE) {
            return "its recompute is abandoned, and its windows seal once it has caught up in every log";
        }
        if (order.repairsOnly() && Objects.requireNonNull(order.reach()).modelBuild() == null) {
            return "its windows of the earlier ramp wait for the new build of " + order.like();
        }
        long lagS = lagS(order.replayLane(epoch.number()));
        return "its unsealed windows are being computed again with build "
                + order.credited().build()
                + (lagS > Guard.MAX_LAG_S
                        ? ", which has reached "
                                + Words.time(Math.max(
                                        ledger.timeS() - lagS,
                                        known.timeline().runs().get(0).firstS()))
                        : "");
    }

    private @Nullable String why(GuardTerms terms) {
        long lagS = lagS(terms.baseLane());
        boolean fails = stuck.stream()
                .anyMatch(event ->
                        event.role() == Lane.Role.GUARD && event.version().equals(terms.base()));
        String must = "its rows must match those of the base, " + terms.base();
        if (fails) {
            return "%s, which is stuck on an event; patch %s, or seal them unchecked with: switchyard waive %s"
                    .formatted(must, terms.base(), terms.candidate());
        }
        if (lagS - lagS(Lane.owner(terms.candidate())) > Guard.MAX_LAG_S) {
            return "%s, which is %ds behind; they seal once it has caught up".formatted(must, lagS);
        }
        return ledger.sealing().breaches().stream()
                .filter(breach -> breach.guard() == terms.number())
                .map(breach -> Guard.describe(breach.comparison(), terms.candidate(), terms.base()))
                .findFirst()
                .orElse(null);
    }

    private long lagS(Lane lane) {
        return ledger.timeS() - RepairDriver.lowestS(ledger, lane);
    }
}
