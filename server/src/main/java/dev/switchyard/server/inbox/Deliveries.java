package dev.switchyard.server.inbox;

import dev.switchyard.core.inbox.Delivery;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Leaders;
import dev.switchyard.routing.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes an inbox's deliveries to their homes, with one call a round to each leader or relay. It lives on the inbox's loop. */
public final class Deliveries {
    /** Whom to call for a log, and how. */
    public record Line(Leaders leaders, Carrier carrier) {}

    private record Gathered(Run run, Consumer<Verdicts> reply) {}

    private final Line line;
    private final Executor loop;
    private final Patience patience;
    private final Map<String, List<Gathered>> byAddress = new HashMap<>();

    Deliveries(Line line, Executor loop) {
        this.line = line;
        this.loop = loop;
        patience = new Patience(CompletableFuture.delayedExecutor(Patience.LOOK_MS, TimeUnit.MILLISECONDS, loop));
    }

    void add(Delivery delivery, Consumer<Verdicts> reply) {
        String address = line.leaders.leader(GroupId.partition(delivery.home()));
        if (address == null) {
            loop.execute(() -> reply.accept(Verdicts.of(Verdicts.Outcome.NOT_LEADER)));
            return;
        }
        if (byAddress.isEmpty()) {
            loop.execute(this::sendAll);
        }
        byAddress
                .computeIfAbsent(address, first -> new ArrayList<>())
                .add(new Gathered(new Run(delivery.home(), delivery.encode()), reply));
    }

    private void sendAll() {
        byAddress.forEach((address, all) ->
                Run.inRequests(all, each -> each.run.events().length(), request -> send(address, request)));
        byAddress.clear();
    }

    private void send(String address, List<Gathered> request) {
        List<CompletableFuture<Verdicts>> answers =
                line.carrier.carry(address, request.stream().map(Gathered::run).toList());
        for (int i = 0; i < answers.size(); i++) {
            Gathered sent = request.get(i);
            var unused = patience.await(sent.run.partition(), answers.get(i)).thenAcceptAsync(sent.reply, loop);
        }
    }
}
