package dev.switchyard.core.timeline;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;

/**
 * A stretch of the {@link Timeline}, as it is copied into another log: the ticks that follow {@code afterS}, and ahead
 * of them every epoch that they can need.
 */
public record Advance(long afterS, long afterEpoch, List<Epoch> epochs, long[] ticksS) {
    /** Whether a copy that has reached this log time and epoch can take it without a gap. */
    public boolean joins(long timeS, long epochNumber) {
        return afterS <= timeS && afterEpoch <= epochNumber;
    }

    public long lastEpoch() {
        return afterEpoch + epochs.size();
    }

    public long lastS() {
        return ticksS.length == 0 ? afterS : ticksS[ticksS.length - 1];
    }

    public void write(Encoder out) {
        out.putVarint(afterS).putVarint(afterEpoch).putList(epochs, out::putJson);
        out.putVarint(ticksS.length);
        long previousS = afterS;
        for (long tickS : ticksS) {
            out.putVarint(tickS - previousS);
            previousS = tickS;
        }
    }

    public static Advance read(Decoder in) {
        long afterS = in.getVarint();
        long afterEpoch = in.getVarint();
        List<Epoch> epochs = in.getList(item -> EpochJson.epoch(item.getBytes()));
        long[] ticksS = new long[in.getInt()];
        for (int i = 0; i < ticksS.length; i++) {
            ticksS[i] = (i == 0 ? afterS : ticksS[i - 1]) + in.getVarint();
        }
        return new Advance(afterS, afterEpoch, epochs, ticksS);
    }
}
