package dev.switchyard.server.control;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The operator's calls, from any node. A future fails if the outcome is unknown. The caller checks the token's role. */
public interface ControlClient {
    int MAX_JAR_BYTES = 64 * 1024 * 1024;

    /** Never fails. A revision from no later than when a request that was just read was sent. */
    CompletableFuture<Long> seenRevision();

    /**
     * May take a minute: {@code deploy}, {@code patch} and a recompute wait for workers.
     *
     * @param seenRevision it is refused if another command about the same thing has been done since
     */
    CompletableFuture<Outcome> execute(Command command, Grant grant, long seenRevision);

    /** Never fails. Without a control leader it is this node's own view, with {@link Status#degraded} set. */
    CompletableFuture<Status> status();

    /** Changes nothing. When done, the reply is a {@link RampPreview}. */
    CompletableFuture<Outcome> preview(Command.RampStart plan);

    /** The newest entries before a revision ({@code Long.MAX_VALUE} for the newest of all), oldest first. */
    CompletableFuture<List<TrailEntry>> trail(long beforeRevision, int limit);

    /** Stores a job's jar in the cluster. When done, the reply is {@code {"sha256": ...}}. */
    CompletableFuture<Outcome> putJar(Bytes jar);
}
