package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.table.RowSpace.Usage;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.runtime.MemoryAccount;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.MemoryBudget.Use;
import dev.switchyard.server.runtime.Pools;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.ToLongFunction;

/** Shares the budget for rows among a node's replicas of the ledger. Live and shadow rows may use each other's room. */
public final class LedgerMemory implements AutoCloseable {
    /** Two long merges leave one for the short work of grouping. */
    private static final int MERGE_THREADS = 3;

    private final MemoryAccount live;
    private final long limitBytes;
    private final Map<GroupId, Usage> replicas = new ConcurrentHashMap<>();
    private final ExecutorService merges = Pools.start("merges", MERGE_THREADS, Thread.MIN_PRIORITY);

    public LedgerMemory(MemoryBudget budget) {
        live = budget.account(Use.LIVE_ROWS);
        MemoryAccount shadow = budget.account(Use.SHADOW_ROWS);
        limitBytes = Long.getLong("switchyard.ledgerMemoryBytes", live.limitBytes() + shadow.limitBytes());
        live.watch(() -> sum(Usage::liveBytes));
        shadow.watch(() -> sum(Usage::shadowBytes));
    }

    private long sum(ToLongFunction<Usage> part) {
        return replicas.values().stream().mapToLong(part).sum();
    }

    /** The root of a sharded ledger holds no rows. */
    long shareBytes() {
        return limitBytes
                / Math.max(
                        1,
                        replicas.keySet().stream()
                                .filter(GroupId::isLedgerShard)
                                .count());
    }

    Executor merges() {
        return merges;
    }

    void report(GroupId group, Usage usage) {
        Usage before = replicas.put(group, usage);
        if (before != null && usage.spills() > before.spills()) {
            live.reachedLimit("The largest windows go to disk sooner. Every event still counts.");
        }
    }

    void forget(GroupId group) {
        replicas.remove(group);
    }

    @Override
    public void close() {
        merges.shutdownNow();
    }
}
