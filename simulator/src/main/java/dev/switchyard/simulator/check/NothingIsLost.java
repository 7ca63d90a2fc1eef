package dev.switchyard.simulator.check;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.invoice.SealedWindows;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a restore promises besides. Senders go back to {@code archived_through} and no further, and then every event that any cluster
 * accepted counts. Owners and sealed replies from before that time stay, and the restore itself makes nothing incomplete.
 */
public final class NothingIsLost {
    /** With the log time of its last acceptance. */
    private final Map<Usage, Long> accepted = new TreeMap<>(Comparator.comparing(Usage::toString));

    /** A sender keeps these until they are answered, through any further loss. */
    private final Set<Usage> owed = new LinkedHashSet<>();

    /** Call it once the cluster has stopped. */
    public void lose(Referee lost) {
        lost.events.all().forEach(each -> accepted.put(each.event(), each.loggedAtS()));
    }

    public List<Usage> toResend(long archivedThroughS) {
        accepted.forEach((event, loggedAtS) -> {
            if (loggedAtS >= archivedThroughS) {
                owed.add(event);
            }
        });
        return List.copyOf(owed);
    }

    /** A restore ends only then. A log that is still in the past could take a resend for too early. */
    public static boolean logsHaveReached(long timeS, Referee heir) {
        return heir.events.slowestS() >= timeS;
    }

    /** A cluster that was restored from a backup has none of its identities, and may refuse a late event with an early time. */
    public void resent(Usage event, Verdict verdict, boolean afterBackup) {
        owed.remove(event);
        if (verdict == Verdict.TOO_LATE && afterBackup) {
            accepted.remove(event);
        } else {
            Violation.unless(
                    Set.of(Verdict.ACCEPTED, Verdict.ADJUSTED, Verdict.DUPLICATE)
                            .contains(verdict),
                    "the resend of %s was %s",
                    event,
                    verdict);
        }
    }

    /** Call it as the restored cluster starts, with the cluster whose cut it has. */
    public static void restored(Referee lost, Referee heir, String lostId, long archivedThroughS) {
        LedgerReads before = lost.ledger().reads();
        LedgerReads after = heir.ledger().reads();
        for (Window window : lost.events.windows()) {
            if (window.startS() < archivedThroughS) {
                Violation.unless(
                        before.owners(window).equals(after.owners(window)),
                        "%s has other owners after the restore",
                        window);
            }
            WindowRows was = before.window(window, "");
            WindowRows is = after.window(window, "");
            Violation.unless(
                    was.origin() == is.origin()
                            && (!after.isSealed(window) || was.expired() || Objects.equals(was.header(), is.header())),
                    "%s was %s, and is %s after the restore",
                    window,
                    was,
                    is);
        }
        History history = after.history().orElseThrow();
        Map<String, Instant> lostAfter = history.lostAfter(lost.books.settings);
        Violation.unless(
                Instant.ofEpochSecond(archivedThroughS).equals(lostAfter.get(lostId)),
                "a source is told %s",
                lostAfter);
        SealedWindows byCluster = new SealedWindows(history.byCluster(), lost.books.settings);
        lost.events
                .windows()
                .forEach(window -> Violation.unless(
                        (byCluster.restoredBy(window) != null) == after.isSealed(window),
                        "a sink is told wrongly whether its copy of %s stays",
                        window));
    }

    public boolean areAllAnswered() {
        return owed.isEmpty();
    }

    /** Call it once every resend is answered. */
    public void recovered(Referee last) {
        accepted.keySet()
                .forEach(event -> Violation.unless(
                        !last.events.of(event.identity()).isEmpty(),
                        "%s was accepted, and is lost with its cluster",
                        event));
    }
}
