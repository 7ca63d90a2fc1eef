package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Durations;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code status} says of the room for identities, and for the logs beside them. */
record IdentityWarnings(Retention retention, List<Heartbeat> beats, long logTimeS) {
    private record NodeShortage(String node, Heartbeat.Shortage shortage) {}

    /** When the first node's room runs out, at the present rate; null if none does. */
    @Nullable
    Instant roomRunsOutAt() {
        return first().map(first -> Words.time(logTimeS + first.shortage.inS())).orElse(null);
    }

    List<String> all() {
        List<String> warnings = new ArrayList<>();
        // An older release's span is about to be fitted.
        if (retention.rememberSetBy() != Retention.SetBy.OLDER_RELEASE) {
            first().map(this::describe).ifPresent(warnings::add);
        }
        if (retention.rememberSetBy() == Retention.SetBy.UPGRADE) {
            warnings.add("The upgrade shortened --remember to " + Durations.format(retention.rememberS())
                    + ", which is what the nodes could really keep. A later resend with a new time counts again."
                    + " Confirm or change it with `switchyard retention --remember TIME`.");
        }
        return warnings;
    }

    private Optional<NodeShortage> first() {
        return beats.stream()
                .flatMap(beat -> Stream.ofNullable(beat.remembered().shortage())
                        .map(shortage -> new NodeShortage(beat.member().name(), shortage)))
                .min(Comparator.comparingLong(each -> each.shortage.inS()));
    }

    private String describe(NodeShortage first) {
        boolean ofDisk = first.shortage.ofDisk();
        String room = ofDisk ? "disk" : "memory";
        String refusal = ofDisk ? "429 unless two of a log's three disks have room" : "429";
        String trouble = first.shortage.inS() == 0
                ? "%s has no %s for more identities, so new events get %s.".formatted(first.node, room, refusal)
                : "At the present rate, %s runs out of %s for %sidentities at about %s, and new events then get %s."
                        .formatted(first.node, room, ofDisk ? "logs and " : "", roomRunsOutAt(), refusal);
        // Three logs have nine replicas, so one of four nodes still holds them all.
        String nodes = beats.size() < 5 ? " nodes (to five or more)" : " nodes";
        // Another program may have filled it, and a shorter span cannot be taken back.
        return trouble + (ofDisk ? " Free some disk, add" : " Add") + nodes + ", or remember identities for less than "
                + Durations.format(retention.rememberS())
                + " with `switchyard retention --remember TIME`."
                + (ofDisk ? " A shorter `--log` frees disk too." : "");
    }
}
