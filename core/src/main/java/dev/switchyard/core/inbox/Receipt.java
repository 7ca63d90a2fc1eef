package dev.switchyard.core.inbox;

import com.google.protobuf.ByteString;
import dev.switchyard.core.Messages;
import dev.switchyard.protocol.Bytes;
import java.util.BitSet;

/**
 * An inbox's answer to a run. It never refuses an event: the others go straight to their homes, for a verdict.
 *
 * @param inDoubt whether events that it does not list may be stored all the same
 * @param stored by their places in the run, the events whose identities will count by that log time
 */
public record Receipt(BitSet stored, long loggedByS, boolean inDoubt) {
    public static Receipt doubt() {
        return new Receipt(new BitSet(), 0, true);
    }

    /** From an inbox that takes no events now. Another may. */
    public static Receipt nothing() {
        return new Receipt(new BitSet(), 0, false);
    }

    /** Whether another inbox may store more of the run. */
    public boolean isUnjudged() {
        return loggedByS == 0;
    }

    public Bytes encode() {
        return Messages.bytes(InboxReceipt.newBuilder()
                .setStored(ByteString.copyFrom(stored.toByteArray()))
                .setLoggedByS(loggedByS)
                .setInDoubt(inDoubt)
                .build());
    }

    public static Receipt decode(Bytes bytes) {
        InboxReceipt read = Messages.parse(InboxReceipt.parser(), bytes);
        return new Receipt(
                BitSet.valueOf(read.getStored().asReadOnlyByteBuffer()), read.getLoggedByS(), read.getInDoubt());
    }
}
