package dev.switchyard.raft.internals;

import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's entries on the heap. Left alone it keeps at least two files of them, which every collection copies, and all that
 * a follower receives while it replays. Only its applier reads them, and loads a file again if one is missing.
 */
public final class EntryCache {
    private final RaftLog log;
    private final Object cache;
    private final Method segmentOf;
    private final Method get;
    private final Method remove;
    private final Object removal;
    private final Object transactions;
    private final Method removeTransaction;
    private long forgottenThrough;

    public EntryCache(RaftServer.Division division) throws ReflectiveOperationException {
        log = division.getRaftLog();
        transactions = RatisInternals.read(division, "transactionManager");
        removeTransaction = RatisInternals.method(transactions.getClass(), "remove", TermIndex.class);
        Class<?> operation = Class.forName(LogSegment.class.getName() + "$Op");
        cache = RatisInternals.read(log, "cache");
        segmentOf = RatisInternals.method(SegmentedRaftLogCache.class, "getSegment", long.class);
        get = RatisInternals.method(LogSegment.class, "getEntryFromCache", TermIndex.class);
        remove = RatisInternals.method(LogSegment.class, "removeEntryCache", TermIndex.class, operation);
        removal = RatisInternals.method(operation, "valueOf", String.class).invoke(null, "REMOVE_CACHE");
        forgottenThrough = log.getStartIndex() - 1;
    }

    /** Null if only the disk has it. */
    @Nullable
    public LogEntryProto find(long index) {
        TermIndex key = log.getTermIndex(index);
        Object segment = RatisInternals.call(segmentOf, cache, index);
        return key == null || segment == null ? null : (LogEntryProto) RatisInternals.call(get, segment, key);
    }

    /** The entries must be applied. One thread calls it. */
    public void forgetThrough(long index) {
        // An empty log has no start, and may follow a snapshot at any index.
        if (index > forgottenThrough && log.getStartIndex() >= 0) {
            forget(Math.max(log.getStartIndex(), forgottenThrough + 1), index);
            forgottenThrough = index;
        }
    }

    /** The entries must be applied, or in closed files. */
    public void forget(long from, long to) {
        for (long index = Math.max(0, from); index <= to; index++) {
            TermIndex key = log.getTermIndex(index);
            Object segment = RatisInternals.call(segmentOf, cache, index);
            if (key != null && segment != null) {
                RatisInternals.call(remove, segment, key, removal);
                // A follower also wraps each entry in a transaction as it arrives. The applier makes one if it is gone.
                RatisInternals.call(removeTransaction, transactions, key);
            }
        }
    }
}
