package dev.switchyard.server.runtime;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The heap that a node lets its input take. Each use has a fixed share, so that no kind of input can crowd out another.
 * Together they leave half of the heap to Raft's caches, the rest of the node and the collector.
 */
public final class MemoryBudget {
    public enum Use {
        LIVE_ROWS(15),
        SHADOW_ROWS(5),
        PARKED_EVENTS(10),
        REQUESTS(13),
        REPLIES(7);

        private final int percent;

        Use(int percent) {
            this.percent = percent;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<Use, MemoryAccount> accounts = new EnumMap<>(Use.class);

    public MemoryBudget(long heapBytes, LongSupplier nowMs) {
        for (Use use : Use.values()) {
            accounts.put(use, new MemoryAccount(use, heapBytes * use.percent / 100, nowMs));
        }
    }

    public static MemoryBudget ofHeap() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory(), Loop::nowMs);
    }

    public MemoryAccount account(Use use) {
        return Objects.requireNonNull(accounts.get(use));
    }

    public List<MemoryAccount> accounts() {
        return List.copyOf(accounts.values());
    }

    /** A sentence for each account that has reached its limit of late, for {@code status}. */
    public List<String> limitsReached() {
        return accounts.values().stream()
                .flatMap(account -> account.recentLimit().stream())
                .toList();
    }
}
