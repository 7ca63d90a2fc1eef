package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Promises 1, 2 and 5: a final reply counts exactly the events logged before its {@code as_of}, as their owners compute them. */
final class FinalIsExact {
    private final Settings settings;
    private final AcceptedEvents events;
    private final Decisions decisions;
    private final Expected expected;
    private final Repairs repairs;

    FinalIsExact(Settings settings, AcceptedEvents events, Decisions decisions) {
        this.settings = settings;
        this.events = events;
        this.decisions = decisions;
        expected = new Expected(events, decisions);
        repairs = new Repairs(settings, events, decisions);
    }

    void read(WindowHeader header, List<Total> totals, @Nullable String tenant) {
        Window window = header.window();
        long asOfS = header.asOfS();
        Violation.unless(asOfS >= window.endS() + settings.graceS(), "final before it closed: %s", header);
        Violation.unless(asOfS <= events.slowestS(), "final while a partition is at %d: %s", events.slowestS(), header);
        long sealsAtS = window.endS() + Math.max(settings.latenessS(), settings.graceS());
        Violation.unless(header.sealed() ? asOfS == sealsAtS : asOfS <= sealsAtS, "seals at %d: %s", sealsAtS, header);

        Epoch epoch = decisions.epochOf(window);
        Violation.unless(
                header.sealed()
                        || asOfS < sealsAtS
                        || decisions.mayHold(epoch.owners().keySet()),
                "nothing keeps it from sealing: %s",
                header);
        Map<String, Map<Expected.Series, Expected.Sum>> known = new HashMap<>();
        epoch.owners().keySet().forEach(owner -> known.compute(owner, (same, none) -> rowsOf(owner, header, epoch)));
        Map<Expected.Series, Expected.Sum> right = new HashMap<>();
        known.values().forEach(rows -> right.putAll(Expected.shown(rows)));
        right.keySet().removeIf(series -> tenant != null && !series.tenant().equals(tenant));
        for (Total total : totals) {
            Expected.Sum sum = right.remove(Expected.Series.of(total.row()));
            Violation.unless(
                    Expected.Sum.of(total.row()).equals(sum)
                            || !known.containsKey(total.owner())
                            || isMixed(total, header, epoch),
                    "%s should be %s in %s",
                    total,
                    sum,
                    header);
        }
        Violation.unless(right.isEmpty(), "%s are missing from %s", right, header);
    }

    /** Whether a repair has left the row to a candidate whose own builds' rows may be mixed in no fixed measure. */
    private boolean isMixed(Total total, WindowHeader header, Epoch epoch) {
        Recompute repair = lastRepair(total.owner(), header, epoch);
        return repair != null
                && repairs.keptBy(repair, header.window())
                        .contains(Expected.Series.of(total.row()).meter())
                && decisions.builds.of(total.owner(), header, epoch) == null;
    }

    private @Nullable Recompute lastRepair(String owner, WindowHeader header, Epoch epoch) {
        List<Recompute> repaired = decisions.builds.sinceRepair(header, epoch);
        return !repaired.isEmpty() && repaired.get(0).order.version().equals(owner)
                ? repaired.get(repaired.size() - 1)
                : null;
    }

    /** Null if they may be mixed in no fixed measure. */
    private @Nullable Map<Expected.Series, Expected.Sum> rowsOf(String owner, WindowHeader header, Epoch epoch) {
        Recompute repair = lastRepair(owner, header, epoch);
        Map<String, String> job = decisions.builds.of(owner, header, epoch);
        if (repair != null) {
            return repairs.rowsAfter(repair, header.window(), header.asOfS(), job);
        }
        return job == null
                ? null
                : expected.rowsByEvent(header.window(), header.asOfS(), epoch.buckets(Lane.owner(owner)), any -> job);
    }
}
