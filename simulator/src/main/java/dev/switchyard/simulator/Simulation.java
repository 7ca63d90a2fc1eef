package dev.switchyard.simulator;

import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Books;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.check.Violation;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.world.RealFiles;
import dev.switchyard.simulator.world.Scripts;
import dev.switchyard.simulator.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster, its client and its referee. */
final class Simulation {
    /** A whole hour. */
    static final long START_MS = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();

    /** Workers run the same job whatever their jar. */
    private static final byte[] FIRST_JAR = {'P', 'K'};

    static final FirstJob FIRST_JOB = FirstJob.of(FIRST_JAR, Map.of());

    private static final List<Map<String, String>> FIRST_SETTINGS = List.of(
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of("gauges", "on"),
            Map.of("gauges", "on"),
            Map.of("users", "name "));

    private static final List<List<Long>> WINDOW_SIZES = List.of(
            List.of(2L),
            List.of(2L, 6L),
            List.of(2L, 4L, 12L),
            List.of(3L, 9L),
            List.of(5L, 10L),
            List.of(2L, 20L),
            List.of(3L, 60L));

    /** One seed in so many keeps identities in the production store, on real files. */
    static final int REAL_FILES_EVERY = 25;

    private static final long LIMIT_MS = 120_000;

    final World world;
    final Settings settings;
    final Referee referee;
    final Cluster cluster;
    final Client client;

    /** The spans that an operator has lately begun to restate. */
    final List<Window> restated = new ArrayList<>();

    /** How much long work an operator still waits for. */
    int followedWork;

    /** Null unless senders ask for stored acks. */
    @Nullable
    StoredAcks stored;

    /** Null unless it was restored. */
    private final @Nullable Simulation earlier;

    private @Nullable Traffic traffic;
    private @Nullable LateBiller lateBiller;
    private boolean troubled;

    Simulation(World world, Settings settings, Retention retention, int nodes) {
        this(world, settings, retention, nodes, Map.of(), null, null);
    }

    Simulation(
            World world,
            Settings settings,
            Retention retention,
            int nodes,
            Map<String, String> firstJob,
            @Nullable Simulation earlier,
            Books.@Nullable Backup backup) {
        this.earlier = earlier;
        this.world = world;
        this.settings = settings;
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(number -> new Member("node-" + number, "host-" + number, 7400, null))
                .toList();
        long keyHigh = world.random.nextLong();
        long keyLow = world.random.nextLong();
        Charter charter = new Charter(
                world.charterFormat,
                world.archives ? "founded-at-" + world.nowMs() : "simulated",
                "",
                keyHigh,
                keyLow,
                "",
                settings,
                retention,
                false,
                members,
                earlier != null,
                FirstJob.of(FIRST_JAR, firstJob));
        referee = new Referee(world, charter, backup);
        cluster = new Cluster(world, charter, referee::committed, referee::offering);
        client = new Client(cluster, referee);
        stored = earlier == null || earlier.stored == null ? null : new StoredAcks(this);
        world.note(nodes + " nodes, " + settings + ", " + retention);
    }

    /** One that goes on from the archive of a lost one. */
    Simulation(Simulation lost, Referee referee, Cluster cluster) {
        earlier = lost;
        world = lost.world;
        settings = lost.settings;
        this.referee = referee;
        this.cluster = cluster;
        client = new Client(cluster, referee);
        stored = lost.stored == null ? null : new StoredAcks(this);
    }

    /** A small cluster whose settings the seed chooses. */
    static Simulation of(long seed, Consumer<String> trace) {
        return of(seed, Charter.FORMAT, trace);
    }

    static Simulation of(long seed, int charterFormat, Consumer<String> trace) {
        return of(seed, world -> world.charterFormat = charterFormat, trace);
    }

    static Simulation of(long seed, Consumer<World> setUp, Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        World world = new World(random, START_MS + random.nextInt(60_000), trace);
        setUp.accept(world);
        world.files = seed % REAL_FILES_EVERY == 0 ? new RealFiles() : null;
        world.dwellsOnCorrections = world.chance(0.4);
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
        Retention retention =
                new Retention(world.dwellsOnCorrections ? 600 : world.oneOf(List.of(0, 0, 10, 600)), windowsKeptS);
        Simulation simulation = new Simulation(
                world, settings, retention, world.between(3, 5), world.oneOf(FIRST_SETTINGS), null, null);
        simulation.stored = StoredAcks.areAskedForIn(seed) ? new StoredAcks(simulation) : null;
        return simulation;
    }

    private static Settings withRoomToSplit(Settings settings) {
        int logs = settings.logs();
        // Half of them start each tenant in one log, and spread it with each split.
        Settings roomy = settings.latenessS() % 2 == 0
                ? settings.withPartitions(logs * 4).withSpread(4, logs)
                : settings.withPartitions(logs * 4 + settings.ledgerShards());
        return roomy.withLedgerShards(settings.ledgerShards());
    }

    /**
     * Runs traffic, commands and faults for that long, and then demands a full recovery. Throws if a promise breaks.
     */
    void run(long troubleMs) {
        run(troubleMs, 0);
    }

    /** Likewise, but it may first be backed up and restored into another cluster, once or twice. Returns the last cluster. */
    Simulation runAndMove(long troubleMs) {
        return run(troubleMs, world.oneOf(List.of(0, 0, 0, 0, 1, 1, 2)));
    }

