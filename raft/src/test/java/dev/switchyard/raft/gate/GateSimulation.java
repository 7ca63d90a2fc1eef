package dev.switchyard.raft.gate;

import static dev.switchyard.raft.gate.Invariants.require;

import dev.switchyard.raft.gate.Invariants.Name;
import dev.switchyard.raft.message.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Three {@link Voter}s on machines that fail, decided by a seed. The one limit on faults is the documented one: a replica
 * loses data only once the last that lost any has caught up. A machine that is replaced may run on, and each peer may have the
 * address of either.
 */
final class GateSimulation {
    static final List<ReplicaId> MEMBERS = ReplicaId.founders(List.of("a", "b", "c"));

    private static final int STORMY_STEPS = 1_200;
    private static final int PATIENCE_STEPS = 5_000;
    private static final int LONGEST_DELAY = 25;

    /** A disk, and the memory that lasts until the next boot. */
    private record Machine(Voter.Disk disk, BootRecord memory) {
        Machine() {
            this(new Voter.Disk(), new BootRecord(null));
        }
    }

    private static final class Seat {
        final ReplicaId id;
        final List<Voter.Disk> backups = new ArrayList<>(List.of(new Voter.Disk()));
        final List<Machine> formerMachines = new ArrayList<>();
        Machine machine = new Machine();
        Voter process;
        boolean lostData;

        /** A process that has been replaced and still runs, its machine, and the peers whose calls go there. */
        Voter ghost;

        Machine haunted;
        final Set<ReplicaId> misled = new HashSet<>();

        Seat(ReplicaId id) {
            this.id = id;
        }
    }

    private record Event(long at, long order, Runnable action) {}

    final Flaw flaw;
    final SplittableRandom lots;
    final Invariants checker = new Invariants();

    private final SplittableRandom random;
    private final List<Seat> seats = MEMBERS.stream().map(Seat::new).toList();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final boolean clocksJump;
    private final int standEvery;
    private final boolean ghosts;
    private long now;
    private long sent;
    private boolean stormy;
    private ReplicaId cutOff;

    /** With a negative seed, machines are also replaced while they run. */
    GateSimulation(long seed, Flaw flaw) {
        this.flaw = flaw;
        random = new SplittableRandom(seed);
        lots = new SplittableRandom(~seed);
        clocksJump = random.nextBoolean();
        standEvery = 2 << random.nextInt(6);
        ghosts = seed < 0;
    }

    LongSupplier newClock() {
        long error = clocksJump ? random.nextInt(10_000) : 0;
        return () -> 10 * (now + error);
    }

    /** Random faults. Then everything is restarted and must recover. */
    GateSimulation storm() {
        seats.forEach(this::start);
        stormy = true;
        int faultEvery = 4 << random.nextInt(5);
        int startEvery = 1 << random.nextInt(5);
        for (int i = 0; i < STORMY_STEPS; i++) {
            if (random.nextInt(faultEvery) == 0) {
                strike(pick(seats));
            }
            if (random.nextInt(startEvery) == 0) {
                start(pick(seats));
            }
            step();
        }
        stormy = false;
        cutOff = null;
        seats.forEach(this::endGhost);
        recover();
        return this;
    }

    /** One machine dies, and a second has a fault. Whether the group may go on depends on the fault. */
    void faultBesideADeadMachine() {
        Seat dead = pick(seats);
        Seat second = seats.get((seats.indexOf(dead) + 1 + random.nextInt(2)) % 3);
        Voter.Disk old = second.machine.disk.copy();
        runUntil(() -> second.machine.disk.log.size() > old.log.size());
        kill(dead);
        // With a wrong clock, a late question can make a restart wait for nothing.
        for (int restarts = clocksJump ? 0 : random.nextInt(4); restarts > 0; restarts--) {
            Seat restarted = pick(seats.stream().filter(seat -> seat != dead).toList());
            kill(restarted);
            start(restarted);
            require(Name.A_RESTART_WITHIN_ONE_BOOT_GOES_ON, commitsMore());
        }
        kill(second);
        second.machine = switch (random.nextInt(4)) {
            case 0 -> new Machine(second.machine.disk, new BootRecord(null));
            case 1 -> new Machine(old, second.machine.memory);
            case 2 -> new Machine(new Voter.Disk(), second.machine.memory);
            default -> new Machine();
        };
        start(second);
        for (int i = 0; i < 10 * LONGEST_DELAY; i++) {
            step();
            require(Name.A_SUSPECT_DISK_WAITS_FOR_THE_DEAD, !second.process.gate.isOpen());
        }
        recover();
    }

