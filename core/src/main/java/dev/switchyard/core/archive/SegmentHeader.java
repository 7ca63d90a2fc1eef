package dev.switchyard.core.archive;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a segment covers, and what its log's archive held once it was there. So the newest is the log's manifest.
 *
 * @param oldest the number of the first segment that may be read. Those before it have expired, or lie before a gap.
 * @param wholeFromS from that one on, the segments have every event that was logged at this time or later
 * @param served as in a checkpoint, at its end; 0 if release 0.5 wrote it
 * @param forgottenThroughS if set, the first of them have the identities that the log had by then, and no event whose identity it
 *     had forgotten has a later time
 */
public record SegmentHeader(
        long number,
        LogPlace from,
        LogPlace to,
        long oldest,
        long wholeFromS,
        List<BackfillSpan> backfills,
        long served,
        @Nullable Long forgottenThroughS) {
    /** They have every event that was logged before this time. */
    public long throughS() {
        return to.timeS();
    }

    SegmentHeader endingAt(long timeS) {
        return new SegmentHeader(
                number, from, new LogPlace(timeS, 0), oldest, wholeFromS, backfills, served, forgottenThroughS);
    }

    Bytes encode() {
        Encoder out = to.write(from.write(new Encoder().putVarint(number)))
                .putVarint(oldest)
                .putVarint(wholeFromS);
        out.putList(backfills, span -> span.write(out)).putVarint(served);
        return (forgottenThroughS == null ? out : out.putSigned(forgottenThroughS)).bytes();
    }

    static SegmentHeader decode(Bytes bytes) {
        Decoder in = new Decoder(bytes);
        return new SegmentHeader(
                in.getVarint(),
                LogPlace.read(in),
                LogPlace.read(in),
                in.getVarint(),
                in.getVarint(),
                in.getList(BackfillSpan::read),
                in.hasMore() ? in.getVarint() : 0,
                in.hasMore() ? in.getSigned() : null);
    }
}
