package dev.switchyard.load.send;

import dev.switchyard.choice.NodeChoice;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Population;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Posts JSON over a fixed number of connections, each with one request at a time. */
public final class HttpSender implements Sender {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);

    private final Network network;
    private final TimedGets probes;
    private final ToIntFunction<Batch> nodeOf;
    private final NodeChoice choice;
    private final Choosing choosing;
    private final Consumer<String> problems;
    /** Those that a choice has moved. */
    private final Set<HttpConnection> strays = ConcurrentHashMap.newKeySet();

    private final double gzippedShare;
    private final List<HttpConnection> connections = new ArrayList<>();
    private final BlockingQueue<HttpConnection> idle;
    private final ThreadLocal<CloudEventWriter> writers;

    /**
     * @param router null to send each batch to any node
     * @param isNear which of the URLs are in the sender's zone
     * @param problems told of each reply that refuses a request as a whole
     */
    public HttpSender(
            Endpoints endpoints,
            Population population,
            @Nullable TenantRouter router,
            boolean storedAcks,
            Choosing choosing,
            IntPredicate isNear,
            int connectionCount,
            double gzippedShare,
            int threads,
            Consumer<String> problems) {
        this.gzippedShare = gzippedShare;
        this.choosing = router == null ? choosing : Choosing.OFF;
        this.problems = problems;
        choice = new NodeChoice(endpoints.urls().size(), isNear, new SplittableRandom());
        nodeOf = batch -> router == null ? TenantRouter.ANY_NODE : router.nodeOf(population.bucket(batch.series[0]));
        NameTable.OfLoad names = new NameTable.OfLoad(population);
        writers = ThreadLocal.withInitial(() -> new CloudEventWriter(names));
        idle = new LinkedBlockingQueue<>(connectionCount);
        HttpDialer dialer = new HttpDialer(endpoints);
        if (storedAcks) {
            dialer.askForStoredAcks();
        }
        network = new Network(threads);
        probes = new TimedGets(endpoints, PROBE_TIMEOUT);
        SilentNodes silence = new SilentNodes(
                dialer.nodes(),
                node -> probes.get(node, "/healthz"),
                node -> connections.forEach(connection -> connection.leave(node)));
        HttpConnection.Shared shared =
                new HttpConnection.Shared(dialer, silence, choice, this::body, idle::add, problems);
        for (int i = 0; i < connectionCount; i++) {
            connections.add(new HttpConnection(shared, network.loops().next(), i));
        }
        idle.addAll(connections);
        network.loops().scheduleWithFixedDelay(silence::tick, 0, SilentNodes.TICK_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void send(Batch batch, Runnable done) throws InterruptedException {
        batch.hedged = false;
        if (choosing.isOn(System.currentTimeMillis())) {
            sendToChosen(batch, done);
            return;
        }
        HttpConnection connection = connectionTo(nodeOf.applyAsInt(batch));
        if (strays.remove(connection)) {
            connection.moveBack();
        }
        connection.post(batch, body(batch), done);
    }

    private void sendToChosen(Batch batch, Runnable done) throws InterruptedException {
        int chosen = choice.choose(System.nanoTime());
        HttpConnection own = idleAt(chosen);
        HttpConnection connection = own != null ? own : steered(idle.take(), chosen);
        int first = connection.home();
        ByteBuf body = body(batch);
        Race race = new Race(batch, done, problems);
        Future<?> timer = connection.after(choice.hedgeAfterNs(), () -> hedge(race, first));
        connection.post(batch, body, () -> {
            timer.cancel(false);
            race.ended();
        });
    }

    private void hedge(Race race, int first) {
        int node = hasManyIdle() ? choice.hedge(first, System.nanoTime()) : NodeChoice.NONE;
        HttpConnection own = node == NodeChoice.NONE ? null : idleAt(node);
        HttpConnection connection = own != null || node == NodeChoice.NONE ? own : idle.poll();
        if (connection == null) {
            return;
        }
        Batch copy = race.second();
        if (copy == null) {
            idle.add(connection);
        } else {
            steered(connection, node).post(copy, body(copy), race::ended);
        }
    }

    /** With few idle connections, nearly every request would open a new one, just when the nodes have no time for handshakes. */
    private HttpConnection steered(HttpConnection taken, int node) {
        if (taken.home() != node && hasManyIdle()) {
            strays.add(taken);
            taken.moveTo(node);
        }
        return taken;
    }

    private boolean hasManyIdle() {
        return idle.size() > connections.size() / 4;
    }

    private @Nullable HttpConnection idleAt(int node) {
        for (HttpConnection connection : idle) {
            if (connection.home() == node && idle.remove(connection)) {
                return connection;
            }
        }
        return null;
    }

    /** If that node has no idle connection, it gets the one that has been idle longest. */
    private HttpConnection connectionTo(int node) throws InterruptedException {
        if (node == TenantRouter.ANY_NODE) {
            return idle.take();
        }
        HttpConnection own = idleAt(node);
        HttpConnection connection = own != null ? own : idle.take();
        connection.moveTo(node);
        return connection;
    }

    private ByteBuf body(Batch batch) {
        Bytes json = writers.get().write(batch);
        if (ThreadLocalRandom.current().nextDouble() < gzippedShare) {
            json = gzip(json);
        }
        return PooledByteBufAllocator.DEFAULT
                .directBuffer(json.length())
                .writeBytes(json.array(), json.offset(), json.length());
    }

    private static Bytes gzip(Bytes text) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new QuickGzip(packed)) {
            out.write(text.array(), text.offset(), text.length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Bytes.of(packed.toByteArray());
    }

    /** The usual level would cost the generator more than the cluster pays for the events. */
    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, 4096);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    @Override
    public void close() {
        connections.forEach(HttpConnection::giveUp);
        network.close();
        probes.close();
    }
}
