package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.simulator.check.StoredEventsCount;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A sender that asks for stored acks, the faults that only inboxes meet, and what must hold once those end. */
final class StoredAcks {
    private static final long PATIENCE_MS = 2000;
    private static final long CHECK_EVERY_MS = 200;

    /** Longer than any run, so that only closing stops such an inbox. */
    static final long NEVER_IDLE_MS = 100L * 86_400_000;

    /** An entry in doubt may turn up this much later. */
    private static final long STRAGGLES_S = 3;

    final StoredEventsCount promises;

    private final Simulation simulation;
    private final World world;
    private final Cluster cluster;
    private final Machine machine;
    private int unanswered;

    StoredAcks(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        cluster = simulation.cluster;
        machine = simulation.client.machine;
        promises = new StoredEventsCount(simulation.referee);
        machine.every(CHECK_EVERY_MS, () -> true, promises::check);
    }

    /** Two seeds in seven, which is prime to all else that a seed's number decides. */
    static boolean areAskedForIn(long seed) {
        return seed % 7 == 0 || seed % 7 == 3;
    }

    /** To any node. What is not stored goes to its home, and what has no answer goes again. */
    void send(List<Usage> events) {
        events.forEach(simulation.referee.events::sent);
        unanswered++;
        Node node = world.oneOf(cluster.nodes);
        machine.<Receipt>call(
                node.machine,
                PATIENCE_MS,
                reply -> node.inboxes.store(
                        Usage.encode(events), notingPromises(events).andThen(reply)),
                receipt -> {
                    unanswered--;
                    sendHome(IntStream.range(0, events.size())
                            .filter(place -> !receipt.stored().get(place))
                            .mapToObj(events::get)
                            .toList());
                },
                () -> {
                    unanswered--;
                    send(events);
                });
    }

    private Consumer<Receipt> notingPromises(List<Usage> events) {
        return receipt -> receipt.stored().stream().forEach(place -> {
            world.note("stored until " + receipt.loggedByS() + ": " + events.get(place));
            promises.stored(events.get(place), receipt.loggedByS(), world.realMs() / 1000);
        });
    }

    private void sendHome(List<Usage> rest) {
        simulation.client.send(rest, (event, verdict) -> {});
    }

    /** @param mayClose false in a cluster that awaits a restore, which alone may open it, or that may be lost while it is closed */
    void startTrouble(BooleanSupplier wanted, boolean mayClose) {
        cluster.inboxes.limits = new InboxHost.Limits(
                world.oneOf(List.of(2_000L, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)),
                world.oneOf(List.of(0L, 500L, Long.MAX_VALUE)),
                world.oneOf(List.of(4_000L, 15_000L, NEVER_IDLE_MS)));
        List<Runnable> kinds = new ArrayList<>(List.of(this::elect, this::electBehindControl, this::cutOffAHome));
        if (world.chance(0.3)) {
            kinds.add(this::fillAHome);
        }
        if (mayClose && world.chance(0.3)) {
            kinds.add(this::closeForAWhile);
        }
        machine.every(
                world.oneOf(List.of(1300, 4100)),
                wanted,
                () -> world.oneOf(kinds).run());
    }

    private void elect() {
        var logs = cluster.inboxes.logsOf(inboxes());
        if (!logs.isEmpty()) {
            ModelLog<?> log = world.oneOf(logs);
            log.elect();
        }
    }

    /** The new leader may have heard less of control than the old one has logged. */
    private void electBehindControl() {
        Node node = world.oneOf(cluster.nodes);
        world.note(node.machine.name + " gets control's records late, and may then lead inboxes");
        node.feedDelayMs = world.between(3000, 6000);
        world.after(node.feedDelayMs, () -> node.feedDelayMs = 0);
        world.after(
                node.feedDelayMs - 1500, () -> cluster.inboxes.logsOf(inboxes()).forEach(ModelLog::elect));
    }

    private void cutOffAHome() {
        int home = world.between(0, cluster.partitions.size() - 1);
        world.note("no inbox reaches log " + home);
        cluster.inboxes.cutOffHomes.add(home);
        world.after(
                world.between(500, world.chance(0.3) ? 15_000 : 4000), () -> cluster.inboxes.cutOffHomes.remove(home));
    }

    /** Nothing undoes it: time must go on all the same. */
    private void fillAHome() {
        Node node = world.oneOf(cluster.nodes);
        boolean parking = world.chance(0.7);
        world.note(node.machine.name + " has no room for " + (parking ? "parked" : "stored") + " events");
        node.parkingIsFull |= parking;
        node.takesOnlyDueEvents |= !parking;
    }

    private void closeForAWhile() {
        if (world.chance(0.3)) {
            unanswered++;
            simulation.client.command(
                    new Command.Close(),
                    closing -> machine.after(
                            world.between(0, 6000),
                            () -> simulation.client.command(new Command.Reopen(), opened -> unanswered--)));
        }
    }

    /** Time never deadlocks: every log passes every {@code logged_by}. Inboxes that nobody uses then hold it no longer. */
    void demandDelivery() {
        simulation.await("stored acks", () -> unanswered == 0 && simulation.client.unanswered() == 0);
        long lastS = simulation.referee.decisions.timeS() + STRAGGLES_S + Floors.SLACK_S;
        simulation.await("every log to pass what is stored", () -> promises.slowestS() > lastS);
        promises.check();
        if (cluster.inboxes.limits.idleMs() < NEVER_IDLE_MS) {
            simulation.await("idle inboxes to sign off", () -> inboxes().seats().isEmpty());
        }
    }

    Inboxes inboxes() {
        return simulation.referee.decisions.state().inboxes();
    }
}
