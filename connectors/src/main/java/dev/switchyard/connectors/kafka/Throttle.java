package dev.switchyard.connectors.kafka;

import dev.switchyard.connectors.kafka.Offsets.Fetch;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Chooses the partitions to fetch, so that neither the records in flight nor the fetches that the consumer keeps for paused
 * partitions outgrow the heap. For the poll loop's thread.
 *
 * @param mostKept while so many full partitions may each hold a fetch, none is read
 * @param keepFor after how long a wait those then drop it. Until then they may be only busy, and would fetch all twice.
 */
record Throttle(Deliveries deliveries, Offsets offsets, long mostKept, Duration keepFor) {
    /** Sets the positions for the next poll, and returns the partitions that must not be paused in it. */
    Set<TopicPartition> preparePoll() {
        Set<TopicPartition> placed = offsets.partitions();
        Set<TopicPartition> withRoom = placed.stream()
                .filter(partition -> deliveries.hasRoomFor(partition, placed.size()))
                .collect(Collectors.toSet());
        List<TopicPartition> holding = placed.stream()
                .filter(partition -> !withRoom.contains(partition) && offsets.fetchOf(partition) != Fetch.DROPPED)
                .toList();
        boolean tooMany = holding.size() >= mostKept;
        if (tooMany) {
            holding.stream()
                    .filter(partition -> deliveries.hasWaited(partition, keepFor))
                    .forEach(offsets::dropFetch);
        } else {
            withRoom.forEach(offsets::fetchAgain);
        }
        return placed.stream()
                .filter(partition ->
                        (!tooMany && withRoom.contains(partition)) || offsets.fetchOf(partition) == Fetch.DROPPING)
                .collect(Collectors.toSet());
    }
}
