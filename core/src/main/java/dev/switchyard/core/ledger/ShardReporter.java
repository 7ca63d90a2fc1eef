package dev.switchyard.core.ledger;

import java.util.function.Consumer;

/** Keeps the root told of a shard's progress, and the shard of the root's. It lives as long as the shard's leader. */
public final class ShardReporter {
    private static final long REPORT_EVERY_MS = 500;
    private static final long RETRY_MS = 100;

    /**
     * A reader takes a window's {@code as_of} from the root, and then asks a shard for the rows as of then. The shard
     * stays this far behind the root, so that it has not yet folded in later ones.
     */
    private static final long STAY_BEHIND_S = 1;

    /** Calls back exactly once, on the shard's thread. */
    @FunctionalInterface
    public interface Root {
        void offer(ShardReport report, Consumer<ShardReportReply> answered, Runnable failed);
    }

    private final LedgerState state;
    private final LedgerLeader leader;
    private final Root root;
    private ShardReportReply standing = ShardReportReply.UNKNOWN;
    private boolean sending;
    private boolean failing;
    private long sentMs = Long.MIN_VALUE / 2;

    public ShardReporter(LedgerState state, LedgerLeader leader, Root root) {
        this.state = state;
        this.leader = leader;
        this.root = root;
    }

    /** Call it after each entry is applied, and several times a second. */
    public void poll(long nowMs) {
        if (sending || (failing && nowMs - sentMs < RETRY_MS)) {
            return;
        }
        ShardDesk desk = state.shardDesk();
        if (nowMs - sentMs >= REPORT_EVERY_MS || desk.isAheadOf(standing)) {
            sending = true;
            sentMs = nowMs;
            root.offer(desk.report(standing, state.reads().vitals()), this::answered, () -> {
                sending = false;
                failing = true;
            });
        }
    }

    private void answered(ShardReportReply newest) {
        sending = false;
        failing = false;
        standing = newest;
        if (newest.epoch() > state.epoch()) {
            return; // That epoch may hold windows which these cursors would seal.
        }
        leader.followRoot(newest.lanes().stream()
                .map(each -> new Cursors.Cursor(each.lane(), Math.max(0, each.everywhereS() - STAY_BEHIND_S)))
                .toList());
        // Never ahead of the root, or a backup could take a deleted window for one without rows.
        leader.expire(newest.firstKept(), newest.spared());
    }
}
