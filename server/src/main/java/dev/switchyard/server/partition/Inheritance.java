package dev.switchyard.server.partition;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Timeline;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Which events an earlier cluster may have counted. Where their identities have not come along, only their times can tell. */
public final class Inheritance {
    private final Charter charter;
    private final Supplier<Timeline> timeline;
    private final Supplier<CompletableFuture<Optional<Long>>> ledger;
    private volatile Optional<Long> restoredThroughS = Optional.empty();

    /** @param ledger the latest time of any event that the restore has brought; empty while that is awaited */
    public Inheritance(
            Charter charter, Supplier<Timeline> timeline, Supplier<CompletableFuture<Optional<Long>>> ledger) {
        this.charter = charter;
        this.timeline = timeline;
        this.ledger = ledger;
    }

    /** Until the ledger has said better, the old cluster may have counted any event that it could have accepted. */
    public long throughS() {
        if (!charter.awaitsRestore()) {
            return Long.MIN_VALUE;
        }
        Timeline known = timeline.get();
        long acceptableS = known.runs().isEmpty()
                ? Long.MAX_VALUE
                : known.runs().get(0).firstS() + charter.settings().maxFutureS();
        return Math.min(acceptableS, restoredThroughS.orElse(Long.MAX_VALUE));
    }

    /** Completes once {@link #throughS} is as early as can be known now. It fails if the ledger does not answer. */
    public CompletableFuture<Void> learn() {
        return !charter.awaitsRestore() || restoredThroughS.isPresent()
                ? CompletableFuture.completedFuture(null)
                : ledger.get().thenAccept(told -> told.ifPresent(throughS -> restoredThroughS = told));
    }
}
