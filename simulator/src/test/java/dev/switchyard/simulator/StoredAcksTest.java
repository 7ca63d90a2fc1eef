package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A calm cluster whose senders ask for stored acks, ten times a second. */
class StoredAcksTest {
    private static final int LOGS = 4;
    private static final int REQUEST = 4;

    private final World world = new World(new SplittableRandom(1), Simulation.START_MS, line -> {});
    private final Simulation simulation =
            new Simulation(world, Settings.of(List.of(10L), 20, 5, 2, LOGS), new Retention(600, Map.of()), 5);
    private final Cluster cluster = simulation.cluster;
    private final StoredAcks stored = new StoredAcks(simulation);
    private boolean sending = true;
    private int sent;

    @BeforeEach
    void openAnInboxOnEveryNode() {
        simulation.stored = stored;
        simulation.client.machine.every(100, () -> sending, this::send);
        world.runFor(30_000);
    }

    @AfterEach
    void endScripts() {
        world.scripts.close();
    }

    /** A log does wait when a simulated search of its disk takes over a second. */
    @Test
    void everyRequestIsStoredAndLogsSeldomWaitForATick() {
        int before = sent - stored.promises.made();
        ControlState control = simulation.referee.decisions.state();
        int held = 0;
        for (int look = 0; look < 10_000; look++) {
            world.runFor(10);
            held += control.hold().knownFloors().leastS() < control.timeS() ? 1 : 0;
        }
        assertThat(held).isLessThan(500);
        assertThat(sent - stored.promises.made()).isBetween(before - REQUEST, before + REQUEST);
    }

    @Test
    void storedCopiesLeaveTheLogAndIdleInboxesGoAltogether() {
        long lastIndex = inboxLogs().get(0).lastIndex();
        world.runFor(15_000);
        assertThat(inboxLogs().get(0).replicas()).allMatch(replica -> replica.trimmedIndex() >= lastIndex);

        sending = false;
        world.runFor(70_000);

        assertThat(stored.inboxes().seats()).isEmpty();
        assertThat(simulation.referee.decisions.state().hold().floors()).isNull();
    }

    @Test
    void aHomeThatIsOutOfReachForFiveMinutesHoldsOnlyItselfAndStopsNoSender() {
        cluster.inboxes.limits = new InboxHost.Limits(Long.MAX_VALUE, 1000, 60_000);
        cluster.inboxes.cutOffHomes.add(2);
        long cutOffS = stored.promises.timeS(2);
        world.runFor(120_000);
        inboxLogs().forEach(ModelLog::elect);
        cluster.logs.get(0).elect();
        world.runFor(30_000);
        int before = sent - stored.promises.made();

        world.runFor(150_000);

        assertThat(sent - stored.promises.made()).isBetween(before - REQUEST, before + REQUEST);
        assertThat(stored.promises.timeS(2)).isLessThan(cutOffS + 10);
        assertThat(List.of(0, 1, 3)).allMatch(log -> stored.promises.timeS(log) >= world.realMs() / 1000 - 2);
        cluster.inboxes.cutOffHomes.clear();
        sending = false;
        stored.demandDelivery();
        assertThat(simulation.referee.events.count()).isEqualTo(sent);
    }

    @Test
    void aPlannedMoveTakesEveryStoredEventAlong() {
        cluster.inboxes.limits = new InboxHost.Limits(Long.MAX_VALUE, Long.MAX_VALUE, StoredAcks.NEVER_IDLE_MS);
        sending = false;

        Simulation next = simulation.moveAsPlanned(new Faults(simulation));
        new Recovery(next).demand();

        assertThat(simulation.referee.events.count()).isEqualTo(sent);
        assertThat(stored.promises.kept()).isPositive();
        assertThat(stored.inboxes().seats()).isEmpty();
    }

    private List<ModelLog<?>> inboxLogs() {
        return List.copyOf(cluster.inboxes.logsOf(stored.inboxes()));
    }

    private void send() {
        stored.send(IntStream.range(0, REQUEST)
                .mapToObj(i -> new Usage(
                        new Usage.Identity("tenant-" + sent % 17, "calls", "edge", "e" + sent++),
                        world.realMs() * 1_000_000,
                        BigDecimal.ONE))
                .toList());
    }
}
