package dev.switchyard.raft.gate;

import dev.switchyard.raft.gate.MoveSimulation.Mistake;
import dev.switchyard.raft.message.Exclusion;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One run of a simulated replica whose group moves: Ratis's rules for votes and changes, around the production {@link Gate}
 * and {@link Membership}. Each write is durable at once, and each start is as after a reboot.
 */
final class MovingVoter {
    private static final int TICKS_TO_BE_MISSED = 18;

    /** @param since the index of the entry that began these members */
    record Entry(long term, Membership members, int since) {}

    static final class Disk {
        final List<Entry> log = new ArrayList<>();
        /** Its members until the log has any. */
        final List<ReplicaId> first;

        long term;
        ReplicaId vote;
        Exclusion exclusion = Exclusion.NONE;

        Disk(List<ReplicaId> first) {
            this.first = first;
        }
    }

    private record Answer(long term, boolean yes) {}

    final ReplicaId id;
    final Disk disk;
    final Gate gate;
    final Set<ReplicaId> hints = new LinkedHashSet<>();
    private final MoveSimulation world;
    private final VoteOut voteOut;
    private final List<Entry> log;
    private final Map<ReplicaId, Integer> matched = new HashMap<>();
    private final Map<ReplicaId, Integer> next = new HashMap<>();
    private boolean leader;
    private int committed;
    private boolean asking;
    private ReplicaId invited;

    MovingVoter(MoveSimulation world, ReplicaId id, Disk disk) {
        this.world = world;
        this.id = id;
        this.disk = disk;
        log = disk.log;
        gate = new Gate(id, disk.first);
        hints.addAll(disk.first);
        voteOut = new VoteOut(id, new Attendance(TICKS_TO_BE_MISSED));
        voteOut.noteStored(disk.exclusion);
    }

    boolean shuns(ReplicaId peer) {
        return voteOut.shuns(peer);
    }

    boolean isLeader() {
        return leader;
    }

    Membership members() {
        return log.isEmpty()
                ? new Membership(disk.first, List.of())
                : log.get(log.size() - 1).members();
    }

    private List<ReplicaId> bothSides() {
        return Stream.concat(members().current().stream(), members().previous().stream())
                .distinct()
                .toList();
    }

    private Position at(int index) {
        return index < 0 ? Position.START : new Position(log.get(index).term(), index);
    }

    private Position last() {
        return at(log.size() - 1);
    }

    Report report() {
        boolean settled = leader && members().previous().isEmpty() && committed > membersSince();
        return new Report(
                id,
                Math.max(disk.term, last().term()),
                last(),
                bothSides(),
                settled ? membersSince() : -1,
                0,
                false,
                false,
                0,
                false,
                null,
                Map.of(),
                null,
                false,
                voteOut.stance(gate, bothSides()));
    }

    /** As {@code ReplicaTicker}. */
    void askPeers() {
        if (disk.term >= gate.floorTerm()) {
            gate.noteOwnLog(last());
        }
        voteOut.attendance().tick(gate.isOpen() && world.votesOut);
        if (voteOut.due() != null) {
            disk.exclusion = voteOut.due();
            voteOut.noteStored(disk.exclusion);
        }
        if (asking || (gate.isCaughtUp() && !world.votesOut)) {
            return;
        }
        hints.addAll(bothSides());
        asking = true;
        List<Report> reports = new ArrayList<>();
        for (ReplicaId peer : without(id, List.copyOf(hints))) {
            world.call(this, peer, MovingVoter::report, reports::add);
        }
        world.afterARound(this, () -> {
            asking = false;
            List<Report> all =
                    Stream.concat(reports.stream(), Stream.of(report())).toList();
            Report.newest(all).ifPresent(newest -> hints.addAll(newest.members()));
            boolean mayOpen = voteOut.weigh(reports, report(), last(), gate, true);
            gate.weigh(all, report -> true, voteOut.excused(reports), mayOpen);
        });
    }

