package dev.switchyard.load.send;

import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a frozen node from one that waits for a log, as a load balancer's health check does. A request may rightly take seconds,
 * but a node that runs answers a probe at once. It counts ticks, so that a pause of this process is blamed on no node. Any thread
 * may call it.
 */
final class SilentNodes {
    static final int TICK_MS = 50;

    private static final int TICKS_TO_PROBE = 200 / TICK_MS;
    private static final int TICKS_TO_LEAVE = 800 / TICK_MS;

    /** One that answers again has its logs to catch up on. */
    private static final int TICKS_TO_RETURN = 5_000 / TICK_MS;

    private static final class Node {
        boolean owesAnswer;
        int silentTicks;
        long avoidedUntilTick;
        CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    }

    private final List<Node> nodes;
    private final IntFunction<CompletableFuture<?>> prober;
    private final IntConsumer onSilent;
    private long ticks;
    private long anyHeardAtTick;
    private int witness;

    SilentNodes(int count, IntFunction<CompletableFuture<?>> prober, IntConsumer onSilent) {
        nodes = Stream.generate(Node::new).limit(count).toList();
        this.prober = prober;
        this.onSilent = onSilent;
    }

    synchronized void asked(int node) {
        nodes.get(node).owesAnswer = true;
    }

    synchronized void heard(int node) {
        excuse(node);
        anyHeardAtTick = ticks;
    }

    /** That node, or else the next one that is not avoided. */
    synchronized int firstAnswering(int wanted) {
        for (int step = 0; step < nodes.size(); step++) {
            int node = (wanted + step) % nodes.size();
            if (ticks >= nodes.get(node).avoidedUntilTick) {
                return node;
            }
        }
        return wanted;
    }

    synchronized void tick() {
        ticks++;
        // If none answers, there is nowhere better to go.
        boolean hearsAny = ticks - anyHeardAtTick <= 2 * TICKS_TO_PROBE;
        for (int number = 0; number < nodes.size(); number++) {
            Node node = nodes.get(number);
            if (node.owesAnswer && ++node.silentTicks % TICKS_TO_PROBE == 0) {
                probe(number);
                if (ticks - anyHeardAtTick >= TICKS_TO_PROBE) {
                    witness =
                            witness == number || nodes.get(witness).owesAnswer ? (witness + 1) % nodes.size() : witness;
                    probe(witness);
                }
                node.silentTicks = hearsAny ? node.silentTicks : 0;
            }
            if (node.silentTicks >= TICKS_TO_LEAVE) {
                avoid(number);
            }
        }
    }

    private void probe(int number) {
        Node node = nodes.get(number);
        if (node.probe.isDone()) {
            node.owesAnswer = true;
            node.probe = prober.apply(number).whenComplete((reply, failure) -> probed(number, failure));
        }
    }

    private synchronized void probed(int number, @Nullable Throwable failure) {
        if (failure == null) {
            heard(number);
        } else if (failure instanceof ConnectException) {
            // A node that refuses connections keeps nobody waiting.
            excuse(number);
        }
    }

    private void excuse(int node) {
        nodes.get(node).owesAnswer = false;
        nodes.get(node).silentTicks = 0;
    }

    private void avoid(int number) {
        Node node = nodes.get(number);
        boolean isNews = ticks >= node.avoidedUntilTick;
        node.avoidedUntilTick = ticks + TICKS_TO_RETURN;
        if (isNews) {
            onSilent.accept(number);
        }
    }
}
