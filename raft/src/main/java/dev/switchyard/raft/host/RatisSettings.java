package dev.switchyard.raft.host;

import dev.switchyard.raft.Replica;
import dev.switchyard.raft.store.LogFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis option that matters here, with its reason. */
final class RatisSettings {
    static final int TICK_MS = 200;
    /** A follower refuses its vote for this long after it heard a leader. {@link ReplicaTicker} makes it stand soon after. */
    static final int ELECTION_MIN_MS = 900;

    static final int ELECTION_MAX_MS = 1_100;
    /** Until this long after it last heard a leader, a candidate leaves the election to a rival with the better lot. */
    static final int RIVAL_PATIENCE_MS = 1_900;
    /** A peer that has been silent for this long is not counted on. */
    static final int QUORUM_SILENCE_MS = 1_500;

    /** For this long after its start, a replica waits for the group's assigned leader to start too. */
    static final int ASSIGNED_LEADERS_TURN_MS = 1_500;

    private RatisSettings() {}

    /** The entries that all logs keep on the heap get an eighth of it. */
    static long heapBytesForOneLog(int expectedReplicas) {
        long share = Runtime.getRuntime().maxMemory() / 8 / Math.max(1, expectedReplicas);
        return Math.max(2 << 20, Math.min(64 << 20, share));
    }

    static RaftProperties of(Path storage) {
        RaftProperties properties = new RaftProperties();
        properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisRpcType.class.getName());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
        setDurability(properties);
        setTiming(properties);
        setLimits(properties);
        return properties;
    }

    private static void setDurability(RaftProperties properties) {
        // A stored commit index costs a second entry and sync for each write, and the leader supplies it anyway.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // Inbound hands over one request at a time, so Ratis need not queue them on a shared pool.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        // Only Replica.trim makes snapshots, and its purge is never put off.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, false);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    }

    private static void setTiming(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(ELECTION_MIN_MS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(ELECTION_MAX_MS));
        // A replica that was cut off must not raise the term when it returns.
        LeaderElection.setPreVote(properties, true);
        // A follower that overslept by this much blames its own pause, not the leader.
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, millis(400));
        // A leader also steps down after a pause of its own that is this long.
        LeaderElection.setLeaderStepDownWaitTime(properties, millis(LeaderSilence.MOST_MS));
        // By default a pause of a minute closes the server while its process lives on.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(15_000));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 100);
        // One lasting thread does what is not done inline. A growing pool would start threads from a network thread.
        RaftServerConfigKeys.ThreadPool.setServerCached(properties, false);
        RaftServerConfigKeys.ThreadPool.setServerSize(properties, 1);
        // No request is ever resent under its old id.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1_000));
    }

    private static void setLimits(RaftProperties properties) {
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
                properties, SizeInBytes.valueOf(LogFile.MAX_STORED_ENTRY_BYTES + Replica.MAX_HINT_BYTES));
        // Appends past these limits fail.
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(64 << 20));
        RaftServerConfigKeys.Write.setElementLimit(properties, 4_096);
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
