package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.time.Duration;

/** The methods that the client port and the peer port both serve. Each request and reply starts with the format. */
public final class IngestProtocol {
    /** Replies with a {@link Layout}. */
    public static final int LAYOUT = 60;
    /** Takes the digest of the last {@link Claim}s seen, and replies with the node's claims once they differ. */
    public static final int WATCH = 61;
    /** Takes {@link Run}s, and replies with {@link Answers}. */
    public static final int SUBMIT = 62;
    /** Takes the ticket of some {@link Answers}, and replies with the answers that were missing. */
    public static final int COLLECT = 63;
    /** On the peer port only: replies with a page of the refused events of a log that the node leads. */
    public static final int LIST_REFUSALS = 64;
    /** As {@link #SUBMIT}, but the node passes each run on to its leader. */
    public static final int RELAY = 65;

    /** On the peer port only: appends refused events to a log that the node leads. */
    public static final int KEEP_REFUSALS = 66;

    /** As {@link #SUBMIT}, but an event that is too late and has never counted becomes an adjustment. */
    public static final int BACKFILL = 67;

    /** On the peer port only: replies once the logs have the refused events that an earlier release left on the node. */
    public static final int AWAIT_OLD_REFUSALS = 68;

    /** On the peer port only: as {@link #BACKFILL}, for events of the late list, which a closed log takes too. */
    public static final int BILL_LATE = 69;

    /** As {@link #RELAY}, for a {@link #BACKFILL}. */
    public static final int RELAY_BACKFILL = 70;

    /** On the peer port only: a Java client's {@link #SUBMIT}, which a relay has passed on unchecked. */
    public static final int CLIENT_SUBMIT = 71;

    /** On the peer port only: the same for a {@link #BACKFILL}. */
    public static final int CLIENT_BACKFILL = 72;

    /** On the peer port only: as {@link #SUBMIT}, for what an inbox delivers. */
    public static final int DELIVER = 161;

    /** On the peer port only: as {@link #RELAY}, for a {@link #DELIVER}. */
    public static final int RELAY_DELIVERY = 162;

    /** How long a node holds a {@link #WATCH} while nothing changes. */
    public static final Duration WATCH_HOLD = Duration.ofSeconds(10);

    private static final int FORMAT = 2;

    private IngestProtocol() {}

    public static Encoder start() {
        return new Encoder().putByte(FORMAT);
    }

    public static Decoder open(Bytes message) {
        return new Decoder(message).expectFormat(FORMAT, "an ingest message");
    }
}
