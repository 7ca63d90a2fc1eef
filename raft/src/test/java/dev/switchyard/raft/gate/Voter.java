package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run of a simulated replica's process: textbook Raft around the production {@link Gate} and {@link Promises}, which it
 * calls where the host does. A {@link Flaw} leaves out one such call.
 */
final class Voter {
    /** What is durable. An entry is its term. */
    static final class Disk {
        long term;
        ReplicaId vote;
        List<Long> log = new ArrayList<>();
        Map<String, Long> incarnations = Map.of();
        Exclusion exclusion = Exclusion.NONE;

        Disk copy() {
            Disk copy = new Disk();
            copy.term = term;
            copy.vote = vote;
            copy.log = new ArrayList<>(log);
            copy.incarnations = incarnations;
            copy.exclusion = exclusion;
            return copy;
        }
    }

    private record Vote(long term, boolean granted) {}

    private record Appended(long term, boolean matched) {}

    final ReplicaId id;
    final Gate gate;

    /** The disk's entries, and then those that wait for a sync. */
    final List<Long> log;

    int ticksUnled;

    /** Its log is then closed. */
    boolean waitsForRoom;

    private int runs;

    private final GateSimulation world;
    private final Disk disk;
    private final Promises promises;
    private final List<Runnable> afterSync = new ArrayList<>();
    private final Map<ReplicaId, Integer> matched = new HashMap<>();
    private final Set<ReplicaId> called = new HashSet<>();
    private boolean leader;
    private boolean asking;

    Voter(GateSimulation world, ReplicaId id, Disk disk, BootRecord memory) {
        this.world = world;
        this.id = id;
        this.disk = disk;
        log = new ArrayList<>(disk.log);
        gate = new Gate(id, GateSimulation.MEMBERS);
        promises = new Promises(id, memory, world.newClock(), world.lots, new Attendance(world.ticksToBeMissed));
        if (has(Flaw.TRUSTS_ANY_EXCLUSION_ON_DISK)) {
            promises.voteOut().noteStored(disk.exclusion);
        } else {
            promises.noteExclusion(disk.exclusion);
        }
        promises.learn(disk.incarnations);
        promises.checkDisk(entry -> has(Flaw.TRUSTS_ANY_DISK) || holds(entry), last());
        if (has(Flaw.STARTS_OPEN)) {
            gate.openForNewcomer();
        } else if (has(Flaw.WAITS_FOR_NOBODY)) {
            gate.declareCurrent();
        } else if (has(Flaw.TRUSTS_ANY_MACHINE) && promises.incarnation() == null) {
            gate.openOnProof(disk.term);
        } else if (has(Flaw.KEEPS_NO_RECORD)) {
            promises.forget();
        }
    }

    private boolean has(Flaw flaw) {
        return world.flaw == flaw;
    }

    /** As {@code RatisReplica}: the run ends, and the next finds on the disk what had been synced, or more. */
    void setWaitsForRoom(boolean waits, int lucky) {
        if (waits && !waitsForRoom) {
            runs++;
            leader = false;
            afterSync.clear();
            die(lucky);
            log.subList(disk.log.size(), log.size()).clear();
            promises.noteClosed(GateSimulation.MEMBERS, -1);
            promises.noteStored(disk.term, last(), GateSimulation.MEMBERS);
        } else if (waitsForRoom && !waits) {
            promises.checkDisk(this::holds, last());
            promises.keepTerm(gate);
        }
        waitsForRoom = waits;
    }

    boolean isLeader() {
        return leader;
    }

    private Position at(int index) {
        return index < 0 ? Position.START : new Position(log.get(index), index);
    }

    private Position last() {
        return at(log.size() - 1);
    }

    private boolean holds(Position entry) {
        return entry.index() < log.size() && at((int) entry.index()).equals(entry);
    }

    /** As {@code ReplicaTicker}. */
    void tick() {
        promises.review(gate, report().term());
        callTheRoll();
        ticksUnled++;
        if (asking || (gate.isCaughtUp() && promises.knowsAll(GateSimulation.MEMBERS))) {
            return;
        }
        asking = true;
        Long incarnation = promises.incarnation();
        Map<String, Long> known = promises.peers().all();
        world.ask(this, others(), peer -> peer.answer(this, incarnation, known), reports -> {
            asking = false;
            // As in Peers.reports, a gate gets no withdrawal.
            promises.weigh(
                    reports.stream().filter(peer -> !peer.members().isEmpty()).toList(), report(), gate);
        });
    }

