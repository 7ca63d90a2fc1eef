package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Asks logs' leaders whether every event that was answered {@code adjusted} is in the adjustments, as an invoice needs. */
public final class BackfillBacklog {
    /** A log's number, the count of logs and perhaps a bucket, answered by whether the ledger has all their backfills. */
    public static final int METHOD = 86;

    /** How long a log's leader waits for that. */
    public static final Duration PATIENCE = Duration.ofSeconds(2);

    private final GroupCaller caller;
    private final RemoteAdjustments adjustments;
    private final Settings settings;
    private final AtomicInteger knownLogs;

    /** @param width of the bucket that was asked about */
    private record Said(int behind, int width) {
        static Said decode(Bytes reply) {
            Decoder in = new Decoder(reply);
            return new Said(in.getBoolean() ? 0 : 1, in.getInt());
        }

        Said and(Said other) {
            return new Said(behind + other.behind, Math.max(width, other.width));
        }
    }

    BackfillBacklog(GroupCaller caller, RemoteAdjustments adjustments, Settings settings) {
        this.caller = caller;
        this.adjustments = adjustments;
        this.settings = settings;
        knownLogs = new AtomicInteger(settings.logs());
    }

    public CompletableFuture<Integer> logsBehind() {
        return adjustments
                .cut()
                .thenCompose(cut -> ask(
                        IntStream.range(0, cut.cursors().size()), cut.cursors().size(), Bytes.EMPTY))
                .thenApply(Said::behind);
    }

    /** Of those that can hold the tenant's events. A log that has split since they were counted says that it is behind. */
    public CompletableFuture<Integer> logsBehind(String tenant) {
        int bucket = Partitioner.bucket(tenant);
        int guess = knownLogs.get();
        return behind(bucket, guess)
                .thenCompose(behind -> behind == 0
                        ? CompletableFuture.completedFuture(0)
                        : adjustments.cut().thenCompose(cut -> {
                            int logs = knownLogs.accumulateAndGet(cut.cursors().size(), Math::max);
                            return logs == guess ? CompletableFuture.completedFuture(behind) : behind(bucket, logs);
                        }));
    }

    private CompletableFuture<Integer> behind(int bucket, int logs) {
        return behind(bucket, logs, 1);
    }

    /** No other log takes an event of the bucket before one of these has applied the widening, and so would tell of it. */
    private CompletableFuture<Integer> behind(int bucket, int logs, int width) {
        return ask(
                        logsOf(bucket, settings, logs, width),
                        logs,
                        new Encoder().putVarint(bucket).bytes())
                .thenCompose(said -> said.width > width
                        ? behind(bucket, logs, said.width)
                        : CompletableFuture.completedFuture(said.behind));
    }

    /** An event stays in the log that took it, so the logs from before each split count too. */
    public static IntStream logsOf(int bucket, Settings settings, int logs, int width) {
        return IntStream.iterate(settings.logs(), count -> count <= logs, count -> 2 * count)
                .flatMap(count -> settings.partitioner().withLogs(count).places(bucket, width, settings.ledgerShards()))
                .distinct();
    }

    private CompletableFuture<Said> ask(IntStream logs, int count, Bytes bucket) {
        return logs.mapToObj(log -> caller.call(
                                GroupId.partition(log),
                                METHOD,
                                PATIENCE.multipliedBy(3),
                                new Encoder()
                                        .putVarint(log)
                                        .putVarint(count)
                                        .putRaw(bucket)
                                        .bytes())
                        .thenApply(Said::decode))
                .reduce(
                        CompletableFuture.completedFuture(new Said(0, 1)),
                        (some, more) -> some.thenCombine(more, Said::and));
    }
}
