package dev.switchyard.server.ingest;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three fresh nodes, of which the first leads every group. */
@Timeout(60)
abstract class IngestFixture {
    MockNodes cluster;
    MockNodes.Node first;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = new MockNodes(folder);
        first = cluster.nodes.get(0);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    static UsageEvent event(int id) {
        return UsageEvent.of("tenant-" + id % 50, "calls", "edge", "id-" + id, MockNodes.NOW, id);
    }

    static EventBatch batch(int from, int to) {
        EventBatch batch = new EventBatch();
        IntStream.range(from, to).forEach(id -> batch.add(event(id)));
        return batch;
    }

    CompletableFuture<BatchResult> post(int node, int from, int to, Instant time) {
        List<UsageEvent> events =
                IntStream.range(from, to).mapToObj(IngestFixture::event).toList();
        return cluster.nodes.get(node).ingest.gateway().submit(run(events, time), to - from);
    }

    static Bytes run(List<UsageEvent> events, Instant time) {
        Encoder run = new Encoder();
        for (UsageEvent event : events) {
            EventFormat.write(
                    run,
                    EventFormat.nanos(time.getEpochSecond(), 0),
                    Bytes.utf8(event.tenant()),
                    Bytes.utf8(event.meter()),
                    Bytes.utf8(event.source()),
                    Bytes.utf8(event.id()),
                    new Amount().set(Long.parseLong(event.id().substring("id-".length())), 0),
                    Bytes.EMPTY);
        }
        return run.bytes();
    }

    /** From now on the first node accepts events and never says so. */
    void swallowAnswers() {
        first.ingress = (partition, events) -> {
            first.judge(partition, events);
            return new CompletableFuture<>();
        };
    }

    static CompletableFuture<Verdicts> answer(Verdicts.Outcome outcome) {
        return CompletableFuture.completedFuture(Verdicts.of(outcome));
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