    /** As {@code RollCall}. */
    private void callTheRoll() {
        promises.voteOut().attendance().tick(gate.isOpen() && world.missesTheSilent());
        if (!gate.isOpen() || !world.callsTheRoll()) {
            return;
        }
        Long incarnation = promises.incarnation();
        Map<String, Long> known = promises.peers().all();
        for (ReplicaId to : others()) {
            if (called.add(to)) {
                world.ask(this, List.of(to), peer -> peer.answer(this, incarnation, known), reports -> {
                    called.remove(to);
                    promises.weighExclusion(reports, report(), gate);
                    if (has(Flaw.READMITS_WITHOUT_ITS_PARTNER)) {
                        promises.voteOut().abandon();
                    }
                });
            }
        }
    }

    void storeExclusion() {
        Exclusion due = promises.voteOut().due();
        if (due != null) {
            disk.exclusion = due;
            promises.noteExclusion(due);
        }
        if (has(Flaw.VOUCHES_WITHOUT_THE_LOG) && disk.exclusion.stage() == Exclusion.Stage.PLEDGED) {
            disk.exclusion = disk.exclusion.at(Exclusion.Stage.VOUCHING);
            promises.noteExclusion(disk.exclusion);
        }
    }

    /** This and the next three are as in {@code Fence}. */
    private Report answer(Voter asker, Long incarnation, Map<String, Long> known) {
        isOutdatedBy(known.getOrDefault(id.toString(), 0L));
        if (incarnation != null && world.reaches(id, asker)) {
            promises.notePeer(asker.id, incarnation);
            storeIncarnations();
        }
        if (waitsForRoom && promises.voteOut().shuns(asker.id) && disk.exclusion.stands()) {
            promises.voteOut().withdraw();
            if (has(Flaw.WITHDRAWS_ONLY_IN_MEMORY)) {
                promises.noteExclusion(disk.exclusion.at(Exclusion.Stage.WITHDRAWN));
            } else {
                storeExclusion();
            }
        }
        Report whole = waitsForRoom ? promises.reportWhileClosed(null) : report();
        return whole != null ? whole : promises.withdrawal();
    }

    private void storeIncarnations() {
        if (!has(Flaw.STORES_NO_INCARNATIONS)) {
            disk.incarnations = promises.peers().all();
        }
    }

    private boolean isOutdatedBy(long known) {
        boolean outdated = known > promises.actingAs() && !has(Flaw.FENCES_NOBODY);
        if (outdated && gate.isOpen()) {
            world.sendBehindTheGate(this);
        }
        return outdated;
    }

    private <T> void call(ReplicaId to, BiConsumer<Voter, Consumer<T>> request, Consumer<T> onReply) {
        long own = promises.actingAs();
        int run = runs;
        long known = promises.peers().of(to);
        world.<Map.Entry<Long, T>>call(
                this,
                to,
                (peer, reply) -> {
                    long its = peer.promises.actingAs();
                    if (!peer.waitsForRoom && !peer.isOutdatedBy(known) && peer.admits(id, own)) {
                        request.accept(peer, answer -> {
                            if (peer.admits(id, own)) {
                                reply.accept(Map.entry(its, answer));
                            }
                        });
                    }
                },
                reply -> {
                    if (run == runs && admits(to, reply.getKey())) {
                        world.noteCounted(this, to);
                        onReply.accept(reply.getValue());
                    }
                });
    }

    private boolean admits(ReplicaId peer, long incarnation) {
        return (has(Flaw.FENCES_NOBODY) || promises.peers().admits(peer, incarnation))
                && (has(Flaw.SHUNS_NOBODY) || !promises.voteOut().shuns(peer));
    }

    private Report report() {
        return new Report(
                id,
                Math.max(last().term(), disk.term),
                last(),
                GateSimulation.MEMBERS,
                -1,
                0,
                false,
                false,
                0,
                false,
                promises.incarnation(),
                promises.peers().all(),
                null,
                promises.remembers(),
                promises.stance(gate, GateSimulation.MEMBERS));
    }

