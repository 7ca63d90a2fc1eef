package dev.switchyard.core.refusal;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;

/**
 * A record in a late list, which says that the events before it have been looked up again. Those of which a copy had counted
 * were {@linkplain Refusal#settled settled} first. So the list goes on knowing what the logs forget.
 *
 * @param clearBeforeS no copy of the others was accepted before this log time
 * @param certainFromS it says nothing of the events that were refused earlier than this
 * @param throughBytes nor of those from this position in the list on
 */
public record ListCheck(long clearBeforeS, long certainFromS, long throughBytes) {
    public static final ListCheck NONE = new ListCheck(0, 0, 0);

    /** Stands for a time before which no copy was accepted, where none is known. */
    public static final long UNKNOWN_S = 0;

    /** For a late event at that position, which no settlement hides: the log time before which no copy of it was accepted. */
    public long clearBeforeS(Refusal late, long position) {
        if (!wasBillable(late) || hasLost(late, position)) {
            return UNKNOWN_S;
        }
        return position < throughBytes ? Math.max(late.atS(), clearBeforeS) : late.atS();
    }

    /** Whether the event had never counted when it was listed, and nobody can tell any more. */
    public boolean hasLost(Refusal late, long position) {
        return position < throughBytes && late.atS() < certainFromS && wasBillable(late);
    }

    private static boolean wasBillable(Refusal late) {
        return late.hadNeverCounted() && !EventFormat.isUnset(late.decoded().timeNanos());
    }

    public Refusal toRecord() {
        byte[] stored = StoredListCheck.newBuilder()
                .setClearBeforeS(clearBeforeS)
                .setCertainFromS(certainFromS)
                .setThroughBytes(throughBytes)
                .build()
                .toByteArray();
        return new Refusal(clearBeforeS, Verdict.ADJUSTED.code(), "", true, Bytes.of(stored));
    }

    /** The record must be {@linkplain Refusal#isCheck one}. */
    public static ListCheck of(Refusal record) {
        try {
            StoredListCheck stored = StoredListCheck.parseFrom(record.event().copy());
            return new ListCheck(stored.getClearBeforeS(), stored.getCertainFromS(), stored.getThroughBytes());
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("a check of the late list cannot be read: " + e.getMessage());
        }
    }
}
