package dev.switchyard.simulator;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.simulator.check.Decisions;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.simulator.world.Weather;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Random faults. Any number overlap. */
final class Faults {
    private final World world;
    private final Cluster cluster;
    private final ClockFaults clocks;
    private final List<Runnable> kinds = new ArrayList<>();
    private final Decisions decisions;
    private boolean healed;

    Faults(Simulation simulation) {
        cluster = simulation.cluster;
        world = cluster.world;
        decisions = simulation.referee.decisions;
        clocks = new ClockFaults(simulation);
        kinds.add(this::elect);
        // A run has only some kinds, so that the rarer effects of each get their turn.
        List.<Runnable>of(
                        this::crash,
                        this::freeze,
                        this::cut,
                        clocks::stepOne,
                        clocks::jumpAll,
                        this::outage,
                        this::slowFeed,
                        this::slowApply,
                        this::killWorkers,
                        this::upsetWorkers,
                        this::loseCommits,
                        this::slowCandidate,
                        this::fillLedger,
                        this::elect)
                .forEach(kind -> {
                    if (world.chance(0.6)) {
                        kinds.add(kind);
                    }
                });
    }

    void start(Machine timer, BooleanSupplier wanted) {
        world.weather = world.dwellsOnCorrections && world.chance(0.5) ? Weather.CALM : Weather.random(world);
        world.note(world.weather.toString());
        int gapMs = world.oneOf(world.dwellsOnCorrections ? List.of(3100, 9000) : List.of(900, 2300, 6100))
                / (1 + cluster.nodes.size() / 50);
        timer.every(
                gapMs,
                () -> !healed && wanted.getAsBoolean(),
                () -> world.oneOf(kinds).run());
    }

    /** Leaves every machine up and well, with a right clock. */
    void heal() {
        world.note("healing");
        healed = true;
        world.weather = Weather.CALM;
        clocks.heal();
        for (Node node : cluster.nodes) {
            node.feedDelayMs = 0;
            node.losesCommits = false;
            node.machine.applyDelayMs = 0;
            node.deadWorkers.clear();
            node.slowBuilds.clear();
            reconnect(node.machine);
            node.machine.thaw();
            restart(node.machine, false);
        }
    }

    private void elect() {
        // Control and the ledger come first, and get half of the elections.
        world.oneOf(world.chance(0.5) ? cluster.logs.subList(0, 2) : cluster.logs)
                .elect();
    }

    private void crash() {
        Node node = victim("crashes");
        Machine machine = node.machine;
        boolean emptyDisk = world.chance(0.3);
        if (emptyDisk) {
            clocks.restartMachine(node);
        }
        machine.crash();
        later(() -> restart(machine, emptyDisk));
    }

    private void freeze() {
        Machine machine = victim("freezes").machine;
        machine.freeze();
        later(machine::thaw);
    }

    private void cut() {
        Machine machine = victim("is cut off").machine;
        machine.deaf = world.chance(0.7);
        machine.mute = !machine.deaf || world.chance(0.6);
        later(() -> reconnect(machine));
    }

    private void outage() {
        if (world.chance(0.7)) {
            return;
        }
        long spanMs = world.oneOf(List.of(3_000L, 10_000L, 40_000L, 3_600_000L, 30 * 86_400_000L));
        boolean crashes = world.chance(0.5);
        world.note("every machine " + (crashes ? "is down" : "is frozen") + " for " + spanMs + " ms");
        world.skip(spanMs);
        if (crashes && world.chance(0.5)) {
            cluster.nodes.forEach(clocks::restartMachine);
        }
        if (crashes) {
            cluster.nodes.forEach(node -> node.machine.start(false));
        }
    }

    private void slowFeed() {
        // The ledger's leader then gets commits before their ticks and epochs.
        Replica<?> ledger = world.oneOf(cluster.ledgerReplicas()).log.leader();
        Node node = ledger == null || world.chance(0.5)
                ? world.oneOf(cluster.nodes)
                : cluster.nodes.stream()
                        .filter(each -> each.machine.equals(ledger.machine))
                        .findAny()
                        .orElseThrow();
        world.note(node.machine.name + " gets control's records late");
        node.feedDelayMs = world.between(500, 6000);
        later(() -> node.feedDelayMs = 0);
    }

    private void slowApply() {
        Machine machine = victim("applies its logs late").machine;
        machine.applyDelayMs = world.between(300, 3000);
        world.after(world.between(2000, 8000), () -> machine.applyDelayMs = 0);
    }

    private void killWorkers() {
        String version = "v" + world.between(1, 3);
        Node node = victim("loses its workers for " + version);
        node.deadWorkers.add(version);
        later(() -> node.deadWorkers.remove(version));
    }

    private void upsetWorkers() {
        Replica.anyLeader(world.oneOf(cluster.partitions), world).ifPresent(leader -> {
            world.note("the workers of " + leader.log.group + " stall, restart or turn zombie");
            switch (world.between(0, 3)) {
                case 0 -> leader.stallWorkers(world.between(1000, 15_000));
                case 1 -> leader.restartWorkers(world.chance(0.5));
                default -> leader.abandonWorkers(world.between(0, 6000), world.between(2000, 15_000));
            }
        });
    }

    /** For long enough that the guard notices, unless other faults confuse it. */
    private void slowCandidate() {
        Config config = decisions.state().config();
        Ramp ramp = config.ramp();
        if (ramp != null && ramp.livePlan() != null && ramp.step().percent() > 0) {
            String build = Objects.requireNonNull(config.builds().get(ramp.candidate()))
                    .id();
            world.note(build + " turns slow");
            cluster.nodes.forEach(node -> node.slowBuilds.add(build));
            world.after(30_000, () -> cluster.nodes.forEach(node -> node.slowBuilds.remove(build)));
        }
    }

    /** The workers carry on, so the ledger is next offered a commit that skips several ticks and their rows. */
    private void loseCommits() {
        Node node = victim("loses its workers' commits");
        node.losesCommits = true;
        // Longer than most faults: a short gap often holds only empty commits.
        world.after(world.between(2000, 8000), () -> node.losesCommits = false);
    }

    /** Healing does not undo it: a ledger that holds workers back must still let every window seal. */
    private void fillLedger() {
        LedgerReplica replica = world.oneOf(cluster.ledgerReplicas());
        world.note("the ledger on " + replica.machine.name + " is short of memory");
        replica.state().limitMemory(0);
    }

    private Node victim(String what) {
        Node node = world.oneOf(cluster.nodes);
        world.note(node.machine.name + " " + what);
        return node;
    }

    private void later(Runnable undo) {
        world.after(world.between(100, world.chance(0.15) ? 15_000 : 3000), undo);
    }

    private static void restart(Machine machine, boolean emptyDisk) {
        if (!machine.isUp()) {
            machine.start(emptyDisk);
        }
    }

    private static void reconnect(Machine machine) {
        machine.deaf = false;
        machine.mute = false;
    }
}
