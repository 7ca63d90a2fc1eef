package dev.switchyard.load.verify;

import dev.switchyard.client.api.Owners;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Window;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out every total from what was sent and the verdicts, and holds each reply to it. It does no I/O. Any thread may
 * call it.
 *
 * <p>A reply can hold events whose verdicts are still on their way, so its check waits for every batch that was sent
 * before the reply came. A window is forgotten once all its rows have been checked sealed.
 */
public final class Verifier {
    /** How far log time may be ahead of this machine's clock. */
    private static final long CLOCK_ALLOWANCE_S = 2;

    private final Rules rules;
    private final LongSupplier clockMs;
    private final Violations violations = new Violations();
    private final VerdictAudit verdicts;
    private final Map<Window, WindowAudit> windows = new HashMap<>();
    private final Set<Window> forgotten = new HashSet<>();
    private final Map<Long, Map<String, Long>> forgottenEventsByOwner = new TreeMap<>();
    private final Tickets tickets = new Tickets();
    private final Queue<Check> waiting = new ArrayDeque<>();
    private volatile long reachedS;
    private long readsChecked;

    /** @param reachedS a log time that every partition had reached when the batch was sent */
    public record Ticket(long number, long reachedS, long sentAtMs) {}

    private record Check(long batchesBefore, Runnable action) {}

    public Verifier(Rules rules, LongSupplier clockMs) {
        this.rules = rules;
        this.clockMs = clockMs;
        verdicts = new VerdictAudit(rules, violations);
    }

    /** Call it before a batch is sent. It never waits for a check. */
    public Ticket sending() {
        return new Ticket(tickets.issue(), reachedS, clockMs.getAsLong());
    }

    public synchronized void answered(Ticket ticket, Batch batch) {
        long nowMs = clockMs.getAsLong();
        long latestS = Math.max(reachedS, nowMs / 1000) + CLOCK_ALLOWANCE_S;
        LoggedSpans logged = verdicts.check(batch, ticket.reachedS(), latestS, (nowMs - ticket.sentAtMs()) / 1000);
        for (long sizeS : rules.settings().windowsS()) {
            tally(batch, logged, sizeS);
        }
        withdraw(ticket);
    }

    /** The batch was not sent after all. */
    public synchronized void withdraw(Ticket ticket) {
        tickets.answer(ticket.number());
        runChecks();
    }

    /** Call it before a window is read. Empty if the window has been checked sealed. */
    public synchronized Optional<Read> beginRead(Window window) {
        return Optional.ofNullable(audit(window)).map(Read::new);
    }

    public Violations violations() {
        return violations;
    }

    public synchronized EventCounts counts() {
        return verdicts.counts();
    }

    public synchronized long readsChecked() {
        return readsChecked;
    }

    public synchronized int windowsSealed() {
        return forgotten.size();
    }

    public synchronized int unansweredBatches() {
        return tickets.unanswered();
    }

    /** Log time, as near as is known. */
    public synchronized long nowS() {
        return Math.max(reachedS, clockMs.getAsLong() / 1000);
    }

    /** The windows that have not been checked sealed. */
    public synchronized List<WindowProgress> progress() {
        return windows.values().stream()
                .sorted(Comparator.comparing(audit -> audit.window))
                .map(audit -> new WindowProgress(
                        audit.window,
                        !audit.tally.isEmpty(),
                        audit.seen,
                        audit.checked,
                        audit.isComplete(audit.seen),
                        audit.isComplete(audit.checked)))
                .toList();
    }

    /** By window size and owner, the events in the newest checked read of each window. */
    public synchronized Map<Long, Map<String, Long>> eventsByOwner() {
        Map<Long, Map<String, Long>> all = new TreeMap<>();
        forgottenEventsByOwner.forEach((sizeS, events) -> addEvents(all, sizeS, events));
        windows.forEach((window, audit) -> addEvents(all, window.sizeS(), audit.eventsByOwner));
        return all;
    }

    private static void addEvents(Map<Long, Map<String, Long>> to, long sizeS, Map<String, Long> events) {
        events.forEach((owner, count) ->
                to.computeIfAbsent(sizeS, unused -> new TreeMap<>()).merge(owner, count, Long::sum));
    }

