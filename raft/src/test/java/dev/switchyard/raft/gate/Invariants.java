package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What an observer who sees every replica, and forgets nothing, demands of a group. */
final class Invariants {
    enum Name {
        ONE_LEADER_A_TERM,
        A_LEADER_HOLDS_ALL_THAT_WAS_COMMITTED,
        COMMITTED_ENTRIES_NEVER_CHANGE,
        A_SUSPECT_DISK_WAITS_FOR_THE_DEAD,
        A_RESTART_WITHIN_ONE_BOOT_GOES_ON,
        A_DEAD_MEMBER_IS_VOTED_OUT,
        NOBODY_VOUCHES_FOR_A_BROKEN_PLEDGE,
        ANY_DISK_GOES_ON_WITHOUT_ONE_THAT_IS_OUT,
        A_MEMBER_THAT_RETURNS_IS_TAKEN_BACK,
        A_MEMBER_THAT_RETURNS_STANDS_IN_FOR_A_FULL_DISK,
        THREE_LIVE_REPLICAS_RECOVER,
        NO_DISK_FOUNDS_A_CLUSTER_THAT_IS_OLDER,
        EVERY_FOUNDER_FOUNDS_OR_JOINS,
        EVERY_FIRST_DISK_FOUNDS
    }

    static final class Broken extends AssertionError {
        final Name name;

        Broken(Name name) {
            super(name.toString());
            this.name = name;
        }
    }

    private final Map<Long, ReplicaId> leaders = new HashMap<>();
    private final NavigableMap<Long, List<Long>> committedByTerm = new TreeMap<>();
    private List<Long> committed = List.of();

    static void require(Name name, boolean holds) {
        if (!holds) {
            throw new Broken(name);
        }
    }

    /** Even the same replica must not win a term twice, since it could fill it with other entries. */
    void elected(ReplicaId leader, long term, List<Long> log) {
        require(Name.ONE_LEADER_A_TERM, leaders.put(term, leader) == null);
        for (List<Long> earlier : committedByTerm.headMap(term).values()) {
            require(Name.A_LEADER_HOLDS_ALL_THAT_WAS_COMMITTED, startsWith(log, earlier));
        }
    }

    void committed(long term, List<Long> log) {
        require(Name.COMMITTED_ENTRIES_NEVER_CHANGE, startsWith(log, committed) || startsWith(committed, log));
        if (log.size() > committed.size()) {
            committed = List.copyOf(log);
            committedByTerm.put(term, committed);
        }
    }

    int committedCount() {
        return committed.size();
    }

    private static boolean startsWith(List<Long> log, List<Long> prefix) {
        return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }
}
