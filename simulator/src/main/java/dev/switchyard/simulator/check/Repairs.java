package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Expected.Series;
import dev.switchyard.simulator.check.Expected.Sum;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A candidate's rows in a window that an old guard has repaired. What was committed by then is as one build of the base
 * computes it, and later events are the candidate's own again. So are the meters that may differ, throughout.
 */
record Repairs(Settings settings, AcceptedEvents events, Decisions decisions) {
    /** The ticks after which replacements must have amended a window, and those after which they may have. */
    record Amendments(Set<Long> certainS, Set<Long> possibleS) {}

    /** The meters whose rows that one of {@link Builds#sinceRepair} leaves as they are. */
    List<String> keptBy(Recompute recompute, Window window) {
        return recompute.order.repairsOnly()
                ? Objects.requireNonNull(decisions.epochOf(window).guard()).expectDiff()
                : List.of();
    }

    /**
     * For one of {@link Builds#sinceRepair}. Null if they may be mixed in no fixed measure.
     *
     * @param job what the candidate computes the kept meters with. If that is null, they are left out.
     */
    @Nullable
    Map<Series, Sum> rowsAfter(Recompute recompute, Window window, long asOfS, @Nullable Map<String, String> job) {
        LedgerOrder order = recompute.order;
        Map<String, String> own = decisions.builds.since(order.version(), order.build());
        Map<String, String> replaced = order.repairsOnly()
                ? decisions.builds.since(
                        Objects.requireNonNull(order.like()), order.credited().build())
                : decisions.builds.reaches(recompute, window, decisions.epochOf(window), own) ? own : null;
        Map<Series, Sum> rows = recompute.cutShort ? null : rows(window, asOfS, order, replaced, own);
        List<String> kept = keptBy(recompute, window);
        if (rows != null && !kept.isEmpty()) {
            rows.keySet().removeIf(series -> kept.contains(series.meter()));
            Map<Series, Sum> owned = rows(window, asOfS, order, job, job);
            if (owned != null) {
                owned.keySet().removeIf(series -> !kept.contains(series.meter()));
                rows.putAll(owned);
            }
        }
        return rows;
    }

    /** Only for a candidate that bills as it always has. */
    Amendments amendments(WindowHeader header) {
        Window window = header.window();
        Amendments found = new Amendments(new HashSet<>(), new HashSet<>());
        Recompute previous = null;
        for (Recompute each : decisions.builds.sinceRepair(header, decisions.epochOf(window))) {
            long atS = each.order.atS();
            Map<String, String> own = decisions.builds.lifelong(each.order.version());
            Map<Series, Sum> before =
                    previous == null ? rows(window, atS, each.order, own, own) : rowsAfter(previous, window, atS, own);
            Map<Series, Sum> after = rowsAfter(each, window, atS, own);
            if (atS >= window.endS() + settings.graceS() && (before == null || !before.equals(after))) {
                (before == null || after == null ? found.possibleS : found.certainS).add(atS);
            }
            previous = each;
        }
        return found;
    }

    private @Nullable Map<Series, Sum> rows(
            Window window,
            long asOfS,
            LedgerOrder order,
            @Nullable Map<String, String> replaced,
            @Nullable Map<String, String> later) {
        Epoch epoch = decisions.epochOf(window);
        return new Expected(events, decisions)
                .rowsByEvent(
                        window,
                        asOfS,
                        Objects.requireNonNull(epoch.owners().get(order.version())),
                        accepted -> events.isCommittedBy(accepted, order.atS()) ? replaced : later);
    }
}
