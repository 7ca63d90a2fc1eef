package dev.switchyard.core.archive;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * A place between two entries of a log. Unlike an index, it never comes again if an operator has to go on from an older copy.
 *
 * @param entries how many valid ones have followed the tick
 */
public record LogPlace(long timeS, long entries) {
    boolean isBefore(LogPlace other) {
        return timeS != other.timeS ? timeS < other.timeS : entries < other.entries;
    }

    /** The place after one more valid entry, which has left the log at that time. */
    LogPlace next(long logTimeS) {
        return new LogPlace(logTimeS, logTimeS == timeS ? entries + 1 : 0);
    }

    Encoder write(Encoder out) {
        return out.putVarint(timeS).putVarint(entries);
    }

    static LogPlace read(Decoder in) {
        return new LogPlace(in.getVarint(), in.getVarint());
    }
}
