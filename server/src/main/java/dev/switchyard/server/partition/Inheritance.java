package dev.switchyard.server.partition;

import dev.switchyard.core.control.cluster.Charter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Which events an earlier cluster may have counted. Where their identities have not come along, only their times can tell. */
public final class Inheritance {
    private final Charter charter;
    private final Supplier<CompletableFuture<Optional<Long>>> ledger;
    private volatile Optional<Long> restoredThroughS = Optional.empty();

    /** @param ledger the latest time of any event that may have counted before the restore; empty while that is awaited */
    public Inheritance(Charter charter, Supplier<CompletableFuture<Optional<Long>>> ledger) {
        this.charter = charter;
        this.ledger = ledger;
    }

    /** Until the ledger has said better, the old cluster may still be running, and have counted any event. */
    public long throughS() {
        return charter.awaitsRestore() ? restoredThroughS.orElse(Long.MAX_VALUE) : Long.MIN_VALUE;
    }

    /** Completes once {@link #throughS} is as early as can be known now. It fails if the ledger does not answer. */
    public CompletableFuture<Void> learn() {
        return !charter.awaitsRestore() || restoredThroughS.isPresent()
                ? CompletableFuture.completedFuture(null)
                : ledger.get().thenAccept(told -> told.ifPresent(throughS -> restoredThroughS = told));
    }
}
