package dev.switchyard.simulator.node;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.world.ModelLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The logs of a cluster's inboxes, and what they work under. */
public final class InboxGroups {
    public InboxHost.Limits limits = new InboxHost.Limits(Long.MAX_VALUE, Long.MAX_VALUE, 60_000);

    /** The logs that no inbox can reach. */
    public final Set<Integer> cutOffHomes = new TreeSet<>();

    private final Map<Integer, ModelLog<InboxReplica.Snapshot>> logs = new TreeMap<>();

    /** All three replicas are there once any node has heard of the inbox. */
    void found(int inbox, Inboxes.Seat seat, Cluster cluster) {
        if (!logs.containsKey(inbox)) {
            var log = new ModelLog<InboxReplica.Snapshot>(GroupId.inbox(inbox), cluster.world, 0, entry -> {});
            logs.put(inbox, log);
            cluster.nodes.stream()
                    .filter(node -> seat.nodes().contains(node.machine.name))
                    .forEach(node -> node.inboxes.add(new InboxReplica(node, log)));
        }
    }

    /** Those of the inboxes that control has now. */
    public List<ModelLog<InboxReplica.Snapshot>> logsOf(Inboxes inboxes) {
        return inboxes.seats().keySet().stream()
                .filter(logs::containsKey)
                .map(logs::get)
                .toList();
    }
}
