package dev.switchyard.server.control;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.ledger.LedgerClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One {@code declare-current} on its node. An input log or an inbox that gives entries up goes on only once the ledger has marked their windows. */
final class Declaration {
    private final Command.DeclareCurrent command;
    private final LocalReplicas local;
    private boolean unproven;
    private final List<GroupId> opened = new ArrayList<>();
    private final Map<GroupId, Replica> intact = new TreeMap<>();
    private final Map<GroupId, Replica> lacking = new TreeMap<>();

    Declaration(Command.DeclareCurrent command, LocalReplicas local) {
        this.local = local;
        this.command = command;
        local.replicas().forEach((group, replica) -> {
            if ((command.group() == null || group.equals(command.group()))
                    && (replica.status().lost()
                            || !replica.status().waitingFor().isEmpty())) {
                ((group.isPartition() || group.isInbox()) && local.lacksEntries(group) ? lacking : intact)
                        .put(group, replica);
                unproven |= !group.equals(GroupId.CONTROL) && local.mayLackEntries(group);
            }
        });
    }

    /** An empty node learns the time and the cluster's version only once control has a leader. */
    CompletableFuture<Outcome> run(
            LedgerClient ledger, Settings settings, LongSupplier timeS, Supplier<OptionalInt> version) {
        unproven &= !version.get().equals(OptionalInt.of(ClusterVersion.FIRST));
        try {
            if (unproven) {
                local.raiseDoubt();
            }
        } catch (IOException e) {
            return CompletableFuture.completedFuture(
                    Outcome.refused("nothing was changed, since " + command.node() + " cannot write: " + e));
        }
        open(intact); // The ledger may be among them.
        if (lacking.isEmpty() || version.get().equals(OptionalInt.of(ClusterVersion.FIRST))) {
            open(lacking);
            return CompletableFuture.completedFuture(
                    done(
                            lacking.isEmpty()
                                    ? ""
                                    : ". Unsealed windows may lack accepted events, and cannot be marked so before `upgrade finalize`"));
        }
        return ledger.summary()
                .thenApply(now -> Flaw.ofLostEntries(
                        Sealing.throughS(now.sealing().sealedS(), now.sealing().holds()),
                        Math.max(timeS.getAsLong(), now.timeS()),
                        settings))
                .thenCompose(flaw -> version.get().orElse(0) >= ClusterVersion.SECOND
                        ? ledger.giveUp(flaw).thenApply(recorded -> flaw)
                        : CompletableFuture.failedFuture(new IllegalStateException("some node may not know that step")))
                .handle((flaw, failure) -> {
                    if (failure != null) {
                        return done(
                                ". %s still wait: they lack entries, and the ledger must first mark their windows. Run this again once it and control have leaders"
                                        .formatted(lacking.keySet()));
                    }
                    open(lacking);
                    return done(". " + flaw.describe());
                });
    }

    private void open(Map<GroupId, Replica> replicas) {
        replicas.values().forEach(Replica::declareCurrent);
        opened.addAll(replicas.keySet());
    }

    private Outcome done(String more) {
        String words = opened.isEmpty() && lacking.isEmpty()
                ? "no such replica on " + command.node() + " waits at the gate"
                : command.node() + "'s disk is taken as current for " + opened
                        + ". Wipe a machine that was taken for gone before it starts again"
                        + (unproven ? ". Invoices so far wait for `switchyard confirm-restore --corrections`" : "");
        return opened.isEmpty() && !lacking.isEmpty()
                ? Outcome.refused("nothing was changed" + more)
                : Outcome.done(words + more, Map.of("groups", opened));
    }
}