    private void recover() {
        seats.forEach(this::start);
        require(Name.THREE_LIVE_REPLICAS_RECOVER, commitsMore());
        require(
                Name.THREE_LIVE_REPLICAS_RECOVER,
                runUntil(() -> seats.stream().allMatch(seat -> seat.process.gate.isCaughtUp())));
        for (int i = 0; i < 6 * LONGEST_DELAY; i++) {
            step();
        }
    }

    /** By more than an earlier process's answers, still on their way, could account for. */
    private boolean commitsMore() {
        int wanted = seats.stream().mapToInt(this::logSize).max().orElseThrow() + 1;
        return runUntil(() -> checker.committedCount() >= wanted);
    }

    private int logSize(Seat seat) {
        return seat.process == null ? 0 : seat.process.log.size();
    }

    private boolean runUntil(BooleanSupplier done) {
        for (int i = 0; i < PATIENCE_STEPS && !done.getAsBoolean(); i++) {
            step();
        }
        return done.getAsBoolean();
    }

    private void step() {
        now++;
        while (!events.isEmpty() && events.element().at <= now) {
            events.remove().action.run();
        }
        Seat seat = pick(seats);
        if (seat.process != null) {
            seat.lostData &= !seat.process.gate.isCaughtUp();
            run(seat.process);
        }
        if (seat.ghost != null) {
            run(seat.ghost);
        }
    }

    private void run(Voter voter) {
        voter.tick();
        if (random.nextInt(stormy ? 3 : 1) == 0) {
            voter.sync();
        }
        voter.replicate(pick(MEMBERS), random.nextInt(4) / 3, 1 + random.nextInt(6));
        if (random.nextInt(8) == 0) {
            voter.propose();
        }
        boolean led = seats.stream().anyMatch(other -> other.process != null && other.process.isLeader());
        if (random.nextInt(stormy ? standEvery : 4) == 0 && (stormy || !led)) {
            voter.stand();
        }
    }

    private void strike(Seat seat) {
        switch (random.nextInt(ghosts ? 11 : 7)) {
            case 0 -> cutOff = random.nextBoolean() ? seat.id : null;
            case 1 -> seat.backups.add(seat.machine.disk.copy());
            case 2 -> kill(seat);
            case 3 -> {
                kill(seat);
                seat.machine = new Machine(seat.machine.disk, new BootRecord(null));
            }
            case 7 -> replaceAlive(seat);
            case 8, 9, 10 -> {
                ReplicaId peer = pick(MEMBERS);
                if (!seat.misled.remove(peer)) {
                    seat.misled.add(peer);
                }
            }
            default -> {
                if (mayLoseData(seat)) {
                    kill(seat);
                    loseData(seat);
                }
            }
        }
    }

    private boolean mayLoseData(Seat seat) {
        return seats.stream().noneMatch(other -> other != seat && other.lostData);
    }

    private void replaceAlive(Seat seat) {
        if (mayLoseData(seat) && seat.process != null && seat.process.gate.isOpen()) {
            endGhost(seat);
            seat.ghost = seat.process;
            seat.haunted = seat.machine;
            seat.process = null;
            seat.machine = new Machine();
            seat.lostData = true;
            seat.misled.clear();
        }
    }

    private void endGhost(Seat seat) {
        if (seat.ghost != null) {
            seat.ghost = null;
            seat.formerMachines.add(seat.haunted);
        }
    }

