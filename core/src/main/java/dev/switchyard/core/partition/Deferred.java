package dev.switchyard.core.partition;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run that cannot be judged until the disk has been searched for its identities. It has added nothing, so its host
 * either runs the search and has the leader {@link PartitionLeader#resume} it, or replies that it was not looked at.
 */
public record Deferred(
        IdentityLookup.Search search,
        Bytes run,
        @Nullable PreparedRun prepared,
        Intake intake,
        Consumer<Verdicts> reply) {}
