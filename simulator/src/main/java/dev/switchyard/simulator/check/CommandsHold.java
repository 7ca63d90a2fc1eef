package dev.switchyard.simulator.check;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Window;
import java.time.Instant;

/** Promise 5: a command may be refused or delayed, but one that is acknowledged has happened, and stays so. */
final class CommandsHold {
    private final Decisions decisions;
    private final AcceptedEvents events;
    private final LedgerState ledger;
    private long seenRevision;
    private String lastOrder = "none";

    CommandsHold(Decisions decisions, AcceptedEvents events, LedgerState ledger) {
        this.decisions = decisions;
        this.events = events;
        this.ledger = ledger;
    }

    /** Call it after each entry of control's that is not a tick. */
    void decided() {
        for (TrailEntry entry : decisions.state().trail(Long.MAX_VALUE, Integer.MAX_VALUE)) {
            if (entry.revision() > seenRevision) {
                seenRevision = entry.revision();
                follow(entry);
            }
        }
    }

    private void follow(TrailEntry entry) {
        switch (entry.action()) {
            case "ramp_start", "resume", "pause", "rollback", "ramp_stop", "ramp_set", "ramp_complete" ->
                lastOrder = entry.action();
            case "ramp_step" ->
                Violation.unless(
                        lastOrder.equals("ramp_start") || lastOrder.equals("resume"), "%s after %s", entry, lastOrder);
            case "retire" -> events.windows().forEach(window -> retired(entry.detail(), window));
            case ControlState.VOID -> throw new Violation("control could not carry out an entry: " + entry);
            default -> {}
        }
    }

    private void retired(String version, Window window) {
        Violation.unless(
                !decisions.epochOf(window).owners().containsKey(version)
                        || ledger.reads().isSealed(window),
                "%s retired before %s was sealed",
                version,
                window);
    }

    void answered(Command command, Outcome outcome) {
        if (!outcome.succeeded() || !outcome.reply().has("epoch")) {
            return;
        }
        Epoch epoch = decisions
                .epoch(outcome.reply().path("epoch").asLong())
                .orElseThrow(() -> new Violation(command + " was answered with an uncommitted epoch: " + outcome));
        long fromS =
                Instant.parse(outcome.reply().path("effective_from").asText()).getEpochSecond();
        boolean undone = epoch.owners().size() == 1 && epoch.shadows().isEmpty();
        Violation.unless(
                fromS == epoch.effectiveFromS() && (undone || !(command instanceof Command.Rollback)),
                "%s was answered with %s, but made %s",
                command,
                outcome,
                epoch);
    }
}
