package dev.switchyard.raft.host;

import dev.switchyard.raft.internals.CommitCount;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;

/**
 * Commits and applies a leader's entries on its machine's {@linkplain dev.switchyard.raft.ReplicatedMachine#loop loop}, which
 * has appended them and will answer for them. Ratis would wake one thread to count the copies and another to apply. The
 * code that runs is still Ratis's, and all that is not plain is left to its threads. See journal/one-loop-for-an-entry.md.
 */
final class Committer {
    private final Engine engine;
    private final LeaderState leader;
    private final FollowerInfo follower;
    private final CommitCount count;
    private final AtomicBoolean queued = new AtomicBoolean();

    Committer(Engine engine, LeaderState leader, FollowerInfo follower) {
        this.engine = engine;
        this.leader = leader;
        this.follower = follower;
        count = new CommitCount(engine.division(), leader);
    }

    /** More entries have their copies. It never waits, so a network thread may call it. */
    void commitSoon() {
        Executor loop = engine.driver().loop();
        if (loop == null) {
            leaveToRatis();
        } else if (queued.compareAndSet(false, true)) {
            loop.execute(this::commit);
        }
    }

    /** This also lets Ratis go on with a handover, or with a change of members. */
    void leaveToRatis() {
        leader.onFollowerSuccessAppendEntries(follower);
    }

    private void commit() {
        queued.set(false);
        engine.applier().standIn(() -> {
            long committed = count.runIf(this::membersAreSettled);
            if (committed < 0) {
                leaveToRatis();
            } else {
                // No further: by now it may have stepped down, and the machine must hear of that first.
                engine.driver().ifFree(() -> engine.applier().applyThrough(committed));
            }
        });
    }

    /** Committing a change of members can close the replica, and applying one syncs a file. */
    private boolean membersAreSettled() {
        RaftConfiguration members = engine.division().getRaftConf();
        return members.getLogEntryIndex() <= engine.division().getInfo().getLastAppliedIndex()
                && members.getPreviousPeers().isEmpty();
    }
}
