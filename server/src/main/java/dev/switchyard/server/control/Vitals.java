package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Heartbeat;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node's {@link Heartbeat} says of its machine. */
public record Vitals(
        Heartbeat.Disk disk,
        Heartbeat.Memory memory,
        Heartbeat.Remembered remembered,
        Heartbeat.Strain strain,
        boolean warmingUp,
        List<String> limitsReached,
        List<String> failures,
        Map<String, String> lateUses,
        @Nullable Instant certificateExpires) {}
