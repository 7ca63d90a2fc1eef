package dev.switchyard.server.partition;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.server.ledger.RemoteLedger;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Which events may have counted in an earlier cluster, or in entries that a log gave up. Without their identities, only their times can tell. */
public final class Inheritance {

    private final Supplier<CompletableFuture<Optional<Long>>> ledger;
    private volatile long throughS;
    private CompletableFuture<Boolean> learned;

    /** @param ledger the latest time of any such event; empty while a restore is awaited */
    public Inheritance(Charter charter, Supplier<CompletableFuture<Optional<Long>>> ledger) {
        throughS = charter.awaitsRestore() ? Long.MAX_VALUE : Long.MIN_VALUE;
        learned = CompletableFuture.completedFuture(!charter.awaitsRestore());
        this.ledger = ledger;
    }

    static Inheritance of(Charter charter, RemoteLedger ledger) {
        Supplier<CompletableFuture<Optional<Long>>> restored = charter.awaitsRestore()
                ? ledger::inheritedThroughS
                : () -> CompletableFuture.completedFuture(Optional.of(Long.MIN_VALUE));
        return new Inheritance(
                charter,
                () -> restored.get()
                        .thenCombine(
                                ledger.adjustments().cut(),
                                (told, cut) -> told.map(toldS -> Math.max(toldS, givenUpThroughS(cut)))));
    }

    /** A log may have lost the identities of billed events up to this time. Later ones lie in windows that are marked. */
    private static long givenUpThroughS(Cut cut) {
        return cut.unfinished().flaws().stream()
                .filter(flaw -> flaw.cause() == Flaw.Cause.LOST_ENTRIES)
                .flatMap(flaw -> flaw.cells().runs().stream())
                .mapToLong(run -> run.fromS() - 1)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Until the ledger has said better, the old cluster may still be running, and have counted any event. */
    public long throughS() {
        return throughS;
    }

    /** For a log that gets a new leader, and so may just have given entries up. */
    synchronized void doubt() {
        learned = CompletableFuture.completedFuture(false);
    }

    /** Completes once {@link #throughS} is as early as can be known now. It fails if the ledger does not answer. */
    public synchronized CompletableFuture<Void> learn() {
        if (learned.isCompletedExceptionally() || !learned.getNow(true)) {
            learned = ledger.get().thenApply(this::hear);
        }
        return learned.thenRun(() -> {});
    }

    private synchronized boolean hear(Optional<Long> told) {
        told.ifPresent(toldS -> throughS = throughS == Long.MAX_VALUE ? toldS : Math.max(throughS, toldS));
        return told.isPresent();
    }
}