    private void meet(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.vote = null;
            leader = false;
        }
    }

    /** As in a handover, with no pre-vote: Ratis raises the term before the gate is asked. */
    void stand() {
        if (leader || !gate.isOpen()) {
            return;
        }
        meet(Math.max(disk.term + 1, gate.floorTerm()));
        disk.vote = id;
        long term = disk.term;
        Position last = last();
        if (!gate.admitsCandidate(term, last)) {
            return;
        }
        noteVote(term);
        Set<ReplicaId> votes = new HashSet<>(Set.of(id));
        for (ReplicaId to : others()) {
            this.<Vote>call(to, (peer, reply) -> reply.accept(peer.vote(id, term, last)), vote -> {
                meet(vote.term);
                if (vote.granted && disk.term == term && votes.add(to) && votes.size() == 2) {
                    lead();
                }
            });
        }
    }

    private Vote vote(ReplicaId candidate, long term, Position theirs) {
        boolean admitted = gate.admitsCandidate(
                has(Flaw.REUSES_TERMS) ? Long.MAX_VALUE : term,
                has(Flaw.VOTES_FOR_WORSE_LOGS) ? new Position(Long.MAX_VALUE, 0) : theirs);
        if (!admitted) {
            return new Vote(gate.floorTerm(), false);
        }
        meet(term);
        boolean granted = term == disk.term
                && (disk.vote == null || disk.vote.equals(candidate))
                && theirs.compareTo(last()) >= 0;
        disk.vote = granted ? candidate : disk.vote;
        noteVote(disk.term);
        return new Vote(disk.term, granted);
    }

    private void noteVote(long term) {
        if (!has(Flaw.NOTES_NO_VOTES)) {
            promises.noteTerm(term);
        }
    }

    private void lead() {
        leader = true;
        matched.clear();
        world.checker.elected(id, disk.term, log);
        propose();
    }

    void propose() {
        if (leader) {
            log.add(disk.term);
        }
    }

    /** Sends one follower a few entries: mostly those that it lacks, so that it catches up in steps. */
    void replicate(ReplicaId to, int back, int count) {
        if (!leader || to.equals(id)) {
            return;
        }
        long term = disk.term;
        int from = Math.max(0, Math.min(log.size(), matched.getOrDefault(to, log.size())) - back);
        int end = Math.min(log.size(), from + count);
        Position previous = at(from - 1);
        List<Long> entries = List.copyOf(log.subList(from, end));
        this.<Appended>call(to, (peer, reply) -> peer.append(term, previous, entries, reply), reply -> {
            meet(reply.term);
            if (leader && disk.term == term && reply.matched) {
                matched.merge(to, end, Math::max);
                commit();
            } else if (leader && disk.term == term) {
                matched.remove(to);
                replicateFrom(to, from / 2);
            }
        });
    }

    /** All but the last few entries. */
    void sendFromTheStart(ReplicaId to, int leftOut) {
        replicate(to, log.size(), Math.max(0, log.size() - leftOut));
    }

    private void replicateFrom(ReplicaId to, int from) {
        replicate(to, log.size() - from, 3);
    }

    /** As {@code Inbound} and {@code RatisLog}. */
    private void append(long term, Position previous, List<Long> entries, Consumer<Appended> reply) {
        if (!gate.isOpen() || !afterSync.isEmpty()) {
            return;
        }
        if (!gate.admitsLeader(term) || term < disk.term) {
            reply.accept(new Appended(Math.max(gate.floorTerm(), disk.term), false));
            return;
        }
        meet(term);
        ticksUnled = 0;
        boolean fits = holds(previous);
        for (int i = 0; fits && i < entries.size(); i++) {
            put((int) previous.index() + 1 + i, entries.get(i));
        }
        afterSync.add(() -> {
            promises.noteTerm(term);
            reply.accept(new Appended(term, fits));
        });
    }

    private void put(int index, long term) {
        if (index < log.size() && log.get(index) != term) {
            log.subList(index, log.size()).clear();
            disk.log.subList(Math.min(index, disk.log.size()), disk.log.size()).clear();
            noteLog();
        }
        if (index == log.size()) {
            log.add(term);
        }
    }

    void sync() {
        disk.log = new ArrayList<>(log);
        storeIncarnations();
        noteLog();
        afterSync.forEach(Runnable::run);
        afterSync.clear();
        commit();
    }

    private void noteLog() {
        if (!has(Flaw.NOTES_NO_ENTRIES) || !gate.isCaughtUp()) {
            promises.noteLog(at(disk.log.size() - 1));
        }
    }

    private void commit() {
        int held = Stream.concat(Stream.of(disk.log.size(), 0), matched.values().stream())
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(1);
        if (leader && held > 0 && log.get(held - 1) == disk.term) {
            world.checker.committed(disk.term, log.subList(0, held));
        }
    }

    /** The process ends, and that many of its unsynced entries reach the disk all the same. */
    void die(int lucky) {
        disk.log = new ArrayList<>(log.subList(0, Math.min(log.size(), disk.log.size() + lucky)));
    }

    List<ReplicaId> others() {
        return GateSimulation.MEMBERS.stream()
                .filter(member -> !member.equals(id))
                .toList();
    }
}
