package dev.switchyard.load.send;

import dev.switchyard.client.ClientBuilder;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Acks;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends through the Java client. */
public final class ClientSender implements Sender {
    /** Flat out, the client's memory is always full, so more of it would only make each event wait longer. */
    private static final long FLAT_OUT_BYTES = 64L << 20;

    private final SwitchyardClient client;
    private final ThreadLocal<Function<Batch, EventBatch>> writers;

    public ClientSender(Endpoints endpoints, Population population, boolean flatOut, Acks acks, @Nullable String zone) {
        NameTable.OfLoad names = new NameTable.OfLoad(population);
        writers = ThreadLocal.withInitial(() -> population.fields() == Shape.Fields.BARE
                ? new BinaryEventWriter(names)::write
                : new UsageEventWriter(population)::write);
        ClientBuilder builder = SwitchyardClient.builder()
                .endpoints(endpoints)
                .giveUpAfter(Duration.ofDays(1))
                .storedAcks(acks == Acks.STORED)
                .zone(zone);
        client = (flatOut ? builder.memoryBytes(FLAT_OUT_BYTES) : builder).connect();
    }

    @Override
    public void send(Batch batch, Runnable done) throws InterruptedException {
        EventBatch events = writers.get().apply(batch);
        batch.sentNs = System.nanoTime();
        client.send(events).thenAccept(result -> {
            for (int i = 0; i < batch.size; i++) {
                batch.answer(i, result.verdict(i), result.loggedAtS(i));
                batch.inDoubt[i] = result.wasInDoubt(i);
            }
            done.run();
        });
    }

    @Override
    public void close() {
        client.close(Duration.ZERO);
    }
}
