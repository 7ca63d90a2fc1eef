package dev.switchyard.simulator.node;

import dev.switchyard.core.Log;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Decision;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.leader.ControlLeader;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.Replica;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts {@link ControlState} and {@link ControlLeader}. */
public final class ControlReplica extends Replica<Bytes> {
    private static final long ASK_LEDGER_EVERY_MS = 1000;
    private static final long SLOW_DECISION_MS = 700;

    private final Cluster cluster;
    private ControlState state;
    private ClusterClock clock;
    private @Nullable ControlLeader leader;
    private @Nullable Log appending;

    ControlReplica(Node node, ModelLog<Bytes> log) {
        super(node.machine, log);
        cluster = node.cluster;
        clock = new ClusterClock(cluster.charter.settings());
        state = ControlState.founding(cluster.charter);
    }

    public ControlState state() {
        return state;
    }

    @Override
    protected void restore(@Nullable Bytes snapshot, boolean ownDisk) {
        leader = null;
        clock = new ClusterClock(cluster.charter.settings());
        state = snapshot == null
                ? ControlState.founding(cluster.charter)
                : ControlState.restore(cluster.charter.settings(), snapshot);
        if (state.timeline().timeS() > 0) {
            clock.sawTick(state.timeline().timeS(), world.nowMs());
        }
    }

    @Override
    protected void apply(long index, Bytes entry) {
        ControlEntry read = ControlEntry.read(new Decoder(entry));
        state.replay(read);
        if (leader != null) {
            leader.applied(read, world.nowMs());
            cluster.nodes.forEach(node -> node.updateFrom(machine, state));
        } else if (read instanceof ControlEntry.Tick tick && tick.timeS() > 0) {
            clock.sawTick(state.timeline().timeS(), world.nowMs());
        }
        if (world.chance(0.02)) {
            trim(index, state.snapshot());
        }
    }

    @Override
    protected void lead(Log appender) {
        appending = appender;
        ControlLeader term = new ControlLeader(
                cluster.charter, state, clock, withSlowDecisions(appender), change -> false, world.nowMs());
        leader = term;
        poll(term);
        machine.every(ASK_LEDGER_EVERY_MS, () -> term.equals(leader), () -> {
            if (term.watchesLedger()) {
                observeLedger(term, () -> {});
            }
        });
    }

    /** In some terms a few decisions are slow to reach the log. Ticks pass them, and a plan's step waits behind a pause or a rollback. */
    private Log withSlowDecisions(Log appender) {
        if (world.chance(0.3)) {
            return appender;
        }
        return (entry, onDoubt) -> {
            if (ControlEntry.read(new Decoder(entry)) instanceof Decision && world.chance(0.3)) {
                machine.after(SLOW_DECISION_MS, () -> appender.append(entry, onDoubt));
            } else {
                appender.append(entry, onDoubt);
            }
        };
    }

    @Override
    protected void follow() {
        leader = null;
    }

    public void store(ControlEntry.JarChunk chunk) {
        if (leader != null && appending != null) {
            appending.append(chunk.encode(), () -> {});
        }
    }

    void split() {
        Settings settings = cluster.charter.settings();
        boolean possible = state.roster().births() == null
                && 2 * state.timeline().routing().logs(settings) <= settings.partitions();
        if (leader != null && isLeading() && possible && state.timeline().timeS() > 0) {
            leader.propose(new Change.Split(state.roster().revision(), Map.of()));
        }
    }

    private void poll(ControlLeader term) {
        if (term.equals(leader)) {
            machine.after(term.poll(world.nowMs()) - world.nowMs(), () -> poll(term));
        }
    }

    void hear(Heartbeat beat, Node from) {
        if (leader != null) {
            leader.hear(beat, world.nowMs());
            ClockNews news = leader.clockNews(world.nowMs());
            machine.send(from.machine, () -> from.hear(news));
        }
    }

    void hearOfInboxes(Node from, InboxNews news) {
        if (leader != null) {
            leader.hearOfInboxes(from.machine.name, news);
        }
    }

    public void execute(Request request, Consumer<Outcome> reply) {
        ControlLeader term = leader;
        if (term == null) {
            return;
        }
        Runnable execute = () -> {
            if (term.equals(leader)) {
                term.execute(request, reply, world.nowMs());
            }
        };
        if (term.dependsOnBackfills(request)) {
            var unused = Calls.ledger(cluster, machine)
                    .waitingBackfills()
                    .exceptionally(unanswered -> List.of())
                    .thenAccept(byLog -> machine.after(0, () -> {
                        term.observeBackfills(byLog);
                        observeLedger(term, execute);
                    }));
        } else if (ControlLeader.dependsOnLedger(request.command()) || request.command() instanceof Command.RampSet) {
            observeLedger(term, execute);
        } else {
            execute.run();
        }
    }

    private void observeLedger(ControlLeader term, Runnable then) {
        record Seen(LedgerSummary summary, long[] traffic) {}
        cluster.askLedger(
                machine,
                GroupId.LEDGER,
                LedgerReplica.Question.of(reads -> new Seen(reads.summary(), reads.traffic())),
                seen -> {
                    term.observe(seen.summary, world.nowMs());
                    term.observeTraffic(seen.traffic, world.nowMs());
                    then.run();
                },
                then);
    }
}
