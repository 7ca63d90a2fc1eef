package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.chaos.history.History;
import dev.switchyard.protocol.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends batches at a steady pace, sends again whatever got no verdict, and records every attempt. */
final class Sender {
    static final long PERIOD_MS = 100;

    private static final int MAX_UNSETTLED = 200_000;
    private static final int MAX_RESENDS_A_BATCH = 1000;
    private static final int MAX_OLD_A_BATCH = 4;

    /** One way into the cluster. Its futures always complete normally. */
    interface Way {
        CompletableFuture<Send> send(List<Event> events) throws InterruptedException;
    }

    private final Way way;
    private final Events events;
    private final History history;
    private final Queue<Event> inDoubt = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Event> lastAccepted = new AtomicReference<>();
    /** The first accepted event of each reply, to be sent again long after lateness. */
    private final Queue<Event> old = new ConcurrentLinkedQueue<>();

    private final AtomicInteger unsettled = new AtomicInteger();

    Sender(Way way, Events events, History history) {
        this.way = way;
        this.events = events;
        this.history = history;
    }

    void sendBatch(int newEvents) throws InterruptedException {
        List<Event> batch = new ArrayList<>();
        while (batch.size() < MAX_RESENDS_A_BATCH && !inDoubt.isEmpty()) {
            batch.add(inDoubt.remove());
        }
        int resends = batch.size();
        if (newEvents > 0 && unsettled.get() < MAX_UNSETTLED) {
            addNew(batch, newEvents);
        }
        unsettled.addAndGet(batch.size() - resends);
        // Apart, because an event from the future may have to wait for log time, which is no gap in acks.
        Instant now = Instant.EPOCH.plusNanos(history.nowUs() * 1000);
        for (List<Event> part : batch.stream()
                .collect(Collectors.groupingBy(event -> event.time().isAfter(now)))
                .values()) {
            CompletableFuture<?> unused = way.send(part).thenAccept(this::settle);
        }
    }

    boolean isSettled() {
        return unsettled.get() == 0;
    }

    private void addNew(List<Event> batch, int count) {
        for (int i = 0; i < count; i++) {
            Event event = events.next(history.nowUs());
            batch.add(event);
            if (events.oneIn(50)) {
                batch.add(event);
            }
        }
        Event accepted = lastAccepted.getAndSet(null);
        if (accepted != null) {
            batch.add(events.altered(accepted));
        }
        for (int i = 0;
                i < MAX_OLD_A_BATCH && !old.isEmpty() && events.isLongPast(old.element(), history.nowUs());
                i++) {
            batch.add(events.resent(old.remove(), history.nowUs()));
        }
    }

    private void settle(Send send) {
        history.add(send);
        send.attempts().stream()
                .filter(attempt -> attempt.verdict() == Verdict.ACCEPTED)
                .findFirst()
                .ifPresent(attempt -> old.add(attempt.event()));
        for (Attempt attempt : send.attempts()) {
            if (attempt.verdict() == Verdict.UNKNOWN) {
                inDoubt.add(attempt.event());
            } else {
                unsettled.decrementAndGet();
            }
            if (attempt.verdict() == Verdict.ACCEPTED) {
                lastAccepted.set(attempt.event());
            }
        }
    }
}
