package dev.switchyard.server.overload;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Has the runs of Java clients pass the {@link Turnstile}. One that has waited goes on in {@code loop}. */
public record ClientTurns(Turnstile turnstile, PartitionIngress next, Executor loop) implements PartitionIngress {
    /** An event takes about half the bytes that it would as JSON. */
    private static final long WORK_PER_BYTE = 2;

    @Override
    public CompletableFuture<Verdicts> submit(int partition, Bytes events) {
        long work = WORK_PER_BYTE * events.length();
        Turnstile.Pass atOnce = turnstile.tryEnter(work);
        if (atOnce != null) {
            return turnstile.use(atOnce, () -> next.submit(partition, events));
        }
        return turnstile
                .await(firstTenants(events), work, events.length())
                .thenComposeAsync(pass -> turnstile.use(pass, () -> next.submit(partition, events)), loop)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof Turnstile.Refused
                        ? CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED))
                        : CompletableFuture.failedFuture(failure));
    }

    private static List<String> firstTenants(Bytes events) {
        List<String> tenants = new ArrayList<>();
        try {
            EventReader reader = new EventReader(events);
            while (tenants.size() < Turnstile.SAMPLED_EVENTS && reader.next()) {
                tenants.add(reader.tenant());
            }
        } catch (MalformedException broken) {
            // Its leader will say so.
        }
        return tenants;
    }
}
