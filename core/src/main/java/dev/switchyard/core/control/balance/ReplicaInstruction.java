package dev.switchyard.core.control.balance;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What control asks of a group's leader. Either may be lost or repeated. */
public record ReplicaInstruction(
        GroupId group,
        @Nullable List<String> moveTo,
        @Nullable String handOverTo) {}
