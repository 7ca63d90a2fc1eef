package dev.switchyard.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.rows.Row;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.simulator.check.During;
import dev.switchyard.simulator.check.InvoicesAreExact.Invoice;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes invoices as users do, from {@code usage} and by the calls of {@code export}, and shows the referee those that it gets. */
final class Accountant {
    /** @param sizeS null for a period */
    record Wanted(String tenant, Window span, @Nullable Long sizeS, boolean allowIncomplete) {}

    /** Where the command would exit with 1 or 3. */
    private static final class NotNow extends RuntimeException {
        NotNow(Object why) {
            super(why.toString(), null, false, false);
        }
    }

    private final Simulation simulation;
    private final World world;
    private final Client client;

    Accountant(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        client = simulation.client;
    }

    void start(BooleanSupplier wanted) {
        client.machine.every(world.between(250, 700), wanted, () -> readUsage(choose()));
        world.scripts.start(client.machine, () -> {
            while (wanted.getAsBoolean()) {
                export(choose());
                world.scripts.sleep(world.between(100, 1500));
            }
        });
    }

    /** Mostly around a backfill, and often in windows that are about to seal. */
    Wanted choose() {
        List<Long> sizesS = simulation.settings.windowsS();
        Usage event = simulation.someEvent();
        long sizeS = world.oneOf(sizesS);
        long fromS = Window.containing(sizeS, event.timeS()).startS() - sizeS * world.oneOf(List.of(0, 0, 0, 1, 3));
        long untilS = Window.containing(sizeS, event.timeS()).endS() + sizeS * world.oneOf(List.of(0, 0, 0, 1, 3));
        return new Wanted(
                event.identity().tenant(),
                new Window(untilS - fromS, fromS),
                world.chance(0.3) ? sizeS : null,
                world.chance(simulation.cluster.charter.awaitsRestore() ? 0.7 : 0.2));
    }

    void readUsage(Wanted wanted) {
        long beganMs = world.nowMs();
        client.call(usage(wanted), reply -> {
            JsonNode usage = reply.isOk() ? reply.json() : null;
            if (usage != null && usage.path("sealed").asBoolean()) {
                check(wanted, true, rowsOf(usage, wanted.tenant), beganMs);
            }
        });
    }

    private static ApiCall usage(Wanted wanted) {
        return about("/v1/usage", wanted);
    }

    private static ApiCall about(String path, Wanted wanted) {
        ApiCall call = ApiCall.to(path)
                .with("tenant", wanted.tenant)
                .between(wanted.span.startS(), wanted.span.endS())
                .with("incomplete", wanted.allowIncomplete);
        return wanted.sizeS == null ? call : call.with("window", Durations.format(wanted.sizeS));
    }

    /** In a script. Returns why there is no invoice, or null if there is one. */
    @Nullable
    String export(Wanted wanted) {
        long beganMs = world.nowMs();
        try {
            List<WindowRun> tiles = WindowRun.tiles(
                    wanted.span.startS(),
                    wanted.span.endS(),
                    wanted.sizeS == null ? simulation.settings.windowsS() : List.of(wanted.sizeS));
            tiles.forEach(tile -> requireSettled(tile, wanted));

            JsonNode standing = fitStanding(wanted);
            List<Row> rows = wanted.sizeS == null
                    ? Row.merged(tiles.stream()
                            .map(tile -> rowsOf(tile, wanted, standing))
                            .toList())
                    : rowsOf(get(usage(wanted)).json(), wanted.tenant);

            check(wanted, !wanted.allowIncomplete, rows, beganMs);
            return null;
        } catch (NotNow refusal) {
            return refusal.getMessage();
        }
    }

    private void requireSettled(WindowRun tile, Wanted wanted) {
        Window span = new Window(tile.toS() - tile.fromS(), tile.fromS());
        for (JsonNode window : get(usage(new Wanted(wanted.tenant, span, tile.sizeS(), wanted.allowIncomplete)))
                .json()
                .required("windows")) {
            require(window.path("sealed").asBoolean() || window.path("settled").asBoolean(), window);
        }
    }

    /** With {@code --allow-incomplete} the command warns of a flaw and goes on, but then promises nothing, unless only windows are lost or levels in doubt. */
    private JsonNode fitStanding(Wanted wanted) {
        JsonNode standing = get(about("/v1/invoice-standing", wanted)).json();
        int allowed = wanted.allowIncomplete && standing.has("levels_in_doubt") ? 1 : 0;
        long flaws = standing.required("flaws")
                .valueStream()
                .filter(flaw -> !(wanted.allowIncomplete && flaw.asText().endsWith(Obstacles.LOST)))
                .count();
        require(!standing.has("awaited") && flaws <= allowed, standing);
        return standing;
    }

    private Bytes rowsOf(WindowRun tile, Wanted wanted, JsonNode standing) {
        return get(ApiCall.to("/v1/windows/{size}/{start}/adjusted-rows")
                        .with("size", Durations.format(tile.sizeS()))
                        .with("start", Instant.ofEpochSecond(tile.fromS()))
                        .with("windows", tile.count())
                        .with("through", standing.required("position").asLong())
                        .with("restatements", standing.path("restatements").asLong(Long.MAX_VALUE))
                        .with("tenant", wanted.tenant)
                        .with("incomplete", wanted.allowIncomplete))
                .body();
    }

    private static List<Row> rowsOf(JsonNode usage, String tenant) {
        List<Row> rows = new ArrayList<>();
        for (JsonNode total : usage.required("adjusted_totals")) {
            Aggregate aggregate =
                    Aggregate.valueOf(total.path("aggregate").asText("sum").toUpperCase(Locale.ROOT));
            JsonNode value = total.path(aggregate == Aggregate.SUM ? "sum" : "value");
            Map<String, String> dimensions = new TreeMap<>();
            total.path("dimensions")
                    .properties()
                    .forEach(each ->
                            dimensions.put(each.getKey(), each.getValue().asText()));
            rows.add(new Row(
                    tenant,
                    total.required("meter").asText(),
                    aggregate,
                    dimensions,
                    total.required("count").asLong(),
                    total.path("without_value").asLong(),
                    value.isTextual() ? new BigDecimal(value.asText()) : null));
        }
        return rows;
    }

    private void check(Wanted wanted, boolean complete, List<Row> rows, long beganMs) {
        simulation.referee.invoices.read(
                new Invoice(wanted.tenant, wanted.span, wanted.sizeS, complete, rows),
                new During(beganMs, world.nowMs()));
    }

    private ApiCall.Reply get(ApiCall call) {
        ApiCall.Reply reply = client.await(call);
        require(reply.isOk(), reply);
        return reply;
    }

    private static void require(boolean holds, Object otherwise) {
        if (!holds) {
            throw new NotNow(otherwise);
        }
    }
}
