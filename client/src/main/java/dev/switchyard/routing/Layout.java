package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster splits events, and where to start looking for each group.
 *
 * @param placement claims that name only replicas
 * @param hasGrid whether the cluster is so large that senders go through its {@link Grid}
 */
public record Layout(Partitioner partitioner, boolean hasGrid, List<Claim> placement) {

    public @Nullable Grid grid() {
        return hasGrid ? new Grid(partitioner.logs()) : null;
    }

    public Bytes encode() {
        return IngestProtocol.start()
                .putVarint(partitioner.partitions())
                .putVarint(partitioner.logs())
                .putVarint(partitioner.spread())
                .putVarint(partitioner.stride())
                .putBoolean(hasGrid)
                .putRaw(Claim.encode(placement))
                .bytes();
    }

    public static Layout decode(Bytes message) {
        Decoder in = IngestProtocol.open(message);
        return new Layout(
                new Partitioner(in.getInt(), in.getInt(), in.getInt(), in.getInt()),
                in.getBoolean(),
                Claim.decode(in.getRest()));
    }

    public static CompletableFuture<Layout> fetch(Rpc rpc, String address, Duration timeout) {
        return rpc.call(
                        address,
                        IngestProtocol.LAYOUT,
                        timeout,
                        IngestProtocol.start().bytes())
                .thenApply(Layout::decode);
    }
}
