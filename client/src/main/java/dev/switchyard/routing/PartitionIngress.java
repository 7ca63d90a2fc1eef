package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** The partitions that a node leads, as its ingest handlers see them. Any thread may call it. */
@FunctionalInterface
public interface PartitionIngress {
    /**
     * Judges a run of events that all belong to one partition, of at most {@link EventFormat#MAX_RUN_BYTES}. The future
     * always completes normally, within a few seconds. Once it completes as {@code JUDGED}, the caller may use the
     * events' array again, so keep no slice of it past then.
     *
     * @param events rows; or a block, if they are live and from another node. So read a live run only through {@code PackedRun}.
     */
    CompletableFuture<Verdicts> submit(int partition, Bytes events);
}
