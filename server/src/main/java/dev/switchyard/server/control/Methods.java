package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** Control's calls between nodes. A body is a format byte, a JSON value and, for a jar's chunk, its bytes. */
final class Methods {
    /** To the leader: a heartbeat, answered when there is news. */
    static final int POLL = 20;
    /** To any node: what its copy has that the caller's lacks. */
    static final int PEEK = 21;
    /** To any node: its heartbeat. */
    static final int REPORT = 22;
    /** To any node: open the rejoin gate. */
    static final int DECLARE = 23;

    static final int EXECUTE = 24;
    static final int STATUS = 25;
    static final int PREVIEW = 26;
    static final int TRAIL = 27;
    static final int PUT_CHUNK = 28;
    static final int GET_CHUNK = 29;
    static final int REVISION = 30;
    /** To any node: the caller is not at the roster's address. */
    static final int MOVED = 31;
    /** To the leader: a node's {@code Complaints}, as Protobuf alone. */
    static final int COMPLAIN = 35;

    /** To the leader: the name of a node that is stopping, answered with its handovers. */
    static final int SUCCESSORS = 36;

    /** To a founder: the caller's address, since one with an empty disk knows only the other founders. */
    static final int KNOCK = 38;
    /** To a founder: whether it has ever been in the cluster. */
    static final int FOUNDER = 39;

    /** To the leader: what a node's inboxes release. */
    static final int INBOXES = 160;

    static final int FORMAT = 1;
    static final int CHUNK_BYTES = 1024 * 1024;

    record Poll(View.Position has, Heartbeat beat) {}

    record OfInboxes(String node, InboxNews news) {}

    record TrailQuery(long beforeRevision, int limit) {}

    private Methods() {}

    static Bytes pack(Object value) {
        return pack(value, Bytes.EMPTY);
    }

    static Bytes pack(Object value, Bytes attachment) {
        return new Encoder().putByte(FORMAT).putJson(value).putRaw(attachment).bytes();
    }

    static Decoder open(Bytes body) {
        return new Decoder(body).expectFormat(FORMAT, "a control message");
    }

    static <T> T unpack(Bytes body, Class<T> type) {
        return open(body).getJson(type);
    }
}
