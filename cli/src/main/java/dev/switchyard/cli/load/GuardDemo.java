package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.local.Poll;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The demo's first act: a version that bills one rare event wrongly passes its shadow phase, and the guard puts it right. */
record GuardDemo(ScratchCluster cluster, long smallestS, Consumer<String> say) {
    static final String VERSION = "bad";

    static final String TENANT = "acme";
    private static final BigDecimal RIGHT = BigDecimal.valueOf(100);
    private static final String WRONG_FIELD =
            "[{\"name\": \"exports\", \"type\": \"exports\", \"value\": \"bytes\"}, " + LevelDemo.DEFINITION + "]";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** The rare event's window, when it first turned final and after the repair. */
    record Repair(Window window, BigDecimal sumBefore, long versionBefore, BigDecimal sumAfter, long versionAfter) {}

    Repair run() {
        say.accept("Deploying '" + VERSION
                + "', which reads the wrong field of one rare kind of event, and ramping it with the guard.");
        cluster.run(new Command.Deploy(VERSION, null, Map.of("meters", WRONG_FIELD)));
        cluster.run(new Command.RampStart(
                VERSION,
                List.of(25.0, 100.0),
                3600L,
                Command.By.BUCKETS,
                false,
                0,
                List.of(),
                List.of(TENANT),
                List.of()));
        await("the first step", () -> ramp().percent() > 0);
        Instant from = Objects.requireNonNull(ramp().steps().get(0).at());
        say.accept(
                "It matched v1 in shadow, and owns 25% from " + from + ". Now comes one rare event, of " + RIGHT + ".");
        Window window = Window.containing(smallestS, from.getEpochSecond());
        // Any sooner, and a large window that opens with it may have it repaired before anyone can read the wrong sum.
        await("the window's end", () -> cluster.api().status().logTime().getEpochSecond() >= window.endS());
        cluster.api()
                .post("/v1/events", event("exports", from, Map.of("value", RIGHT, "bytes", 100_000)), JsonNode.class);

        await("the event's total", () -> !read(window).totals().isEmpty());
        WindowTotals before = read(window);
        say.accept("  Its window turns final at %s, as version %d. It cannot seal so."
                .formatted(sum(before), before.state().version()));
        await("the guard's rollback", () -> ramp().phase() == Status.Phase.ROLLED_BACK);
        say.accept("The guard rolled back, with no operator: " + ramp().reason());
        await("the repair", () -> isRight(read(window)));
        WindowTotals after = read(window);
        say.accept("  It repaired the window, which is now %s, as version %d."
                .formatted(sum(after), after.state().version()));
        return new Repair(
                window,
                sum(before),
                before.state().version(),
                sum(after),
                after.state().version());
    }

    boolean sealedRight(Window window) {
        WindowTotals sealed = read(window);
        say.accept("The rare event's window " + (sealed.state().sealed() ? "sealed at " : "is not sealed, and shows ")
                + sum(sealed) + ".");
        return sealed.state().sealed() && isRight(sealed);
    }

    static Map<String, Object> event(String type, Instant time, Map<String, Object> data) {
        return Map.of(
                "specversion",
                "1.0",
                "id",
                time.toString(),
                "source",
                "demo",
                "subject",
                TENANT,
                "type",
                type,
                "time",
                time,
                "data",
                data);
    }

    private Status.Ramp ramp() {
        return Objects.requireNonNull(
                cluster.api().get("/v1/status", Status.class).ramp());
    }

    private WindowTotals read(Window window) {
        return cluster.api().window(window, TENANT, PATIENCE.dividedBy(2));
    }

    private static boolean isRight(WindowTotals window) {
        return sum(window).compareTo(RIGHT) == 0;
    }

    private static BigDecimal sum(WindowTotals window) {
        return window.totals().isEmpty()
                ? BigDecimal.ZERO
                : window.totals().get(0).sum();
    }

    private static void await(String what, BooleanSupplier done) {
        if (!Poll.until(PATIENCE, done)) {
            throw Failure.unknown("the demo waited in vain for " + what);
        }
    }
}
