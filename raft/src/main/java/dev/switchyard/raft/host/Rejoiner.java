package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the replicas that a node should hold and its disk lacks, under the ids that their groups know them by. */
final class Rejoiner {
    private static final Logger LOG = LoggerFactory.getLogger(Rejoiner.class);
    private static final int TICKS_BETWEEN_ROUNDS = 3;

    private final HostContext context;
    private final RatisHost host;
    private final Map<GroupId, List<String>> wanted = new ConcurrentHashMap<>();
    private final Set<GroupId> asking = ConcurrentHashMap.newKeySet();
    private int ticks;

    Rejoiner(HostContext context, RatisHost host) {
        this.context = context;
        this.host = host;
    }

    void want(GroupId group, List<String> nodes) {
        wanted.merge(
                group,
                List.copyOf(nodes),
                (known, more) ->
                        Stream.concat(known.stream(), more.stream()).distinct().toList());
    }

    void forget(GroupId group) {
        wanted.remove(group);
    }

    void tick() {
        if (ticks++ % TICKS_BETWEEN_ROUNDS != 0) {
            return;
        }
        wanted.forEach((group, nodes) -> {
            if (host.replica(group) != null) {
                wanted.remove(group);
            } else if (asking.add(group)) {
                context.peers()
                        .reports(group, nodes)
                        .thenAcceptAsync(
                                reports -> Report.newest(reports).ifPresent(newest -> act(group, nodes, newest)),
                                context.workers())
                        .whenComplete((done, failure) -> {
                            asking.remove(group);
                            if (failure != null) {
                                LOG.warn("Could not rebuild {}: {}", group, failure.toString());
                            }
                        });
            }
        });
    }

    private void act(GroupId group, List<String> asked, Report newest) {
        List<String> members = ReplicaId.nodesOf(newest.members());
        if (!asked.containsAll(
                members.stream().filter(node -> !node.equals(context.node())).toList())) {
            want(group, members);
        } else if (members.contains(context.node())) {
            ReplicaId id = newest.members().stream()
                    .filter(member -> member.node().equals(context.node()))
                    .findFirst()
                    .orElseThrow();
            host.rebuild(group, id, newest.members(), committedBy(newest));
        } else if (newest.settledIndex() >= 0) {
            // If that report was stale, the group's leader will find the replica missing and ask again.
            wanted.remove(group);
        }
    }

    /** A replica may have lost its mark. Any entry then shows that the group has begun. */
    private static Position committedBy(Report member) {
        Position marked = Objects.requireNonNullElse(member.committed(), Position.START);
        return marked.equals(Position.START) && !member.last().equals(Position.START) ? new Position(1, 0) : marked;
    }
}
