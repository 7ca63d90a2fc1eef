package dev.switchyard.raft.internals;

import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;

/** Ratis's own count of a majority for one leader, which it would otherwise make on a thread that does nothing else. */
public final class CommitCount {
    private final RaftServer.Division division;
    private final LeaderState leader;
    private final Method isRunning;
    private final Runnable count;

    public CommitCount(RaftServer.Division division, LeaderState leader) {
        this.division = division;
        this.leader = leader;
        isRunning = RatisInternals.method(leader, "isRunning");
        count = RatisInternals.commitHandler(leader);
    }

    /**
     * Takes Ratis's lock, and so may wait for the disk.
     *
     * @param allowed is asked under that lock
     * @return the commit index after the count, or -1 if it was not allowed or the leader has stepped down
     */
    public long runIf(BooleanSupplier allowed) {
        synchronized (division) {
            if (!Boolean.TRUE.equals(RatisInternals.call(isRunning, leader)) || !allowed.getAsBoolean()) {
                return -1;
            }
            count.run();
            return division.getRaftLog().getLastCommittedIndex();
        }
    }
}
