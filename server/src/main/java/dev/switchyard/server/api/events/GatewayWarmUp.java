package dev.switchyard.server.api.events;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the code for requests compiled before a load balancer sends any to a node that starts in a busy cluster. Cold, it would
 * fall seconds behind its share, and leave the compiler no core. It rehearses on copies of a peer's requests, since code that
 * was compiled for other bodies would be thrown away. See journal/rolling-restarts.md.
 */
public final class GatewayWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmUp.class);
    private static final Duration ASK_TIMEOUT = Duration.ofMillis(800);
    private static final int PEERS_ASKED = 2;

    /** The optimizing compiler takes a method with a loop after 600 calls. */
    private static final int LEAST_REQUESTS = 1_000;

    private static final long MOST_MS = 15_000;
    private static final long LOOK_MS = 1_000;

    /** Of the time between two looks. */
    private static final double QUIET_COMPILER = 0.2;

    private volatile boolean running;
    private volatile boolean closed;

    public boolean isRunning() {
        return running;
    }

    /** Call it before the port opens. It waits for the peers' answers, so that a node in a quiet cluster is ready at once. */
    public void start(Rpc rpc, ClusterLink link, Member self, Settings settings) {
        List<String> peers =
                new ArrayList<>(link.members().stream().map(Member::peerAddress).toList());
        peers.remove(self.peerAddress());
        Collections.shuffle(peers);
        Partitioner partitioner =
                settings.partitioner().withLogs(link.timeline().routing().logs(settings));
        List<Samples.Sample> samples = peers.stream()
                .limit(PEERS_ASKED)
                .map(peer -> rpc.call(peer, Sampler.METHOD, ASK_TIMEOUT).exceptionally(silent -> Bytes.EMPTY))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .flatMap(reply -> Messages.parse(Samples.parser(), reply).getRequestsList().stream())
                .toList();
        if (!samples.isEmpty()) {
            running = true;
            Thread thread = new Thread(() -> run(samples, settings, partitioner), "gateway-warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void run(List<Samples.Sample> samples, Settings settings, Partitioner partitioner) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long beganMs = Loops.nowMs();
        int done = 0;
        try (DummyGateway stage = new DummyGateway(settings, partitioner)) {
            for (boolean warm = false; !warm && !closed; ) {
                long compiledMs = compiler.getTotalCompilationTime();
                for (long endMs = Loops.nowMs() + LOOK_MS; Loops.nowMs() < endMs; ) {
                    long tookNs = System.nanoTime();
                    stage.post(samples.get(done++ % samples.size()));
                    // The rest of the core is for the compiler, and for following the logs.
                    LockSupport.parkNanos(2 * (System.nanoTime() - tookNs));
                }
                boolean quiet = compiler.getTotalCompilationTime() - compiledMs < QUIET_COMPILER * LOOK_MS;
                warm = (quiet && done >= LEAST_REQUESTS) || Loops.nowMs() - beganMs >= MOST_MS;
            }
            LOG.info("Rehearsed {} requests in {} ms, and is ready for senders", done, Loops.nowMs() - beganMs);
        } finally {
            running = false;
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