    private Simulation run(long troubleMs, int moves) {
        try (RealFiles unusedFiles = world.files;
                Scripts unusedScripts = world.scripts) {
            Simulation current = this;

            for (int left = moves; ; left--) {
                Faults faults = current.startTrouble();
                world.runFor(moves == 0 ? troubleMs : troubleMs * world.between(3, 6) / 10);
                if (left == 0) {
                    current.recover(faults);
                    return current;
                }
                current = world.chance(0.3) ? current.moveAsPlanned(faults) : current.moveAfterLoss(faults);
            }
        }
    }

    Faults startTrouble() {
        troubled = true;
        Faults faults = new Faults(this);
        faults.start(client.machine, () -> troubled);
        traffic = new Traffic(world, settings, client, restated);
        traffic.start(() -> troubled);
        if (stored != null) {
            traffic.sendThrough(stored);
            stored.startTrouble(() -> troubled, earlier == null && !world.archives);
        }
        new Operator(world, settings, client, referee.decisions).start(() -> troubled, earlier != null);
        new Accountant(this).start(() -> troubled);
        lateBiller = new LateBiller(this).watch();
        lateBiller.start(() -> troubled);
        if (world.dwellsOnCorrections || world.chance(0.3)) {
            new Restater(this).start(() -> troubled);
        }
        if (settings.partitions() > settings.logs()) {
            client.machine.every(world.between(5_000, 25_000), () -> troubled, cluster::split);
        }
        if (settings.partitions() > settings.ledgerShards() && world.chance(0.5)) {
            client.machine.every(world.between(3_000, 20_000), () -> troubled, traffic::widen);
        }
        return faults;
    }

    void recover(Faults faults) {
        troubled = false;
        faults.heal();
        if (lateBiller != null) {
            lateBiller.billAll();
        }
        new Recovery(this).demand();
    }

    Simulation moveAsPlanned(Faults faults) {
        return moveAsPlanned(faults, cluster.charter.firstJob().settings());
    }

    Simulation moveAsPlanned(Faults faults, Map<String, String> firstJob) {
        recover(faults);
        client.command(new Command.Close(), closed -> {});
        Mover.File file = backUp(start -> start.unsealed() == 0 && Boolean.TRUE.equals(start.closed()));
        stop();
        Simulation next = successor(file, firstJob);
        new Mover(next).restore(file, true);
        return next;
    }

    /** The backup is from any moment. The old cluster may go on for a while, even once the new one is founded. */
    Simulation moveAfterLoss(Faults faults) {
        boolean allowIncomplete = world.chance(0.4);
        if (allowIncomplete && world.chance(0.6)) { // Other faults seldom silence a log just when it has backfills.
            IntStream.range(0, settings.logs()).filter(log -> world.chance(0.7)).forEach(cluster.silentToBackups::add);
        }
        CompletableFuture<Mover.File> taken =
                new Mover(this).backUp(start -> allowIncomplete || start.silentLogs() == 0);
        world.runUntil(taken::isDone, 100, 10_000);
        faults.heal();
        await("a backup", taken::isDone);
        Simulation next = successor(taken.join(), cluster.charter.firstJob().settings());
        if (world.chance(0.5)) {
            next.client.command(new Command.Reopen(), opened -> {});
        }
        world.runFor(world.oneOf(List.of(0, 0, 3_000, 12_000)));
        stop();
        new Mover(next).restore(taken.join(), false);
        return next;
    }

    private Mover.File backUp(Predicate<BackupRecord.Start> wanted) {
        CompletableFuture<Mover.File> taken = new Mover(this).backUp(wanted);
        await("a backup that holds every event", taken::isDone);
        return taken.join();
    }

    private Simulation successor(Mover.File file, Map<String, String> firstJob) {
        world.note("founding a cluster that awaits a restore");
        Simulation next = new Simulation(
                world, settings, cluster.charter.retention(), world.between(3, 5), firstJob, this, file.origin());
        await("the new cluster's first tick", () -> next.referee.ledger().timeS() > 0);
        return next;
    }

    void stop() {
        world.note("the old cluster stops");
        troubled = false;
        client.machine.destroy();
        cluster.nodes.forEach(node -> node.machine.destroy());
    }

    void await(String what, BooleanSupplier done) {
        Violation.unless(world.runUntil(done, 370, LIMIT_MS), "waited %d s for %s", LIMIT_MS / 1000, what);
    }

    /** One that was sent here or to an earlier cluster: often a backfill, and often a recent one. */
    Usage someEvent() {
        if (earlier != null && (traffic == null || traffic.sent.isEmpty() || world.chance(0.4))) {
            return earlier.someEvent();
        }
        List<Usage> all = traffic == null
                ? List.of()
                : world.chance(0.6) && !traffic.backfills.isEmpty() ? traffic.backfills : traffic.sent;
        if (!restated.isEmpty() && world.chance(0.5)) {
            Window span = restated.get(restated.size() - 1);
            all = all.stream()
                    .filter(each -> span.startS() <= each.timeS() && each.timeS() < span.endS())
                    .toList();
        }
        Usage event = all.isEmpty()
                ? null
                : all.get(world.between(world.chance(0.6) ? Math.max(0, all.size() - 12) : 0, all.size() - 1));
        return event == null || event.identity().tenant().isEmpty()
                ? new Usage(new Usage.Identity("tenant-0", "", "", ""), world.realMs() * 1_000_000, null)
                : event;
    }
}
