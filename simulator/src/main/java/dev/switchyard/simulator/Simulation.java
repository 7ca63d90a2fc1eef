package dev.switchyard.simulator;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.world.RealFiles;
import dev.switchyard.simulator.world.World;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A cluster, its client and its referee. */
final class Simulation {
    /** A whole hour. */
    static final long START_MS = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();

    /** Workers run the same job whatever their jar. */
    static final FirstJob FIRST_JOB = FirstJob.of(new byte[] {'P', 'K'}, Map.of());

    private static final List<List<Long>> WINDOW_SIZES =
            List.of(List.of(2L), List.of(2L, 6L), List.of(2L, 4L, 12L), List.of(3L, 9L), List.of(5L, 10L));

    /** One seed in so many keeps identities in the production store, on real files. */
    static final int REAL_FILES_EVERY = 25;

    final World world;
    final Settings settings;
    final Referee referee;
    final Cluster cluster;
    final Client client;

    Simulation(World world, Settings settings, Retention retention, int nodes) {
        this.world = world;
        this.settings = settings;
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(number -> new Member("node-" + number, "host-" + number, 7400, null))
                .toList();
        long keyHigh = world.random.nextLong();
        long keyLow = world.random.nextLong();
        Charter charter = new Charter(
                Charter.FORMAT,
                "simulated",
                "",
                keyHigh,
                keyLow,
                "",
                settings,
                retention,
                false,
                members,
                false,
                FIRST_JOB);
        referee = new Referee(world, charter);
        cluster = new Cluster(
                world,
                charter,
                referee::committed,
                () -> referee.ledger().reads().sealedThroughS());
        client = new Client(cluster, referee);
        world.note(nodes + " nodes, " + settings + ", " + retention);
    }

    /** A small cluster whose settings the seed chooses. */
    static Simulation of(long seed, Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        World world = new World(random, START_MS + random.nextInt(60_000), trace);
        world.files = seed % REAL_FILES_EVERY == 0 ? new RealFiles() : null;
        int shards = world.oneOf(List.of(1, 1, 2, 3));
        int perShard = world.between(1, shards == 1 ? 4 : 2);
        Settings settings = new Settings(
                world.oneOf(WINDOW_SIZES),
                world.between(1, 10),
                world.between(0, 8),
                world.between(0, 4),
                shards * perShard * (1 + (int) Math.floorMod(seed, 3L)) + shards * (int) (seed & 1),
                world.between(1, perShard),
                world.oneOf(List.of(1, 1, 3, 5, 15)),
                shards,
                shards * perShard);
        settings = world.chance(0.4) ? withRoomToSplit(settings) : settings;
        Map<Long, Long> windowsKeptS = world.chance(0.2) ? Map.of(settings.smallestS(), 10L) : Map.of();
        Retention retention = new Retention(world.oneOf(List.of(0, 0, 10, 600)), windowsKeptS);
        return new Simulation(world, settings, retention, world.between(3, 5));
    }

    private static Settings withRoomToSplit(Settings settings) {
        int logs = settings.logs();
        // Half of them start each tenant in one log, and spread it with each split.
        Settings roomy = settings.latenessS() % 2 == 0
                ? settings.withPartitions(logs * 4).withSpread(4, logs)
                : settings.withPartitions(logs * 4 + settings.ledgerShards());
        return roomy.withLedgerShards(settings.ledgerShards());
    }

    /** Runs traffic, commands and faults for that long, and then demands a full recovery. Throws if a promise breaks. */
    void run(long troubleMs) {
        try (RealFiles unused = world.files) {
            troubleAndRecover(troubleMs);
        }
    }

    private void troubleAndRecover(long troubleMs) {
        AtomicBoolean troubled = new AtomicBoolean(true);
        Faults faults = new Faults(this);
        faults.start(client.machine, troubled::get);
        new Traffic(world, settings, client).start(troubled::get);
        new Operator(world, settings, client, referee.decisions).start(troubled::get);
        if (settings.partitions() > settings.logs()) {
            client.machine.every(world.between(5_000, 25_000), troubled::get, cluster::split);
        }
        world.runFor(troubleMs);
        troubled.set(false);
        faults.heal();
        new Recovery(this).demand();
    }
}
