package dev.switchyard.server.ledger;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Work;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps a node's logs past their retention while a restatement could still end a {@link Flaw}, or some {@link Work} needs them. Any thread may call it. */
public final class LogForFlaws {
    private static final long ASKS_A_RETENTION = 64;
    private static final long MOST_BETWEEN_ASKS_S = 60;

    private final Supplier<CompletableFuture<Needs>> ledger;
    private List<Window> spans = List.of();
    private List<Window> ofWork = List.of();
    private long expiredS;
    private long askedAtS;
    private boolean asking;

    /** @param work what is under way */
    public record Needs(List<Flaw> flaws, List<Work> work) {}

    public LogForFlaws(Supplier<CompletableFuture<Needs>> ledger) {
        this.ledger = ledger;
    }

    /**
     * The log after this time must stay. A flaw may have come since the last answer, so only what had expired by then may go.
     *
     * @param nowS a log time that the ledger has reached
     */
    public synchronized long neededAfterS(long nowS, Retention retention, Settings settings) {
        if (retention.archive() != null && retention.keptArchiveS(settings) >= Flaw.LOG_KEPT_S) {
            return Long.MAX_VALUE;
        }
        long keptS = retention.keptLogS(settings);
        if (!asking && nowS - askedAtS > Math.min(MOST_BETWEEN_ASKS_S, keptS / ASKS_A_RETENTION)) {
            asking = true;
            askedAtS = nowS;
            var unused = ledger.get()
                    .thenAccept(needs -> answered(nowS - keptS, needs))
                    .whenComplete((done, failure) -> rest());
        }
        // A restatement may not cut a window.
        return Stream.concat(spans.stream().filter(span -> span.endS() > nowS - Flaw.LOG_KEPT_S), ofWork.stream())
                .mapToLong(span ->
                        Window.containing(settings.largestS(), span.startS()).startS() - 1)
                .reduce(expiredS, Math::min);
    }

    private synchronized void answered(long expiredWhenAskedS, Needs needs) {
        ofWork = needs.work.stream().map(work -> work.asked().target().span()).toList();
        expiredS = expiredWhenAskedS;
        spans = needs.flaws.stream()
                .filter(flaw -> !flaw.inherited() && flaw.cells().any())
                .map(flaw -> flaw.cells().span())
                .toList();
    }

    private synchronized void rest() {
        asking = false;
    }
}