    private void meet(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.vote = null;
            leader = false;
        }
    }

    private boolean isMajority(Predicate<ReplicaId> agrees) {
        return Stream.of(members().current(), members().previous())
                .allMatch(side ->
                        side.isEmpty() || 2 * side.stream().filter(agrees).count() > side.size());
    }

    void stand() {
        if (leader || !gate.isOpen() || !members().current().contains(id)) {
            return;
        }
        meet(Math.max(disk.term + 1, gate.floorTerm()));
        disk.vote = id;
        long term = disk.term;
        Position last = last();
        if (!gate.admitsCandidate(term, last)) {
            return;
        }
        boolean established = world.mistake == Mistake.VOTES_FOR_NO_STRANGER_DURING_A_CHANGE
                ? members().previous().isEmpty()
                : members().isEstablished(id);
        Set<ReplicaId> votes = new HashSet<>(Set.of(id));
        for (ReplicaId to : without(id, bothSides())) {
            world.call(this, to, peer -> peer.vote(id, term, last, established), answer -> {
                meet(answer.term);
                boolean stands = disk.term == term && last().equals(last);
                if (answer.yes && stands && votes.add(to) && isMajority(votes::contains)) {
                    lead();
                }
            });
        }
    }

    /** As {@code Inbound}, {@code StrangerVotes} and Ratis's {@code VoteContext}. */
    private Answer vote(ReplicaId candidate, long term, Position theirs, boolean established) {
        if (!gate.admitsCandidate(term, theirs)) {
            return new Answer(gate.floorTerm(), false);
        }
        int better = theirs.compareTo(last());
        ReplicaId named = candidate;
        if (!members().current().contains(candidate)) {
            named = id;
            if (!established
                    || better <= 0
                    || term <= disk.term
                    || !members().current().contains(id)) {
                return new Answer(disk.term, false);
            }
        }
        meet(term);
        boolean granted = term == disk.term
                && (disk.vote == null || disk.vote.equals(named))
                && (better > 0 || (better == 0 && bothSides().contains(id)));
        disk.vote = granted ? named : disk.vote;
        return new Answer(disk.term, granted);
    }

    private void lead() {
        leader = true;
        matched.clear();
        next.clear();
        invited = null;
        committed = 0;
        world.checker.elected(id, disk.term, terms(log.size()));
        change(members().current(), List.of());
    }

    private List<Long> terms(int count) {
        return log.subList(0, count).stream().map(Entry::term).toList();
    }

    private void change(List<ReplicaId> current, List<ReplicaId> previous) {
        log.add(new Entry(disk.term, new Membership(current, previous), log.size()));
    }

    private int membersSince() {
        return log.get(log.size() - 1).since();
    }

    void propose() {
        if (leader) {
            log.add(new Entry(disk.term, members(), membersSince()));
        }
    }

    /** As {@code Mover}: the next step, if the last is over. */
    void move() {
        if (!leader || committed <= membersSince()) {
            return;
        }
        List<ReplicaId> now = members().current();
        if (now.size() > 3) {
            ReplicaId leaver = world.pick(without(id, now));
            ReplicaId newcomer = members().trailing();
            if (newcomer.equals(leaver) || newcomer.equals(id) || matched.getOrDefault(newcomer, 0) > membersSince()) {
                change(without(leaver, now), now);
            }
        } else if (invited == null) {
            invited = world.invite(membersSince() + 1, now);
        } else if (matched.getOrDefault(invited, 0) > membersSince()) {
            change(Stream.concat(now.stream(), Stream.of(invited)).toList(), now);
            invited = null;
        }
    }

    /** As {@code Appender}. */
    void replicate(int count) {
        if (!leader) {
            return;
        }
        ReplicaId to = world.pick(Stream.concat(without(id, bothSides()).stream(), Stream.ofNullable(invited))
                .toList());
        int most = log.size();
        if (to.equals(members().trailing()) && world.mistake != Mistake.LETS_ANY_MEMBER_GET_AHEAD) {
            most = without(to, members().current()).stream()
                    .mapToInt(other -> matched.getOrDefault(other, 0))
                    .max()
                    .orElseThrow();
        }
        long term = disk.term;
        int from = next.getOrDefault(to, log.size());
        int end = Math.max(from, Math.min(most, from + count));
        Position previous = at(from - 1);
        List<Entry> entries = List.copyOf(log.subList(from, end));
        world.call(this, to, peer -> peer.append(term, previous, entries), answer -> {
            meet(answer.term);
            if (leader && disk.term == term && answer.yes) {
                next.merge(to, end, Math::max);
                matched.merge(to, end, Math::max);
                commit();
            } else if (leader && disk.term == term && answer.term == term) {
                next.put(to, from / 2);
                matched.remove(to);
            }
        });
    }

    private Answer append(long term, Position previous, List<Entry> entries) {
        if (!gate.admitsLeader(term) || term < disk.term) {
            return new Answer(gate.isOpen() ? Math.max(gate.floorTerm(), disk.term) : 0, false);
        }
        meet(term);
        int index = (int) previous.index();
        if (index >= log.size() || !at(index).equals(previous)) {
            return new Answer(term, false);
        }
        for (Entry entry : entries) {
            if (++index < log.size() && log.get(index).term() != entry.term()) {
                log.subList(index, log.size()).clear();
            }
            if (index == log.size()) {
                log.add(entry);
            }
        }
        return new Answer(term, true);
    }

    private void commit() {
        for (int count = log.size(); count > committed && log.get(count - 1).term() == disk.term; count--) {
            int wanted = count;
            if (isMajority(member -> member.equals(id) || matched.getOrDefault(member, 0) >= wanted)) {
                committed = count;
                world.committed(disk.term, terms(count), log.get(count - 1).members());
            }
        }
        if (!members().previous().isEmpty() && committed > membersSince()) {
            change(members().current(), List.of());
        }
    }

    private static List<ReplicaId> without(ReplicaId one, List<ReplicaId> all) {
        return all.stream().filter(member -> !member.equals(one)).toList();
    }
}