    /** A ghost that asks to be taken back is an old disk that returns, so it is subject to the limit. */
    void sendBehindTheGate(Voter voter) {
        events.add(new Event(now + random.nextInt(LONGEST_DELAY), sent++, () -> {
            Seat seat = seatOf(voter.id);
            if (seat.ghost == voter && mayLoseData(seat)) {
                Machine back = seat.haunted;
                kill(seat);
                seat.formerMachines.add(seat.machine);
                seat.machine = back;
                seat.process = voter;
                seat.ghost = null;
                seat.lostData = true;
            }
            if (seat.process == voter) {
                kill(seat);
                seat.machine.memory.clear();
                start(seat);
            }
        }));
    }

    boolean reaches(ReplicaId from, Voter to) {
        return calledBy(from, to.id) == to;
    }

    private Voter calledBy(ReplicaId from, ReplicaId to) {
        Seat seat = seatOf(to);
        return seat.ghost != null && seat.misled.contains(from) ? seat.ghost : seat.process;
    }

    private boolean runs(Voter voter) {
        return seatOf(voter.id).process == voter || seatOf(voter.id).ghost == voter;
    }

    private void loseData(Seat seat) {
        seat.lostData = true;
        Machine left = seat.machine;
        Voter.Disk disk = pick(seat.backups).copy();
        switch (random.nextInt(4)) {
            case 0 -> seat.machine = new Machine(disk, left.memory);
            case 1 -> {
                // The log is whole, but the last change of term and vote is gone.
                left.disk.term = Math.max(0, left.disk.term - 1);
                left.disk.vote = null;
            }
            default -> {
                // Another machine takes the name, or an earlier one comes back with its disk and its memory.
                List<Machine> former = seat.formerMachines;
                seat.machine = former.isEmpty() || random.nextInt(3) == 0
                        ? new Machine(disk, new BootRecord(null))
                        : former.remove(random.nextInt(former.size()));
                former.add(left);
            }
        }
    }

    private void kill(Seat seat) {
        if (seat.process != null) {
            seat.process.die(random.nextInt(3));
            seat.process = null;
        }
    }

    private void start(Seat seat) {
        if (seat.process == null) {
            seat.process = new Voter(this, seat.id, seat.machine.disk, seat.machine.memory);
        }
    }

    /** A request may outlive its sender. Its reply reaches only the process that asked. */
    <T> void call(Voter from, ReplicaId to, BiConsumer<Voter, Consumer<T>> request, Consumer<T> onReply) {
        Voter callee = calledBy(from.id, to);
        send(from.id, to, () -> {
            if (callee != null && runs(callee)) {
                request.accept(
                        callee,
                        reply -> send(to, from.id, () -> {
                            if (runs(from)) {
                                onReply.accept(reply);
                            }
                        }));
            }
        });
    }

    /** One round, which ends once both others have answered or it is too late. */
    <T> void askAll(Voter from, Function<Voter, T> question, Consumer<List<T>> onRound) {
        List<T> answers = new ArrayList<>();
        boolean[] over = {false};
        Runnable end = () -> {
            if (!over[0] && runs(from)) {
                over[0] = true;
                onRound.accept(List.copyOf(answers));
            }
        };
        for (ReplicaId to : from.others()) {
            this.<T>call(from, to, (peer, reply) -> reply.accept(question.apply(peer)), answer -> {
                answers.add(answer);
                if (answers.size() == 2) {
                    end.run();
                }
            });
        }
        events.add(new Event(now + LONGEST_DELAY, sent++, end));
    }

    private void send(ReplicaId from, ReplicaId to, Runnable arrival) {
        boolean lost = stormy && (from.equals(cutOff) || to.equals(cutOff) || random.nextInt(12) == 0);
        int delay = stormy && random.nextInt(6) == 0 ? random.nextInt(LONGEST_DELAY) : random.nextInt(3);
        if (!lost) {
            events.add(new Event(now + delay, sent++, arrival));
        }
    }

    private Seat seatOf(ReplicaId id) {
        return seats.get(MEMBERS.indexOf(id));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
