package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the client port serves for stored acks. A node of release 0.6 answers that it has no such method. */
public final class StoreProtocol {
    /**
     * Takes one {@link Run}, with events of any logs, and replies with {@link Answers}. Each event is {@code STORED}, with its
     * {@code logged_by} in the place of the log time, or else {@code UNKNOWN}: not stored, and to be taken to its log.
     * {@code NOT_LEADER} means that the node has no inbox yet.
     */
    public static final int STORE = 73;

    /** Replies with the {@link Nodes} that can store: none before cluster version 3. */
    public static final int NODES = 74;

    /** The longest run. */
    public static final int MAX_BYTES = Chunk.MAX_BYTES;

    /** @param address that of its client port */
    public record Node(String address, @Nullable String zone) {}

    public record Nodes(List<Node> nodes) {
        public Bytes encode() {
            return IngestProtocol.start().putRaw(Json.encode(this)).bytes();
        }

        public static Nodes decode(Bytes reply) {
            return Json.decode(IngestProtocol.open(reply).getRest(), Nodes.class);
        }
    }

    private StoreProtocol() {}
}
