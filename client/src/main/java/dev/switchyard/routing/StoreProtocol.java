package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Verdicts;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the client port serves for stored acks. A node of release 0.6 answers that it has no such method. */
public final class StoreProtocol {
    /**
     * Takes one {@link Run}, with events of any logs, and gives a {@link Reply}. Each event is {@code STORED}, with its
     * {@code logged_by} in the place of the log time, or else {@code UNKNOWN}: not stored, and to be taken to its log.
     * {@code NOT_LEADER} means that the node has no inbox yet.
     */
    public static final int STORE = 73;

    /** Replies with the {@link Nodes} that can store: none before cluster version 3. */
    public static final int NODES = 74;

    /** The longest run. */
    public static final int MAX_BYTES = Chunk.MAX_BYTES;

    /** @param busyPercent see {@link dev.switchyard.choice.AckTiming#busy} */
    public record Reply(Verdicts verdicts, int busyPercent) {
        public Bytes encode() {
            Answers answers = new Answers(List.of(Optional.of(verdicts)), 0, false);
            return IngestProtocol.start()
                    .putVarint(busyPercent)
                    .putRaw(answers.encode())
                    .bytes();
        }

        public static Reply decode(Bytes reply) {
            Decoder in = IngestProtocol.open(reply);
            int busyPercent = in.getInt();
            return new Reply(Answers.decode(in.getRest()).verdicts().get(0).orElseThrow(), busyPercent);
        }
    }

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
