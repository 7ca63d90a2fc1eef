package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/**
 * Keeps each topic of a consumer group to one cluster. Kafka gives each record to one member, so two clusters would each
 * bill a part. A member names its cluster in its client id, and an offset in its metadata.
 *
 * @param isAncestor whether this cluster was restored from the one with that id
 */
record GroupOwner(Admin admin, KafkaSettings settings, Predicate<String> isAncestor) {
    private static final String CLIENT_ID = "switchyard-cluster-";

    /** It has the topics too, since Kafka shows only a member's assignment, which is empty during a rebalance. */
    static String clientId(String cluster, List<String> topics) {
        return CLIENT_ID + cluster + "," + String.join(",", topics);
    }

    /** An ancestor's are refused too, since a copy may be restored beside a cluster that still bills. */
    void refuseOtherMembers(Duration timeout) {
        for (MemberDescription member : members(timeout)) {
            List<String> parts = List.of(member.clientId().split(",", -1));
            String id = parts.get(0);
            if (id.startsWith(CLIENT_ID)
                    && !id.equals(CLIENT_ID + settings.clusterId())
                    && settings.topics().stream().anyMatch(parts::contains)) {
                throw sharedWith(id.substring(CLIENT_ID.length()));
            }
        }
    }

    /** Call it before joining. A member with its operator's client id names no cluster, so the offsets that it commits must tell. */
    void refuseUnnamedMembers(Duration timeout) {
        boolean anyReads = members(timeout).stream()
                .filter(member -> !member.clientId().startsWith(CLIENT_ID))
                .map(member -> member.assignment().topicPartitions())
                .anyMatch(assigned -> assigned.isEmpty() || assigned.stream().anyMatch(this::isRead));
        if (anyReads) {
            Replies.await(admin.listConsumerGroupOffsets(settings.group()).partitionsToOffsetAndMetadata())
                    .forEach((partition, offset) -> {
                        String cluster = OffsetNote.of(offset).cluster().orElse(settings.clusterId());
                        if (isRead(partition) && !cluster.equals(settings.clusterId())) {
                            throw sharedWith(cluster);
                        }
                    });
        }
    }

    private boolean isRead(TopicPartition partition) {
        return settings.topics().contains(partition.topic());
    }

    private Failure sharedWith(String cluster) {
        return Failure.refused(("a source of the cluster %s is in the group '%s', so each cluster would get only some"
                        + " of the events. Give this one its own --group, or stop that one")
                .formatted(cluster, settings.group()));
    }

    void refuseOtherOffsets(Collection<OffsetAndMetadata> offsets) {
        offsets.stream()
                .flatMap(offset -> OffsetNote.of(offset).cluster().stream())
                .distinct()
                .filter(cluster -> !cluster.equals(settings.clusterId()))
                .forEach(this::refuseUnlessInherited);
    }

    private void refuseUnlessInherited(String cluster) {
        String gap = settings.group() + "@" + cluster;
        if (!settings.acceptedGaps().contains(gap) && !isAncestor.test(cluster)) {
            throw Failure.refused(
                    ("the group '%s' has sent its events to the cluster %s, and this one is not known to be"
                                    + " restored from that. Give this source its own --group. If this cluster replaces that"
                                    + " one, add --accept-gap %s")
                            .formatted(settings.group(), cluster, gap));
        }
    }

    private List<MemberDescription> members(Duration timeout) {
        var options = new DescribeConsumerGroupsOptions().timeoutMs((int) timeout.toMillis());
        try {
            return Replies.await(admin.describeConsumerGroups(List.of(settings.group()), options)
                            .all())
                    .values()
                    .stream()
                    .flatMap(group -> group.members().stream())
                    .toList();
        } catch (GroupIdNotFoundException e) {
            return List.of();
        }
    }
}
