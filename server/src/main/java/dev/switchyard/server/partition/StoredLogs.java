package dev.switchyard.server.partition;

import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Replica;
import dev.switchyard.storage.identity.IdentityPage;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets slow readers at the logs that this node leads, from threads of their own. */
public final class StoredLogs {
    private final Partitions partitions;
    private final Supplier<Map<GroupId, Replica>> replicas;

    /**
     * A log at one moment.
     *
     * @param from where to start reading for the time that was asked for; null if that is trimmed
     * @param oldestS the earliest time that can be asked for
     * @param index of its last entry
     */
    public record Extent(
            @Nullable Checkpoint from, long oldestS, long index, long timeS, long lastBackfillS, Routing routing) {}

    public StoredLogs(Partitions partitions, Supplier<Map<GroupId, Replica>> replicas) {
        this.partitions = partitions;
        this.replicas = replicas;
    }

    public boolean leads(int log) {
        return partitions.leads(log);
    }

    /** It holds every event that was confirmed before the call. Fails with {@code NOT_LEADER} if this node cannot know that. */
    public CompletableFuture<Extent> confirmedExtent(int log, long fromS) {
        return partitions
                .listsOf(log) // Only a confirmed leader that has applied its barrier answers this.
                .thenCompose(current -> extent(log, fromS))
                .exceptionally(doubt -> {
                    throw new RpcException(RpcException.Kind.NOT_LEADER, "this node may not lead the log");
                });
    }

    /** Fails unless this node leads the log. */
    public CompletableFuture<Reading> reading(int log) {
        return partitions.machine(log).asLeader((state, identities) -> Reading.of(state, identities.size()));
    }

    /** As far as this replica has come. */
    public CompletableFuture<Extent> extent(int log, long fromS) {
        return partitions
                .machine(log)
                .ask((state, identities) -> new Extent(
                        state.checkpointOrStartFor(fromS),
                        state.oldestS(),
                        state.index(),
                        state.timeS(),
                        state.lastBackfillS(),
                        state.routing()));
    }

    /** A page of the identities that the log had at a checkpoint; null if its files mix those with later ones. It blocks. */
    public IdentityTransfer.@Nullable Page identities(Charter charter, int log, Checkpoint at, String from) {
        IdentityPage.Place place = from.isEmpty() ? IdentityPage.Place.START : HeldIdentities.placeOf(from);
        return partitions
                .machine(log)
                .ask((state, store) -> {
                    // Only across a checkpoint are no files joined.
                    if (!state.checkpointIndexes().contains(at.index())) {
                        throw new RpcException(RpcException.Kind.FAILED, "the log has been trimmed meanwhile");
                    }
                    return Optional.of(at.index())
                            .filter(store::isExactAt)
                            .map(index -> HeldIdentities.of(charter, state, store, index));
                })
                .join()
                .map(held -> held.page(place))
                .orElse(null);
    }

    /** See {@link Replica#read}. */
    public List<Replica.Entry> read(int log, long fromIndex, int maxBytes) throws IOException {
        Replica replica = replicas.get().get(GroupId.partition(log));
        if (replica == null) {
            throw new IOException("log " + log + " has moved");
        }
        return replica.read(fromIndex, maxBytes);
    }
}
