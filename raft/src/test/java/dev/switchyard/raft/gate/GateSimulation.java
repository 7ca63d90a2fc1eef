package dev.switchyard.raft.gate;

import static dev.switchyard.raft.gate.Invariants.require;

import dev.switchyard.raft.gate.Invariants.Name;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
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
    final int ticksToBeMissed;

    private final SplittableRandom random;
    private final List<Seat> seats = MEMBERS.stream().map(Seat::new).toList();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final boolean clocksJump;
    private final int standEvery;
    private final boolean ghosts;
    private final boolean votesOut;
    private final int storeEvery;
    private boolean missesTheSilent;
    private boolean disksFill;
    private long now;
    private long sent;
    private boolean stormy;
    private ReplicaId cutOff;

    /** The one member that can still reach it, if any. */
    private ReplicaId spared;

    /**
     * With a negative seed, machines are also replaced while they run.
     *
     * @param votesOut whether it is for {@link #movingCuts}
     */
    GateSimulation(long seed, Flaw flaw, boolean votesOut) {
        this.flaw = flaw;
        random = new SplittableRandom(seed);
        lots = new SplittableRandom(~seed);
        clocksJump = random.nextBoolean();
        standEvery = 2 << random.nextInt(6);
        this.votesOut = votesOut;
        ghosts = seed < 0;
        ticksToBeMissed = votesOut ? 6 << random.nextInt(3) : 12;
        storeEvery = votesOut ? 1 << random.nextInt(3) : 1;
    }

    /** For {@link #movingCuts}. */
    GateSimulation withDisksThatFill() {
        disksFill = true;
        return this;
    }

    boolean missesTheSilent() {
        return missesTheSilent;
    }

    boolean callsTheRoll() {
        return missesTheSilent || isAnyoneShunned();
    }

    private boolean isAnyoneShunned() {
        return seats.stream().anyMatch(seat -> seat.machine.disk.exclusion.binds());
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
        return calmDown();
    }

    /**
     * One member after another is cut off, and faults strike just as the cut moves. That is often just after a replica has taken a
     * step in voting another out or in. Evenly spread faults hardly ever line up in that way.
     */
    GateSimulation movingCuts() {
        seats.forEach(this::start);
        stormy = true;
        missesTheSilent = true;
        int mostFaults = 1 + random.nextInt(4);
        while (now < 2 * STORMY_STEPS) {
            cutOff = random.nextInt(5) == 0 ? null : pick(MEMBERS);
            spared = random.nextInt(6) == 0 ? pick(MEMBERS) : null;
            for (int faults = random.nextInt(mostFaults + 1); faults > 0; faults--) {
                strike(pick(seats));
            }
            seats.forEach(this::start);
            if (disksFill) {
                seats.forEach(seat -> seat.process.setWaitsForRoom(random.nextInt(5) == 0, random.nextInt(3)));
            }
            int changesLeft = random.nextBoolean() ? 1 + random.nextInt(6) : Integer.MAX_VALUE;
            for (int steps = 10 << random.nextInt(6); steps > 0 && changesLeft > 0; steps--) {
                List<Exclusion> before = exclusions();
                step();
                if (!exclusions().equals(before)) {
                    changesLeft--;
                    Seat saved = pick(seats);
                    saved.backups.add(saved.machine.disk.copy());
                }
            }
        }
        return calmDown();
    }

    private List<Exclusion> exclusions() {
        return seats.stream().map(seat -> seat.machine.disk.exclusion).toList();
    }

    /** Losing an entry takes several more faults, so this shows a mistake much sooner. */
    void noteCounted(Voter by, ReplicaId peer) {
        for (Seat third : seats) {
            Exclusion exclusion = third.machine.disk.exclusion;
            boolean vouches = !third.lostData && exclusion.vouches() && by.id.equals(exclusion.partner());
            require(
                    Name.NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE,
                    !(vouches && peer.equals(exclusion.out()) && seatOf(by.id).process == by));
        }
    }

    private GateSimulation calmDown() {
        stormy = false;
        missesTheSilent = false;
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
        makeSuspect(second, old);
        start(second);
        for (int i = 0; i < 10 * LONGEST_DELAY; i++) {
            step();
            require(Name.A_SUSPECT_DISK_WAITS_FOR_THE_DEAD, !second.process.gate.isOpen());
        }
        recover();
    }

    /** One machine stays dead until it is voted out. Then the others have faults, in turn or together. */
    void faultsBesideAMachineThatIsOut() {
        Seat dead = pick(seats);
        List<Seat> pair = seats.stream().filter(seat -> seat != dead).toList();
        kill(dead);
        missesTheSilent = true;
        for (int faults = 1 + random.nextInt(3); faults > 0; faults--) {
            require(
                    Name.A_DEAD_MEMBER_IS_VOTED_OUT,
                    runUntil(() -> pair.stream().allMatch(GateSimulation::hasAgreed)));
            Seat second = pick(pair);
            second.backups.add(second.machine.disk.copy());
            kill(second);
            makeSuspect(second, pick(second.backups).copy());
            Seat third = pick(pair);
            if (random.nextBoolean()) {
                reboot(third);
            } else {
                kill(third);
            }
            pair.forEach(this::start);
            require(Name.ANY_DISK_GOES_ON_WITHOUT_ONE_THAT_IS_OUT, commitsMore());
        }
        missesTheSilent = false;
        recover();
    }

    /** One machine is dead until it is voted out, and returns once the disk of a second is full. */
    void fullDiskBesideAMachineThatIsOut() {
        Seat dead = pick(seats);
        List<Seat> pair = seats.stream().filter(seat -> seat != dead).toList();
        kill(dead);
        missesTheSilent = true;
        require(Name.A_DEAD_MEMBER_IS_VOTED_OUT, runUntil(() -> pair.stream().allMatch(GateSimulation::hasAgreed)));
        missesTheSilent = false;
        Seat full = pick(pair);
        Seat roomy = pair.get(1 - pair.indexOf(full));
        // A suspect disk may have acknowledged an entry that only the full one has, and then rightly waits for it.
        boolean roomyHasAll = Collections.indexOfSubList(roomy.process.log, full.machine.disk.log) == 0;
        full.process.setWaitsForRoom(true, random.nextInt(3));
        if (random.nextBoolean() && roomyHasAll) {
            dead.lostData = true;
            makeSuspect(dead, pick(dead.backups).copy());
        }
        start(dead);
        require(Name.A_MEMBER_THAT_RETURNS_STANDS_IN_FOR_A_FULL_DISK, commitsMore());
        recover();
    }

    private static boolean hasAgreed(Seat seat) {
        return seat.machine.disk.exclusion.stage() == Exclusion.Stage.AGREED && seat.process.gate.isCaughtUp();
    }

    private void makeSuspect(Seat seat, Voter.Disk old) {
        seat.machine = switch (random.nextInt(4)) {
            case 0 -> new Machine(seat.machine.disk, new BootRecord(null));
            case 1 -> new Machine(old, seat.machine.memory);
            case 2 -> new Machine(new Voter.Disk(), seat.machine.memory);
            default -> new Machine();
        };
    }

    private void reboot(Seat seat) {
        kill(seat);
        seat.machine = new Machine(seat.machine.disk, new BootRecord(null));
    }

    private void recover() {
        seats.forEach(this::start);
        seats.forEach(seat -> seat.process.setWaitsForRoom(false, 0));
        require(Name.THREE_LIVE_REPLICAS_RECOVER, commitsMore());
        require(
                Name.THREE_LIVE_REPLICAS_RECOVER,
                runUntil(() -> seats.stream().allMatch(seat -> seat.process.gate.isCaughtUp())));
        require(Name.A_MEMBER_THAT_RETURNS_IS_TAKEN_BACK, runUntil(() -> !isAnyoneShunned()));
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
        if (voter.waitsForRoom) {
            return;
        }
        voter.tick();
        if (votesOut) {
            runBriskly(voter);
            return;
        }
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

    /** So that there are elections, commits and catching up between two moves of the cut. */
    private void runBriskly(Voter voter) {
        if (random.nextInt(storeEvery) == 0) {
            voter.storeExclusion();
        }
        voter.sync();
        voter.sendFromTheStart(pick(voter.others()), random.nextInt(8) == 0 ? random.nextInt(20) : 0);
        if (random.nextInt(16) == 0) {
            voter.propose();
        }
        if (voter.ticksUnled > 4 && random.nextInt(6) == 0) {
            voter.stand();
        }
    }

    private void strike(Seat seat) {
        switch (random.nextInt(ghosts ? 11 : 7)) {
            case 0 -> cutOff = random.nextBoolean() ? seat.id : null;
            case 1 -> seat.backups.add(seat.machine.disk.copy());
            case 2 -> kill(seat);
            case 3 -> reboot(seat);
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
                // The log is whole, but the last change of term and vote is gone, and the exclusion is an old one.
                left.disk.exclusion = disk.exclusion;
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

    /** One round, which ends once all those have answered or it is too late. */
    <T> void ask(Voter from, List<ReplicaId> peers, Function<Voter, T> question, Consumer<List<T>> onRound) {
        List<T> answers = new ArrayList<>();
        boolean[] over = {false};
        Runnable end = () -> {
            if (!over[0] && runs(from)) {
                over[0] = true;
                onRound.accept(answers.stream().filter(Objects::nonNull).toList());
            }
        };
        for (ReplicaId to : peers) {
            this.<T>call(from, to, (peer, reply) -> reply.accept(question.apply(peer)), answer -> {
                answers.add(answer);
                if (answers.size() == peers.size()) {
                    end.run();
                }
            });
        }
        events.add(new Event(now + LONGEST_DELAY, sent++, end));
    }

    private void send(ReplicaId from, ReplicaId to, Runnable arrival) {
        boolean cut = (from.equals(cutOff) && !to.equals(spared)) || (to.equals(cutOff) && !from.equals(spared));
        boolean lost = stormy && (cut || random.nextInt(12) == 0);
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