    /** Nearly all of a batch is in one window, which takes those events in one tight loop. */
    private void tally(Batch batch, LoggedSpans logged, long sizeS) {
        Window usual = Window.containing(
                sizeS, median(batch.timeMs[0], batch.timeMs[batch.size / 2], batch.timeMs[batch.size - 1]) / 1000);
        WindowAudit audit = windows.get(usual);
        BitSet others = new BitSet(batch.size);
        if (audit == null || audit.tally.isEmpty()) {
            others.set(0, batch.size);
        } else {
            audit.tally.addCertain(usual, batch, logged, others);
        }
        others.stream().forEach(event -> tallyOne(batch, event, logged, sizeS));
    }

    private static long median(long a, long b, long c) {
        return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
    }

    private void tallyOne(Batch batch, int event, LoggedSpans logged, long sizeS) {
        long latestS = logged.latestS[event];
        if (logged.earliestS[event] == LoggedSpans.NOT_LOGGED) {
            return;
        }
        Window window = Window.containing(sizeS, batch.timeMs[event] / 1000);
        WindowAudit audit = audit(window);
        if (audit != null) {
            audit.tally.add(batch.series[event], batch.units[event], logged.earliestS[event], latestS);
        } else if (latestS != LateEvents.PERHAPS_NEVER) {
            violations.add(window + ": it took an event after it was sealed");
        }
    }

    private @Nullable WindowAudit audit(Window window) {
        WindowAudit audit = windows.get(window);
        if (audit == null && !forgotten.contains(window)) {
            audit = new WindowAudit(window, rules, violations);
            windows.put(window, audit);
        }
        return audit;
    }

    private void runChecks() {
        while (!waiting.isEmpty() && waiting.element().batchesBefore() <= tickets.answeredBefore()) {
            waiting.remove().action().run();
        }
    }

    /** One read of a window, from before its request until it has been checked or abandoned. */
    public final class Read {
        private final WindowAudit audit;
        private final WindowState before;

        private Read(WindowAudit audit) {
            this.audit = audit;
            before = audit.seen;
            audit.openReadsFromS.add(WindowAudit.asOfS(before));
        }

        public boolean knowsOwners() {
            synchronized (Verifier.this) {
                return !audit.ownersByBucket().isEmpty();
            }
        }

        public void sawOwners(Owners owners) {
            synchronized (Verifier.this) {
                audit.sawOwners(owners);
            }
        }

        /** Makes sinks for the rows of a range of series, with no wait for a check. The owners must be known. */
        public Supplier<Reading> sinks(int fromSeries, int toSeries) {
            synchronized (Verifier.this) {
                List<String> owners = audit.ownersByBucket();
                return () -> new Reading(audit.window, fromSeries, toSeries, owners, rules, violations);
            }
        }

        /** The future completes when the reply has been checked. */
        public CompletableFuture<Void> replied(WindowState state, Reading rows) {
            synchronized (Verifier.this) {
                audit.sawState(before, state);
                if (!state.isFinal()) {
                    if (!rows.eventsByOwner.isEmpty()) {
                        violations.add(audit.window + ": a pending reply has rows");
                    }
                    end();
                    return CompletableFuture.completedFuture(null);
                }
                reachedS = Math.max(reachedS, WindowAudit.asOfS(state));
                CompletableFuture<Void> checked = new CompletableFuture<>();
                waiting.add(new Check(tickets.issued(), () -> {
                    audit.check(state, rows);
                    readsChecked++;
                    end();
                    checked.complete(null);
                }));
                runChecks();
                return checked;
            }
        }

        /** Call it only for a read that got no reply. */
        public void end() {
            synchronized (Verifier.this) {
                audit.openReadsFromS.remove(WindowAudit.asOfS(before));
                Long oldestS = audit.openReadsFromS.peek();
                audit.tally.include(oldestS != null ? oldestS : WindowAudit.asOfS(audit.seen));
                if (oldestS == null && audit.checked.sealed()) {
                    windows.remove(audit.window);
                    forgotten.add(audit.window);
                    addEvents(forgottenEventsByOwner, audit.window.sizeS(), audit.eventsByOwner);
                }
            }
        }
    }
}
