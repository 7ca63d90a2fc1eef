package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.chaos.history.History;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Backfills a few events at a time, and some of them again. Each has a meter of its own, or is the only gauge of its tenant and window, so its adjustments can be told apart. */
final class Backfiller {
    static final long PERIOD_MS = 500;

    private static final int NEW_A_BATCH = 3;
    private static final int MAX_OVERDUE_S = 30;

    private record Place(String tenant, Window window) {}

    private final Sender.Way way;
    private final Entry.Start run;
    private final History history;
    private final SplittableRandom random;
    private final List<Event> sent = new ArrayList<>();
    private final Set<Place> gauges = new HashSet<>();
    private final Queue<Event> inDoubt = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unsettled = new AtomicInteger();

    Backfiller(Sender.Way way, Entry.Start run, History history, SplittableRandom random) {
        this.way = way;
        this.run = run;
        this.history = history;
        this.random = random;
    }

    /** @param reachedS a log time that every log has reached, so that the events are too late for certain */
    void sendBatch(boolean addNew, boolean gaugesToo, long reachedS) throws InterruptedException {
        List<Event> batch = new ArrayList<>();
        while (!inDoubt.isEmpty()) {
            batch.add(inDoubt.remove());
        }
        int resends = batch.size();
        if (addNew) {
            for (int i = 0; i < NEW_A_BATCH; i++) {
                batch.add(next(reachedS));
            }
            if (gaugesToo) {
                nextGauge(reachedS).ifPresent(batch::add);
            }
            batch.add(sent.get(random.nextInt(sent.size())));
            unsettled.addAndGet(batch.size() - resends);
        }
        if (!batch.isEmpty()) {
            CompletableFuture<?> unused = way.send(batch).thenAccept(this::settle);
        }
    }

    boolean isSettled() {
        return unsettled.get() == 0;
    }

    private Event next(long reachedS) {
        String tenant = run.tenants().get(random.nextInt(run.tenants().size()));
        return add(new Entry.Identity(tenant, "backfill-" + sent.size(), "backfill", "1"), overdueS(reachedS));
    }

    private Optional<Event> nextGauge(long reachedS) {
        String tenant = run.tenants().get(random.nextInt(Clients.GAUGE_TENANTS));
        long timeS = overdueS(reachedS);
        return gauges.add(new Place(tenant, Window.containing(run.settings().largestS(), timeS)))
                ? Optional.of(add(new Entry.Identity(tenant, Gauge.TYPE, "backfill", "b" + sent.size()), timeS))
                : Optional.empty();
    }

    private long overdueS(long reachedS) {
        return reachedS - run.settings().latenessS() - random.nextInt(2, MAX_OVERDUE_S);
    }

    private Event add(Entry.Identity identity, long timeS) {
        Event event =
                new Event(identity, Instant.ofEpochSecond(timeS), BigDecimal.valueOf(random.nextInt(1, 1_000_000), 3));
        sent.add(event);
        return event;
    }

    private void settle(Entry.Send send) {
        history.add(new Entry.Backfill(send.span(), send.attempts()));
        for (Attempt attempt : send.attempts()) {
            if (attempt.verdict() == Verdict.UNKNOWN) {
                inDoubt.add(attempt.event());
            } else {
                unsettled.decrementAndGet();
            }
        }
    }
}
