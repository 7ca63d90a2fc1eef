package dev.switchyard.connectors.kafka;

import dev.switchyard.cli.Failure;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** The offsets in {@code [from, to)}, which Kafka deleted before the group had read them. */
record Gap(TopicPartition partition, long from, long to) {
    /** It leaves out the end, which retention keeps moving. No later gap has the same name. */
    String name() {
        return partition + "@" + from;
    }

    static Failure failure(List<Gap> gaps) {
        return Failure.refused(
                ("Kafka deleted records past the group's last known offset, so they may never have counted:"
                                + " %s. Check them against their origin. To go on without them, add --accept-gap %s")
                        .formatted(
                                gaps.stream().map(Gap::toString).collect(Collectors.joining(", ")),
                                gaps.stream().map(Gap::name).collect(Collectors.joining(","))));
    }

    @Override
    public String toString() {
        return "offsets " + from + " to " + (to - 1) + " of " + partition;
    }
}
