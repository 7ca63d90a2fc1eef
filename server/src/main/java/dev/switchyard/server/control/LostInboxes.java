package dev.switchyard.server.control;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.ledger.LedgerClient;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lets time go on without an inbox's word, but only once the ledger has marked the windows that may then lack events. */
final class LostInboxes {
    /** Inboxes that control has forgotten go on storing until they hear of it. */
    private static final long HEARD_WITHIN_S = 30;

    private final ControlState state;
    private final Settings settings;
    private final Replica replica;
    private final LedgerClient ledger;
    private final Executor leader;
    private final Consumer<Change> propose;
    private CompletableFuture<?> marking = CompletableFuture.completedFuture(null);

    /** @param leader runs a task while control's state stands still, unless this term has ended */
    LostInboxes(
            ControlState state,
            Settings settings,
            Replica replica,
            LedgerClient ledger,
            Executor leader,
            Consumer<Change> propose) {
        this.state = state;
        this.settings = settings;
        this.replica = replica;
        this.ledger = ledger;
        this.leader = leader;
        this.propose = propose;
    }

    /** {@code give-up-inbox}, on any node. It may break off anywhere, and be run again. */
    static CompletableFuture<Outcome> giveUp(
            GroupId inbox,
            LedgerClient ledger,
            Settings settings,
            Function<Command, CompletableFuture<Outcome>> control) {
        return control.apply(new Command.GiveUpInbox(inbox, false)).thenCompose(stopped -> {
            if (!stopped.succeeded() || !stopped.reply().has("stored_from_s")) {
                return CompletableFuture.completedFuture(stopped);
            }
            long fromS = stopped.reply().path("stored_from_s").asLong();
            Flaw flaw = Flaw.ofLostInbox(
                    fromS, stopped.reply().path("stored_through_s").asLong(), settings);
            Instant from = Instant.ofEpochSecond(fromS);
            Outcome done = Outcome.done(
                    "%s is given up. It may have had events that got a stored ack from %s on. So %s"
                            .formatted(inbox, from, flaw.describe()),
                    Map.of("inbox", inbox, "resend_from", from));
            return ledger.giveUp(flaw)
                    .thenCompose(marked -> control.apply(new Command.GiveUpInbox(inbox, true)))
                    .thenApply(ended -> ended.succeeded() ? done : ended)
                    .exceptionally(
                            failure -> Outcome.refused(
                                    inbox
                                            + " still holds the windows, since the ledger must first mark them. Run this again once it has a leader"));
        });
    }

    /**
     * On control's leader, for each poll. A node that knows more than it, as after {@code declare-current} with an old disk, would
     * ignore its floors, and may have inboxes that it waits for no longer.
     */
    void compare(View.Position node) {
        if (marking.isDone() && isBehind(node)) {
            marking = replica.confirmLeading()
                    .thenComposeAsync(
                            confirmed -> isBehind(node) ? markAndForget(node) : CompletableFuture.completedFuture(null),
                            leader);
        }
    }

    private boolean isBehind(View.Position node) {
        return state.isBehindOnInboxes(node.hold(), node.inboxes());
    }

    private CompletableFuture<Void> markAndForget(View.Position node) {
        // Log time may still be that of the old disk.
        long nowS = Math.max(Instant.now().getEpochSecond(), Math.max(node.timeS(), state.timeS()));
        return ledger.giveUp(Flaw.ofDeclaredDisk(nowS + HEARD_WITHIN_S, settings))
                .thenRunAsync(() -> propose.accept(new Change.ForgetInboxes(node.hold(), node.inboxes())), leader);
    }
}
