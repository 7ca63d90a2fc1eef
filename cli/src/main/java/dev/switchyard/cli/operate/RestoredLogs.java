package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.conversion.archive.Reliving;
import dev.switchyard.conversion.archive.RunTaken;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A new cluster's logs, over HTTP. Each has a few calls under way, so that some are judged while others are stored. */
final class RestoredLogs implements Reliving.Logs, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final long MOST_PAUSE_MS = 200;
    private static final int CALLS_A_LOG = 4;

    private final ClusterApi api;
    private final long backup;
    private final int logs;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Deque<CompletableFuture<Void>> underWay = new ArrayDeque<>();
    private final Map<Integer, CompletableFuture<Void>> lastArrivals = new HashMap<>();
    private final AtomicLong refused = new AtomicLong();

    RestoredLogs(ClusterApi api, String sha256, int logs) {
        this.api = api;
        this.logs = logs;
        backup = HexFormat.fromHexDigitsToLong(sha256, 0, 16);
    }

    void execute(Command command) {
        api.postRepeatable("/v1/restore/past", Json.encode(command).copy(), JsonNode.class);
    }

    @Override
    public void feedTicksThrough(long timeS) {
        execute(new Command.FeedTicks(timeS));
    }

    @Override
    public void send(int log, long atS, Bytes run) {
        String path = "/v1/restore/events?log=" + log + "&at=" + atS;
        track(CompletableFuture.runAsync(
                () -> repeat(() -> {
                    RunTaken taken = api.postRepeatable(path, run.copy(), RunTaken.class);
                    refused.addAndGet(taken.refused());
                    return Optional.ofNullable(taken.again());
                }),
                threads));
    }

    @Override
    public void remember(int log, long position, CarriedIdentities identities) {
        byte[] arrival = new Arrival(backup, position, logs, identities)
                .write(new Encoder())
                .bytes()
                .copy();
        Runnable offer = () -> repeat(
                () -> Optional.of(api.postRepeatable(
                                "/v1/restore/identities?log=" + log, arrival, IdentityTransfer.Progress.class))
                        .filter(progress -> progress.position() < position)
                        .map(
                                full ->
                                        "a node has no room for more identities; add nodes, or shorten `switchyard retention --remember`"));
        CompletableFuture<Void> taken = lastArrivals
                .getOrDefault(log, CompletableFuture.completedFuture(null))
                .thenRunAsync(offer, threads);
        lastArrivals.put(log, taken);
        track(taken);
    }

    /** The call gives the reason why it must be made again. */
    private static void repeat(Supplier<Optional<String>> call) {
        long beganNs = System.nanoTime();
        for (Optional<String> again = call.get(); again.isPresent(); again = call.get()) {
            long waitedNs = System.nanoTime() - beganNs;
            if (waitedNs > PATIENCE.toNanos()) {
                throw Failure.unknown(again.get());
            }
            LockSupport.parkNanos(Math.min(waitedNs / 4, TimeUnit.MILLISECONDS.toNanos(MOST_PAUSE_MS)));
        }
    }

    private void track(CompletableFuture<Void> call) {
        underWay.add(call);
        awaitAllBut(CALLS_A_LOG * logs);
    }

    @Override
    public void await() {
        awaitAllBut(0);
    }

    private void awaitAllBut(int count) {
        try {
            while (underWay.size() > count) {
                underWay.remove().join();
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Ends the restore, and waits, so that a script which goes on to send meets no log that is still in the past. */
    void catchUpWith(Instant present) {
        feedTicksThrough(Past.ALL);
        IntStream.range(0, logs).forEach(log -> send(log, present.getEpochSecond(), Bytes.EMPTY));
        await();
    }

    /** How many events the logs would not count. */
    long refused() {
        return refused.get();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
