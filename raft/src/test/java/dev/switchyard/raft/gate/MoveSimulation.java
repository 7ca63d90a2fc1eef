package dev.switchyard.raft.gate;

import static dev.switchyard.raft.gate.Invariants.require;

import dev.switchyard.raft.gate.Invariants.Name;
import dev.switchyard.raft.message.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A group of {@link MovingVoter}s that keeps moving while links and machines fail, decided by a seed. A replica loses its
 * disk only once all others have caught up. In the end the leader is lost, wherever its move stands.
 */
final class MoveSimulation {
    private static final int LONGEST_DELAY = 40;
    private static final int PATIENCE_STEPS = 20_000;

    /** Ways to break the rules on purpose, each of which the simulation must catch. */
    enum Mistake {
        NONE,
        VOTES_FOR_NO_STRANGER_DURING_A_CHANGE,
        LETS_ANY_MEMBER_GET_AHEAD
    }

    private record Event(long at, long order, Runnable action) {}

    final Mistake mistake;
    final boolean votesOut;
    final Invariants checker = new Invariants();
    private final SplittableRandom random;
    /** Those that have left run on. */
    private final Map<ReplicaId, MovingVoter> running = new LinkedHashMap<>();

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final int standEvery;
    private final int moveEvery;
    /** The members of the last committed entry, as control would know them. */
    private List<ReplicaId> placed = GateSimulation.MEMBERS;

    private long now;
    private long sent;
    private boolean stormy = true;
    private ReplicaId cutOff;

    /** With a negative seed, members that are cut off are also voted out. */
    MoveSimulation(long seed, Mistake mistake) {
        votesOut = seed < 0;
        this.mistake = mistake;
        random = new SplittableRandom(seed);
        standEvery = 4 << random.nextInt(8);
        moveEvery = votesOut ? 4 << random.nextInt(5) : 4;
        placed.forEach(id -> start(id, new MovingVoter.Disk(placed)).gate.openForNewcomer());
    }

    void run() {
        int faultEvery = 4 << random.nextInt(8);
        cutOff = pick(placed);
        int steps = 50 + random.nextInt(600);
        for (int i = 0; i < steps || (i < 2 * steps && !isChanging()); i++) {
            if (random.nextInt(faultEvery) == 0) {
                strike(running.get(pick(placed)));
            }
            step();
        }
        // Its last entries get as far as they can.
        for (int i = random.nextInt(12); i > 0; i--) {
            step();
        }
        running.values().stream().filter(MovingVoter::isLeader).findAny().ifPresent(this::lose);
        stormy = false;
        cutOff = null;
        int wanted = checker.committedCount() + 10;
        for (int left = PATIENCE_STEPS; left > 0 && checker.committedCount() < wanted; left--) {
            step();
        }
        require(Name.THREE_LIVE_REPLICAS_RECOVER, checker.committedCount() >= wanted);
    }

    private boolean isChanging() {
        return running.values().stream()
                .anyMatch(
                        voter -> voter.isLeader() && !voter.members().previous().isEmpty());
    }

    private void strike(MovingVoter voter) {
        switch (random.nextInt(4)) {
            case 0 -> start(voter.id, voter.disk);
            case 1 -> {
                if (haveAllCaughtUp()) {
                    wipe(voter);
                }
            }
            default -> cutOff = random.nextInt(4) == 0 ? null : voter.id;
        }
    }

    private void lose(MovingVoter leader) {
        if (!haveAllCaughtUp()) {
            start(leader.id, leader.disk);
        } else if (random.nextBoolean() || votesOut) {
            // One of a pair may be needed again, if only with an empty disk.
            wipe(leader);
        } else {
            running.remove(leader.id);
        }
    }

    private boolean haveAllCaughtUp() {
        return running.values().stream().allMatch(voter -> voter.gate.isCaughtUp());
    }

    private void wipe(MovingVoter voter) {
        start(voter.id, new MovingVoter.Disk(placed));
    }

    private MovingVoter start(ReplicaId id, MovingVoter.Disk disk) {
        MovingVoter voter = new MovingVoter(this, id, disk);
        voter.hints.addAll(placed);
        running.put(id, voter);
        return voter;
    }

    ReplicaId invite(int since, List<ReplicaId> members) {
        ReplicaId id = new ReplicaId("n" + since, since);
        if (!running.containsKey(id)) {
            MovingVoter newcomer = start(id, new MovingVoter.Disk(List.of()));
            newcomer.hints.addAll(members);
            newcomer.gate.openForNewcomer();
        }
        return id;
    }

    void committed(long term, List<Long> log, Membership members) {
        if (log.size() > checker.committedCount() && members.previous().isEmpty()) {
            placed = members.current();
        }
        checker.committed(term, log);
    }

    private void step() {
        now++;
        while (!events.isEmpty() && events.element().at <= now) {
            events.remove().action.run();
        }
        boolean led = running.values().stream().anyMatch(MovingVoter::isLeader);
        for (MovingVoter voter : new ArrayList<>(running.values())) {
            voter.askPeers();
            voter.replicate(1 + random.nextInt(8));
            if (random.nextInt(4) == 0) {
                voter.propose();
            }
            if (stormy && random.nextInt(moveEvery) == 0) {
                voter.move();
            }
            if (led ? stormy && random.nextInt(standEvery * 4) == 0 : random.nextInt(stormy ? 12 : 30) == 0) {
                voter.stand();
            }
        }
    }

    /** A request may outlive its sender. Its reply reaches only the process that asked. */
    <T> void call(MovingVoter from, ReplicaId to, Function<MovingVoter, T> request, Consumer<T> onReply) {
        MovingVoter callee = running.get(to);
        send(from.id, to, () -> {
            if (callee != null && runs(callee) && !callee.shuns(from.id)) {
                T reply = request.apply(callee);
                send(to, from.id, () -> {
                    if (runs(from) && !from.shuns(to)) {
                        onReply.accept(reply);
                    }
                });
            }
        });
    }

    void afterARound(MovingVoter asker, Runnable end) {
        events.add(new Event(now + 6, sent++, () -> {
            if (runs(asker)) {
                end.run();
            }
        }));
    }

    private boolean runs(MovingVoter voter) {
        return running.get(voter.id) == voter;
    }

    private void send(ReplicaId from, ReplicaId to, Runnable arrival) {
        boolean lost = stormy && (from.equals(cutOff) || to.equals(cutOff) || random.nextInt(12) == 0);
        int delay = stormy && random.nextInt(6) == 0 ? random.nextInt(LONGEST_DELAY) : random.nextInt(3);
        if (!lost) {
            events.add(new Event(now + delay, sent++, arrival));
        }
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
