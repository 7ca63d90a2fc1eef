package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The steps of tests in which one tenant's bill meets a bad version. Windows are 2s and 10s. */
record GuardedBills(TestCluster cluster) {
    static final String TENANT = "acme";

    HttpUser user() {
        return new HttpUser(cluster.api());
    }

    Instant now() {
        return cluster.status().logTime();
    }

    void send(int events, String meter, Instant time, Map<String, ?> data) {
        List<?> batch = Stream.generate(() -> HttpUser.event(TENANT, meter, time, data))
                .limit(events)
                .toList();
        user().sendNew(batch);
    }

    /** Meanwhile another tenant uses those meters, so that the guard has rows to compare. */
    void awaitUnderTraffic(String what, BooleanSupplier condition, String... meters) {
        await(what, () -> {
            user().send(Stream.of(meters)
                    .map(meter -> HttpUser.event("other", meter, now(), Map.of("value", 1)))
                    .toList());
            return condition.getAsBoolean();
        });
    }

    /** Starts a plan whose first step moves the tenant, and returns the candidate's first large window once that opens. */
    Window rampUntilItOwnsALargeWindow(String version, String... options) {
        List<String> command = new ArrayList<>(
                List.of("ramp", "start", version, "--steps", "50,100", "--first", TENANT, "--allow-unseen"));
        command.addAll(List.of(options));
        cluster.done(command.toArray());
        awaitUnderTraffic("the first step", () -> cluster.status().ramp().percent() > 0, "calls");
        return awaitLargeWindowFrom(cluster.status().ramp().steps().get(0).at());
    }

    Window awaitLargeWindowFrom(Instant from) {
        Window large =
                new Window(10, Window.containing(10, from.getEpochSecond() - 1).endS());
        user().awaitLogTime(start(large));
        return large;
    }

    void awaitPhase(Status.Phase phase) {
        await("the ramp is " + phase, () -> cluster.status().ramp().phase() == phase);
    }

    JsonNode read(Window window) {
        return user().get(window, "?tenant=" + TENANT);
    }

    JsonNode awaitFinal(Window window, String bill) {
        await(window + " shows " + bill, () -> bill(read(window)).equals(bill));
        return read(window);
    }

    JsonNode awaitSealed(Window window) {
        user().awaitSealed(window);
        return read(window);
    }

    /** Such as {@code v2: 300}: the owner, and the sum over all meters. */
    static String bill(JsonNode window) {
        BigDecimal sum = BigDecimal.ZERO;
        for (JsonNode row : window.path("totals")) {
            sum = sum.add(new BigDecimal(row.get("sum").asText()));
        }
        return window.at("/totals/0/owner").asText() + ": "
                + sum.stripTrailingZeros().toPlainString();
    }

    static Instant start(Window window) {
        return Instant.ofEpochSecond(window.startS());
    }

    static Window firstSmall(Window large) {
        return new Window(2, large.startS());
    }
}
