package dev.switchyard.simulator.world;

import dev.switchyard.core.Log;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A replicated log, with no more guarantees than Raft gives: one order of committed entries, which every replica applies
 * at its own pace. A leader may be deposed long before it learns so.
 *
 * @param <S> a snapshot
 */
public final class ModelLog<S> {
    private static final long ELECTION_TIMEOUT_MS = 450;

    private record Proposal(Bytes entry, Runnable onDoubt) {}

    /** One replica's stretch as leader, from its own point of view. */
    final class Reign implements Log {
        private final Replica<S> leader;
        private final int life;
        private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
        private boolean replicating;

        Reign(Replica<S> leader) {
            this.leader = leader;
            life = leader.machine.life();
        }

        @Override
        public void append(Bytes entry, Runnable onDoubt) {
            boolean rejected = world.chance(world.weather.rejections());
            if (rejected || world.chance(world.weather.falseDoubts())) {
                leader.machine.after(world.hopMs(), onDoubt);
                if (world.chance(0.5)) {
                    world.after(world.between(1, world.chance(0.5) ? 300 : 3000), () -> straggle(entry));
                }
            }
            if (!rejected) {
                uncommitted.add(new Proposal(entry, onDoubt));
                replicate();
            }
        }

        /** As a round of heartbeats would: only a leader that is still the true one after the call hears from a majority. */
        void confirm(Runnable confirmed, Runnable inDoubt) {
            long committed = lastIndex();
            leader.machine.after(world.hopMs(), () -> {
                boolean followed = equals(reign) && isAble();
                leader.machine.after(
                        world.hopMs(), followed ? () -> leader.whenApplied(committed, confirmed) : inDoubt);
            });
        }

        private void replicate() {
            if (replicating || uncommitted.isEmpty()) {
                return;
            }
            replicating = true;
            int sent = uncommitted.size();
            world.after(world.hopMs(), () -> {
                replicating = false;
                if (equals(reign) && isAble()) {
                    IntStream.range(0, sent).forEach(each -> commit(uncommitted.remove().entry));
                    replicate();
                }
            });
        }

        private boolean isAble() {
            return life == leader.machine.life()
                    && leader.machine.isWell()
                    && wellReplicas().size() >= 2;
        }

        /** The next leader may hold some of its entries, and commits those. */
        private void depose() {
            uncommitted.stream().limit(world.between(0, uncommitted.size())).forEach(kept -> commit(kept.entry));
            long unawareMs = world.between(0, world.weather.equals(Weather.CALM) ? 300 : 6000);
            if (life == leader.machine.life()) {
                leader.machine.after(unawareMs, () -> {
                    List.copyOf(uncommitted).forEach(lost -> lost.onDoubt.run());
                    leader.stepDown(this);
                });
            }
        }
    }

    public final GroupId group;
    private final World world;
    private final Consumer<Bytes> observer;
    private final List<Replica<S>> replicas = new ArrayList<>();
    private final List<Bytes> committed = new ArrayList<>();
    private final long firstIndex;
    private Replica.@Nullable Snapshot<S> origin;
    private @Nullable Reign reign;
    private long term;

    /** The observer sees each entry at the moment that it is committed. */
    public ModelLog(GroupId group, World world, long firstIndex, Consumer<Bytes> observer) {
        this.firstIndex = firstIndex;
        this.group = group;
        this.world = world;
        this.observer = observer;
        world.after(world.between(1, 100), this::watch);
    }

    /** Gives a new log what a restore has loaded: the state before its first index, and entries that the observer does not see. */
    public void beginWith(@Nullable S state, List<Bytes> entries) {
        origin = state == null ? null : new Replica.Snapshot<>(firstIndex - 1, state);
        committed.addAll(entries);
    }

    /** What a replica with an empty disk starts from. */
    Replica.@Nullable Snapshot<S> origin() {
        return origin;
    }

    void join(Replica<S> replica) {
        replicas.add(replica);
    }

    public List<Replica<S>> replicas() {
        return replicas;
    }

    public long lastIndex() {
        return firstIndex + committed.size() - 1;
    }

    public Bytes get(long index) {
        return committed.get((int) (index - firstIndex));
    }

    public long firstIndex() {
        return firstIndex;
    }

    long term() {
        return term;
    }

    /** The true leader, which nodes cannot know for sure. */
    public @Nullable Replica<S> leader() {
        return reign == null ? null : reign.leader;
    }

    /** Holds an election, if there is a quorum. */
    public void elect() {
        List<Replica<S>> well = wellReplicas();
        if (well.size() < 2) {
            return;
        }
        if (reign != null) {
            reign.depose();
        }
        Replica<S> winner = world.oneOf(well);
        Reign next = new Reign(winner);
        reign = next;
        long won = ++term;
        world.note(winner.machine.name + " leads " + group);
        winner.machine.after(0, () -> winner.stepUp(next, won));
    }

    private void watch() {
        if (reign == null || !reign.isAble()) {
            elect();
        } else {
            reign.replicate();
        }
        replicas.forEach(Replica::catchUp);
        world.after(ELECTION_TIMEOUT_MS, this::watch);
    }

    /** An entry in doubt may still turn up after later ones, even in another leader's term. */
    private void straggle(Bytes entry) {
        if (reign != null && reign.isAble()) {
            commit(entry);
        }
    }

    private void commit(Bytes entry) {
        committed.add(entry);
        observer.accept(entry);
        replicas.forEach(Replica::catchUp);
    }

    private List<Replica<S>> wellReplicas() {
        List<Replica<S>> well = new ArrayList<>(replicas);
        well.removeIf(replica -> !replica.machine.isWell() || !replica.isFounded());
        return well;
    }
}
