package dev.switchyard.simulator;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.server.late.LateHost;
import dev.switchyard.simulator.check.ListedStayBillable;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.LateEventsNode;
import dev.switchyard.simulator.node.ModelLateList;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Reads the late lists, resends some of their events with new times, and bills the others long afterwards. */
final class LateBiller {
    /** Longer than any run. */
    private static final long WHOLE_LOG_S = 600;

    private final Simulation simulation;
    private final World world;
    private final ListedStayBillable rule;
    private final List<ModelLateList> lists = new ArrayList<>();
    /** All that the lists have ever shown as never counted, each with when it first did. */
    private final Map<Usage, Long> listed = new LinkedHashMap<>();

    LateBiller(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        rule = new ListedStayBillable(simulation.referee.events);
    }

    /** The nodes sweep their lists from now on. */
    LateBiller watch() {
        simulation.client.machine.every(1000, () -> true, () -> {
            simulation.cluster.nodes.forEach(LateEventsNode::sweepLists);
            shown().forEach(each -> {
                listed.putIfAbsent(usage(each), each.late().atS());
                rule.vouchedFor(usage(each), each.late().atS(), each.clearBeforeS());
            });
        });
        return this;
    }

    void start(BooleanSupplier wanted) {
        simulation.client.machine.every(world.between(1000, 4000), wanted, () -> {
            if (!listed.isEmpty()) {
                Usage event = world.oneOf(List.copyOf(listed.keySet()));
                if (world.chance(0.5)) {
                    bill(event);
                } else {
                    Usage again = new Usage(event.identity(), world.realMs() * 1_000_000, event.value());
                    simulation.client.send(List.of(again), (sent, verdict) -> {});
                }
            }
        });
    }

    /** Once the faults have ended. The caller waits for the verdicts. */
    void billAll() {
        if (isSwept()) {
            simulation.await(
                    "events that have counted to leave the late list",
                    () -> shown().stream()
                            .noneMatch(each ->
                                    rule.hasCounted(usage(each), each.late().atS())));
        }
        listed.keySet().forEach(this::bill);
    }

    private boolean isSwept() {
        return simulation.cluster.charter.firstClusterVersion() >= ClusterVersion.THIRD;
    }

    private void bill(Usage event) {
        long listedAtS = listed.getOrDefault(event, 0L);
        boolean mustBeSure = isSwept() && simulation.cluster.charter.retention().logS() >= WHOLE_LOG_S;
        simulation.client.send(List.of(event), true, (sent, verdict) -> {
            if (isSwept()) {
                rule.billed(event, listedAtS, verdict, mustBeSure);
            }
        });
    }

    private List<LateHost.Listed> shown() {
        List<LateHost.Listed> all = new ArrayList<>();
        for (int i = 0; i < simulation.cluster.partitions.size(); i++) {
            ModelLog<?> log = simulation.cluster.partitions.get(i).get(0).log;
            if (i == lists.size()) {
                lists.add(new ModelLateList(log));
            }
            all.addAll(lists.get(i).through(log.lastIndex()).open());
        }
        return all;
    }

    private static Usage usage(LateHost.Listed listed) {
        EventReader event = listed.late().decoded();
        return new Usage(
                new Usage.Identity(event.tenant(), event.meter(), event.source(), event.id()),
                event.timeNanos(),
                event.value().isAbsent() ? null : event.value().toBigDecimal());
    }
}
