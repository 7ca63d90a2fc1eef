package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random events and reads. Both crowd the boundaries, where mistakes show. */
final class Traffic {
    /** Shares tenant 0's bucket, so that a correction of one can spoil the other. */
    private static final int NEIGHBOUR = IntStream.iterate(1, i -> i + 1)
            .filter(i -> Partitioner.bucket("tenant-" + i) == Partitioner.bucket("tenant-0"))
            .findFirst()
            .orElseThrow();

    static final String RARE_METER = "exports";
    /** How the ids of a few events start. */
    static final String RARE_ID = "rare-";
    /** How the ids start of events that are sent after their smallest window has closed. */
    static final String LATE_ID = "late-";

    private static final List<String> METERS = List.of("calls", "bytes");
    private static final long SECOND = EventFormat.NANOS_PER_SECOND;

    private final World world;
    private final Settings settings;
    private final Client client;
    private final List<Window> restated;
    private final int tenants;
    /** In order, without repeats. */
    final List<Usage> sent = new ArrayList<>();

    /** Those of them that were sent as backfills, and too late. */
    final List<Usage> backfills = new ArrayList<>();

    private boolean backfilling;
    private @Nullable StoredAcks stored;

    Traffic(World world, Settings settings, Client client, List<Window> restated) {
        this.restated = restated;
        this.world = world;
        this.settings = settings;
        this.client = client;
        tenants = settings.logs() * world.oneOf(List.of(1, 4, 12));
    }

    /** Most live events then ask for stored acks. */
    void sendThrough(StoredAcks sender) {
        stored = sender;
    }

    void start(BooleanSupplier wanted) {
        client.machine.every(world.between(300, 900), wanted, this::send);
        client.machine.every(world.between(200, 600), wanted, this::read);
    }

    /** Has control spread a few of the tenants over more logs, as it would if they were large. */
    void widen() {
        Map<Integer, Integer> widths = new TreeMap<>();
        for (int left = world.between(1, 3); left > 0; left--) {
            widths.put(Partitioner.bucket(tenant()), world.oneOf(List.of(2, 2, 4, 8)));
        }
        client.command(new Command.Widen(widths), outcome -> {});
    }

    private void send() {
        backfilling = world.chance(0.25);
        List<Usage> batch = Stream.generate(this::next)
                .limit(world.between(1, 4 + settings.logs()))
                .toList();
        if (stored != null && !backfilling && world.chance(0.8)) {
            stored.send(batch);
        } else {
            client.send(batch, backfilling, (event, verdict) -> {});
        }
    }

    private Usage next() {
        if (!sent.isEmpty() && world.chance(0.15)) {
            int back = world.oneOf(List.of(60, 60, 200, sent.size()));
            Usage original = sent.get(world.between(Math.max(0, sent.size() - back), sent.size() - 1));
            return world.chance(0.7) ? original : new Usage(original.identity(), timeNanos(), value());
        }
        // The same short id turns up under other tenants, meters and sources.
        String id = world.chance(0.5)
                ? new UUID(world.random.nextLong(), world.random.nextLong()).toString()
                : "e" + sent.size() / 4;
        String meter = world.chance(0.03) ? RARE_METER : world.oneOf(METERS);
        String tenant = world.chance(0.005) ? "" : tenant();
        long timeNanos = timeNanos();
        boolean late =
                settings.closesAtS(Window.containing(settings.smallestS(), timeNanos / SECOND)) < world.realMs() / 1000;
        String mark = late ? LATE_ID : world.chance(0.015) ? RARE_ID : "";
        Usage event = new Usage(
                new Usage.Identity(tenant, meter, "edge-" + world.between(1, 2), mark + id), timeNanos, value());
        sent.add(event);
        if (backfilling && event.timeS() < world.realMs() / 1000 - settings.latenessS()) {
            backfills.add(event);
        }
        return event;
    }

    private String tenant() {
        int number = world.chance(0.3) ? 0 : world.between(1, tenants);
        return "tenant-" + (number % 4 == 1 ? NEIGHBOUR : number);
    }

    private long timeNanos() {
        long nowS = world.realMs() / 1000;
        if (backfilling && !restated.isEmpty() && world.chance(0.4)) {
            Window span = world.oneOf(restated);
            return span.startS() * SECOND + world.random.nextLong(span.sizeS() * SECOND);
        }
        if (backfilling && world.chance(0.5)) {
            return (nowS - settings.latenessS()) * SECOND - world.random.nextLong(world.oneOf(List.of(3, 60)) * SECOND);
        }
        return switch (world.between(0, 9)) {
            case 0, 1 -> world.realMs() * 1_000_000 - world.random.nextLong((settings.latenessS() + 2) * SECOND);
            case 2, 3 -> world.realMs() * 1_000_000 + world.random.nextLong((settings.maxFutureS() + 2) * SECOND);
            case 4 -> beside(nowS - settings.latenessS());
            case 5 -> beside(nowS + settings.maxFutureS());
            case 6 ->
                beside(Window.containing(settings.smallestS(), nowS + world.between(0, 2))
                        .startS());
            default -> world.realMs() * 1_000_000;
        };
    }

    private long beside(long timeS) {
        return timeS * SECOND + world.between(-1, 1);
    }

    private @Nullable BigDecimal value() {
        return switch (world.between(0, 9)) {
            case 0 -> null;
            case 1, 2 -> BigDecimal.valueOf(world.between(-100_000, 100_000), world.between(0, 18));
            case 3 -> BigDecimal.valueOf(world.random.nextLong() / 10);
            case 4 -> BigDecimal.valueOf(world.random.nextLong(), world.between(-15, 38));
            default -> BigDecimal.valueOf(world.between(0, 5000));
        };
    }

    private void read() {
        long sizeS = world.oneOf(settings.windowsS());
        long nowS = world.realMs() / 1000;
        if (world.chance(0.3)) {
            client.readOwners(Window.containing(sizeS, nowS + world.between(-3, 1)));
        } else {
            long agoS = sizeS + settings.graceS() + world.between(-1, (int) settings.latenessS() + 3);
            client.read(Window.containing(sizeS, nowS - agoS), world.chance(0.3) ? tenant() : null, view -> {});
        }
    }
}
