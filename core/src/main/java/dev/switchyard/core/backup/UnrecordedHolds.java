package dev.switchyard.core.backup;

import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * A backup of a release up to 0.3 does not say how far a recomputed version's partners had come when its hold began. A window
 * that they share is known to have sealed only if the file has one of theirs that was due no sooner.
 */
public final class UnrecordedHolds {
    private UnrecordedHolds() {}

    public static boolean areMissingFrom(Start start) {
        return start.history().newest().holds().isEmpty()
                && !addTo(start, List.of()).equals(start);
    }

    /** @param stored every window in the file */
    public static Start addTo(Start start, List<Window> stored) {
        if (start.logsAhead() != null) {
            return start; // The release that began to ask the logs also records the holds.
        }
        Era era = start.history().newest();
        Map<String, Map<String, Long>> holds = new TreeMap<>();
        Recomputes recomputes = new Recomputes(new Timeline(List.of(), era.routing()), start.settings());
        for (Epoch epoch : recomputes.lastOrders().values()) {
            LedgerOrder last = Objects.requireNonNull(epoch.order());
            long ownS = era.committedS().getOrDefault(last.version(), 0L);
            if (last.kind() == LedgerOrder.Kind.HOLD
                    || (last.kind() == LedgerOrder.Kind.REPLACE && ownS <= last.atS())) {
                Map<String, Long> heldS = provenS(last.version(), era, stored, start.settings());
                heldS.put(last.version(), ownS);
                holds.put(last.version(), heldS);
            }
        }
        return new Start(
                start.clusterId(),
                start.settings(),
                start.retention(),
                start.history().withNewest(era.holding(holds)),
                start.adjustedThrough(),
                null,
                start.unfinished());
    }

    /** By owner, when the last stored window that it shares with the version was due to seal. */
    private static Map<String, Long> provenS(String version, Era era, List<Window> stored, Settings settings) {
        Map<String, Long> provenS = new TreeMap<>();
        for (Window window : stored) {
            Set<String> owners = era.routing().at(window.startS()).owners().keySet();
            if (owners.contains(version)) {
                owners.forEach(owner -> provenS.merge(owner, settings.sealsAtS(window), Math::max));
            }
        }
        return provenS;
    }
}
