package dev.switchyard.core.control.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Which nodes suit a group: different machines first, then different zones, then the least loaded, then the fewest new {@link Copysets}. */
public final class Placement {
    public static final int REPLICAS = 3;

    /** With fewer nodes, one of the others would have to hold five logs. */
    private static final int NODES_TO_SPARE_THE_LEDGER = 9;

    private static final int FIRST_FORMAT_WITH_WEIGHTS = 3;
    private static final int FIRST_FORMAT_WITH_COPYSETS = 4;

    private Placement() {}

    /** What a replica counts for. Each of the ledger's adds up the rows of all logs. */
    public static int weight(GroupId group, int nodes) {
        return nodes >= NODES_TO_SPARE_THE_LEDGER && !group.isPartition() && !group.equals(GroupId.CONTROL) ? 2 : 1;
    }

    /** Every founder computes this from the charter, so it is part of the stored format. */
    static NavigableMap<GroupId, List<String>> founding(Charter charter) {
        return founding(charter, charter.settings().logs());
    }

    /** For a restored cluster, whose logs may have split. */
    public static NavigableMap<GroupId, List<String>> founding(Charter charter, int logs) {
        List<Member> founders = charter.founders();
        Settings settings = charter.settings();
        NavigableMap<GroupId, List<String>> placement = new TreeMap<>();
        Map<String, Integer> load = new HashMap<>();
        Copysets copysets = new Copysets(founders.size());
        List<GroupId> groups = new ArrayList<>(List.of(GroupId.CONTROL, GroupId.LEDGER));
        groups.addAll(settings.shardGroups());
        IntStream.range(0, logs).mapToObj(GroupId::partition).forEach(groups::add);
        for (GroupId group : groups) {
            int weight = charter.format() < FIRST_FORMAT_WITH_WEIGHTS ? 1 : weight(group, founders.size());
            List<Member> chosen = new ArrayList<>();
            while (chosen.size() < REPLICAS) {
                Member next = best(group, chosen, founders, load, copysets)
                        .orElseThrow(() -> new IllegalArgumentException("a cluster needs at least three nodes"));
                chosen.add(next);
                load.merge(next.name(), weight, Integer::sum);
            }
            placement.put(group, chosen.stream().map(Member::name).sorted().toList());
            if (charter.format() >= FIRST_FORMAT_WITH_COPYSETS) {
                copysets.add(group, chosen.stream().map(Member::name).toList());
            }
        }
        return placement;
    }

    /** The best node to join the others. Load comes before copysets, so that a dead node's groups are rebuilt on many. */
    public static Optional<Member> best(
            GroupId group, List<Member> others, List<Member> nodes, Map<String, Integer> load, Copysets copysets) {
        return nodes.stream()
                .filter(node -> !others.contains(node))
                .min(Comparator.<Member>comparingInt(node -> overlap(node, others))
                        .thenComparingInt(node -> load.getOrDefault(node.name(), 0))
                        .thenComparingInt(
                                node -> copysets.applyTo(group) ? copysets.pairsMadeBy(node.name(), others) : 0)
                        .thenComparingLong(node -> Hashing.komihash5_0()
                                .hashIntIntIntToLong(group.value(), node.name().hashCode(), 0)));
    }

    /** How much a node would share with the others' failures. */
    public static int overlap(Member node, List<Member> others) {
        int overlap = 0;
        for (Member other : others) {
            overlap += other.host().equals(node.host()) ? REPLICAS : 0;
            overlap += node.zone() != null && node.zone().equals(other.zone()) ? 1 : 0;
        }
        return overlap;
    }
}
