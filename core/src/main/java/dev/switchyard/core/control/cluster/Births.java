package dev.switchyard.core.control.cluster;

import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.GroupId;
import java.util.Map;

/**
 * The logs of a split, while their replicas are being founded beside their parents'.
 *
 * @param processes by node, the process that ran before the split. Only it, and later ones in the same boot, can know that
 *     their node has promised a new log nothing, so any other founds its replica behind the rejoin gate.
 */
public record Births(LogCount count, Map<String, Long> processes) {
    public boolean includes(GroupId group) {
        return group.isPartition() && count.isNew(group.value());
    }
}
