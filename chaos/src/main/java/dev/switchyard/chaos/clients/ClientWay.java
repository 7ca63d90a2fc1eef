package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Entry.Identity;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.SendResult;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Sends through the Java client. */
record ClientWay(SwitchyardClient client, History history) implements Sender.Way {
    @Override
    public CompletableFuture<Send> send(List<Event> events) throws InterruptedException {
        long beginUs = history.nowUs();
        List<CompletableFuture<Attempt>> attempts = new ArrayList<>();
        for (Event event : events) {
            Identity id = event.identity();
            UsageEvent usage =
                    UsageEvent.of(id.tenant(), id.meter(), id.source(), id.id(), event.time(), event.value());
            if (id.meter().equals(Gauge.TYPE)) {
                usage = usage.withData(Gauge.dataOf(event));
            }
            attempts.add(client.send(usage).thenApply(result -> attempt(event, result)));
        }
        return CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> new Send(
                        history.since(beginUs),
                        Send.JAVA_CLIENT,
                        0,
                        attempts.stream().map(CompletableFuture::join).toList()));
    }

    private static Attempt attempt(Event event, SendResult result) {
        Instant loggedAt = Objects.requireNonNullElse(
                result.loggedAt(), Objects.requireNonNullElse(result.loggedBy(), Instant.EPOCH));
        return new Attempt(
                event, result.verdict(), loggedAt.getEpochSecond(), result.wasInDoubt(), result.mayHaveCounted());
    }
}
