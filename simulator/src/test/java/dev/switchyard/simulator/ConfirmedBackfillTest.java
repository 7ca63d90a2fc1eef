package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Replica;
import dev.switchyard.simulator.world.Weather;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ConfirmedBackfillTest {
    private static final long LONG_AGO_S = Simulation.START_MS / 1000 - 60;

    private final World world = rememberingWorld();
    private final Settings settings = new Settings(List.of(2L), 2, 1, 1, 1, 1, 1, 1, 1).withPartitions(4);
    private final Simulation simulation = new Simulation(world, settings, new Retention(600, Map.of()), 3);
    private final Cluster cluster = simulation.cluster;

    private void splitUnknownToTheLedger() {
        world.runFor(10_000);
        Node late = cluster.nodeOn(cluster.ledgerLog(GroupId.LEDGER).leader().machine);
        late.feedDelayMs = 600_000;
        leadElsewhere(0, late);
        // A decision is void if a tick overtakes it.
        for (int tries = 0; tries < 10 && cluster.partitions.size() == 1; tries++) {
            cluster.split();
            world.runFor(10_000);
        }
        leadElsewhere(1, late);
    }

    @Test
    void aRestatementKeepsABackfillOfALogThatTheLedgerHasNotHeardOf() {
        splitUnknownToTheLedger();
        backfillIntoTheNewLog();
        long recorded = simulation.referee.ledger().reads().adjustments().newest();

        List<ApiCall.Reply> replies = new ArrayList<>();
        simulation.client.call(
                ApiCall.to("/v1/restate")
                        .between(LONG_AGO_S, LONG_AGO_S + 2)
                        .with("with", "v1")
                        .with(
                                "log_time",
                                Instant.ofEpochSecond(
                                        simulation.referee.ledger().reads().timeS() - 1)),
                replies::add);
        world.runFor(10_000);

        assertThat(simulation.referee.ledger().reads().logs()).isOne();
        assertThat(replies).singleElement().matches(ApiCall.Reply::isOk);
        assertThat(simulation.referee.ledger().reads().adjustments().newest()).isEqualTo(recorded);
    }

    @Test
    void sealedUsageWaitsForABackfillInALogThatTheLedgerHasNotHeardOf() {
        splitUnknownToTheLedger();
        cluster.nodes.forEach(node -> node.deadWorkers.add("v1"));

        String tenant = backfillIntoTheNewLog();

        assertThat(simulation.referee.ledger().reads().logs()).isOne();
        List<ApiCall.Reply> replies = new ArrayList<>();
        simulation.client.call(usageOf(tenant), replies::add);
        world.runFor(5_000);
        assertThat(replies).singleElement().asString().startsWith("503").contains("are not adjustments yet");
    }

    @Test
    void sealedUsageTakesNoWordOfALeaderThatHasBeenDeposed() {
        world.runFor(10_000);
        cluster.nodes.forEach(node -> node.deadWorkers.add("v1"));
        // In this weather a deposed leader goes on for seconds.
        world.weather = new Weather(0, 0, 0, 0, 0, 4);
        List<ApiCall.Reply> replies = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            Node deposed = cluster.nodeOn(cluster.partitions.get(0).get(0).log.leader().machine);
            deposed.machine.applyDelayMs = 4_000;
            leadElsewhere(0, deposed);
            world.after(4_000, () -> deposed.machine.applyDelayMs = 0);
            String tenant = "tenant-" + round;
            simulation.client.send(
                    List.of(backfillOf(tenant)),
                    true,
                    (same, verdict) -> simulation.client.call(usageOf(tenant), replies::add));
            world.runFor(12_000);
        }
        assertThat(replies).hasSize(20).noneMatch(ApiCall.Reply::isOk);
    }

    private static World rememberingWorld() {
        World world = new World(new SplittableRandom(1), Simulation.START_MS, line -> {});
        world.dwellsOnCorrections = true;
        return world;
    }

    private static ApiCall usageOf(String tenant) {
        return ApiCall.to("/v1/usage").with("tenant", tenant).between(LONG_AGO_S, LONG_AGO_S + 2);
    }

    private static Usage backfillOf(String tenant) {
        return new Usage(
                new Usage.Identity(tenant, "calls", "edge", "e"), EventFormat.nanos(LONG_AGO_S, 0), BigDecimal.ONE);
    }

    private void leadElsewhere(int log, Node late) {
        Replica<?> replica = cluster.partitions.get(log).get(0);
        while (replica.log.leader().machine.equals(late.machine)) {
            replica.log.elect();
        }
        world.runFor(1_000);
    }

    private String backfillIntoTheNewLog() {
        for (int number = 0; ; number++) {
            Usage event = backfillOf("tenant-" + number);
            EventReader reader = new EventReader(Usage.encode(List.of(event)));
            reader.next();
            if (settings.partitioner().withLogs(2).log(reader) == 1) {
                List<Verdict> verdicts = new ArrayList<>();
                simulation.client.send(List.of(event), true, (same, verdict) -> verdicts.add(verdict));
                world.runFor(5_000);
                assertThat(verdicts).containsExactly(Verdict.ADJUSTED);
                return event.identity().tenant();
            }
        }
    }
}
