package dev.switchyard.routing;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.routing.InboxQueue.Attempt;
import dev.switchyard.routing.StoreProtocol.Reply;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's way to stored acks: it runs an {@link InboxQueue} in front of an {@link EventRouter}. One send may have events in both,
 * so that router's monitor guards the queue too. See {@code journal/stored-acks-in-clients.md}.
 */
public final class InboxRouter implements Router {
    private static final Partitioner UNDIVIDED = new Partitioner(1, 1, 1);

    /** Longer than an inbox takes to say that it is in doubt. */
    private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(4);

    private final EventRouter homes;
    private final Rpc rpc;
    private final Duration patience;
    private final ScheduledExecutorService loop;
    private final InboxChoice nodes;
    private final InboxQueue queue;
    private final Rescue rescue;
    private volatile boolean hasNodes;
    private boolean beating;
    private boolean watching;
    private boolean closed;

    /**
     * Until it has {@linkplain #learn learned} of nodes, all events go to their logs.
     *
     * @param zone the sender's, if it has said
     */
    public InboxRouter(
            EventRouter homes, Rpc rpc, RoutingPolicy policy, @Nullable String zone, ScheduledExecutorService loop) {
        this.homes = homes;
        this.rpc = rpc;
        patience = Duration.ofMillis(policy.patienceMs());
        this.loop = loop;
        nodes = new InboxChoice(zone, new SplittableRandom());
        queue = new InboxQueue(policy, nodes, attempt -> loop.execute(() -> send(attempt)), homes::adopt);
        rescue = new Rescue(homes, nodes, offer -> loop.execute(() -> offer(offer)));
    }

    public void learn(List<StoreProtocol.Node> thatStore) {
        synchronized (homes) {
            nodes.learn(thatStore);
            hasNodes = !nodes.isEmpty();
            if (!watching) {
                watching = true;
                watchLogs();
            }
        }
    }

    @Override
    public CompletableFuture<BatchResult> submit(Bytes run, int size, Map<Integer, String> refused) {
        if (!hasNodes) {
            return homes.submit(run, size, refused);
        }
        Delivery delivery = new Delivery(size, refused);
        Split whole = new Split(run, delivery, UNDIVIDED, null);
        synchronized (homes) {
            if (closed || whole.shares() == 0) {
                delivery.refuse(Setback.CLOSED);
            } else {
                queue.add(whole, Loops.nowMs());
                keepBeating();
            }
        }
        return delivery.done;
    }

    @Override
    public void close() {
        synchronized (homes) {
            closed = true;
            queue.giveUpOnOlder(Long.MAX_VALUE, Setback.CLOSED);
            homes.close();
        }
    }

    private void keepBeating() {
        if (!beating && !queue.isIdle()) {
            beating = true;
            loop.schedule(TaskLoop.guarded(this::onBeat), InboxQueue.GATHER_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void onBeat() {
        synchronized (homes) {
            beating = false;
            try {
                queue.advance(Loops.nowMs());
            } finally {
                keepBeating();
            }
        }
    }

    private void watchLogs() {
        synchronized (homes) {
            if (!closed) {
                loop.schedule(TaskLoop.guarded(this::watchLogs), Rescue.LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
                rescue.advance(Loops.nowMs());
            }
        }
    }

    private void offer(Rescue.Offer offer) {
        store(offer.pick(), new Run(0, offer.events().chunk().run()), OFFER_TIMEOUT)
                .whenComplete((reply, failure) -> loop.execute(() -> {
                    synchronized (homes) {
                        rescue.ended(offer, reply, Loops.nowMs());
                    }
                }));
    }

    private void send(Attempt attempt) {
        store(attempt.pick(), attempt.run(), patience)
                .whenComplete((reply, failure) -> loop.execute(() -> land(attempt, reply, failure)));
    }

    private CompletableFuture<Reply> store(InboxChoice.Pick pick, Run run, Duration timeout) {
        return rpc.call(pick.address(), StoreProtocol.STORE, timeout, Run.encode(List.of(run)))
                .thenApply(Reply::decode);
    }

    private void land(Attempt attempt, Reply reply, @Nullable Throwable failure) {
        synchronized (homes) {
            if (failure == null) {
                queue.answered(attempt, reply, Loops.nowMs());
            } else {
                queue.failed(attempt, Setback.of(Failures.of(failure)), Loops.nowMs());
            }
        }
    }
}
