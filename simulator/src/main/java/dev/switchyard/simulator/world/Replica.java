package dev.switchyard.simulator.world;

import dev.switchyard.core.Log;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One machine's copy of a {@link ModelLog}, and the state machine on it.
 *
 * @param <S> a snapshot
 */
public abstract class Replica<S> {
    public record Snapshot<S>(long index, S state) {}

    private record Waiter(long index, Runnable action) {}

    public final Machine machine;
    public final ModelLog<S> log;
    protected final World world;

    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable Snapshot<S> snapshot;
    private ModelLog<S>.@Nullable Reign reign;
    private long term;
    private long applied = -1;
    private boolean applying;

    protected Replica(Machine machine, ModelLog<S> log) {
        this.machine = machine;
        this.log = log;
        world = machine.world;
        log.join(this);
        machine.onStart(this::start);
    }

    /** Any replica that believes that it leads, as a client's stale hint might name. */
    public static <R extends Replica<?>> Optional<R> anyLeader(List<R> replicas, World world) {
        List<R> claimants = new ArrayList<>(replicas);
        claimants.removeIf(replica -> !replica.isLeading());
        return claimants.isEmpty() ? Optional.empty() : Optional.of(world.oneOf(claimants));
    }

    /** Starts over from a snapshot, or from nothing. With its own disk, it may keep what it had cached. */
    protected abstract void restore(@Nullable S state, boolean ownDisk);

    protected abstract void apply(long index, Bytes entry);

    protected abstract void lead(Log appender);

    protected abstract void follow();

    public final void confirmLeading(Runnable confirmed, Runnable inDoubt) {
        if (reign == null) {
            inDoubt.run();
        } else {
            reign.confirm(confirmed, inDoubt);
        }
    }

    /** Drops the log through that index. */
    protected final void trim(long index, S state) {
        snapshot = new Snapshot<>(index, state);
    }

    /** False in a log that begins with a snapshot, while this replica has none. */
    public final boolean isFounded() {
        return applied >= log.firstIndex() - 1;
    }

    /** Gives such a replica its first snapshot. */
    protected final void found(S state) {
        load(new Snapshot<>(log.firstIndex() - 1, state), false);
    }

    public final @Nullable Snapshot<S> snapshot() {
        return snapshot;
    }

    public final long trimmedIndex() {
        return snapshot == null ? -1 : snapshot.index;
    }

    public final long appliedIndex() {
        return applied;
    }

    public final boolean isLeading() {
        return reign != null && machine.isUp();
    }

    public final ReplicaStatus status() {
        List<String> nodes =
                log.replicas().stream().map(each -> each.machine.name).toList();
        boolean current = applied + 8 >= log.lastIndex();
        return new ReplicaStatus(log.group, isLeading(), null, term, applied, nodes, List.of(), current, false);
    }

    private void start(boolean emptyDisk) {
        reign = null;
        applying = false;
        waiters.clear();
        load(emptyDisk ? log.origin() : snapshot, !emptyDisk);
    }

    private void load(@Nullable Snapshot<S> from, boolean ownDisk) {
        snapshot = from;
        applied = trimmedIndex();
        restore(from == null ? null : from.state, ownDisk);
    }

    final void stepUp(ModelLog<S>.Reign next, long nextTerm) {
        if (reign != null) {
            follow();
        }
        reign = next;
        term = nextTerm;
        lead(next);
    }

    final void stepDown(Log ended) {
        if (ended.equals(reign)) {
            reign = null;
            follow();
        }
    }

    final void catchUp() {
        if (applying || applied == log.lastIndex() || !machine.isWell() || (!isFounded() && log.leader() == null)) {
            return;
        }
        applying = true;
        long known = log.lastIndex();
        machine.after(world.hopMs() + machine.applyDelayMs, () -> {
            installIfBehind();
            while (isFounded() && applied < known) {
                applied++;
                apply(applied, log.get(applied));
            }
            applying = false;
            wakeWaiters();
            catchUp();
        });
    }

    /** Runs the action once the entry at that index is applied, unless the machine crashes first. */
    final void whenApplied(long index, Runnable action) {
        waiters.add(new Waiter(index, action));
        wakeWaiters();
    }

    private void wakeWaiters() {
        List<Waiter> due =
                waiters.stream().filter(waiter -> waiter.index <= applied).toList();
        waiters.removeAll(due);
        due.forEach(waiter -> waiter.action.run());
    }

    private void installIfBehind() {
        Replica<S> leader = log.leader();
        if (reign == null && leader != null && leader.trimmedIndex() > applied) {
            load(leader.snapshot, false);
        }
    }
}
