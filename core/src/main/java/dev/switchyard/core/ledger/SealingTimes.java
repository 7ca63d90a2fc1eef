package dev.switchyard.core.ledger;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** When windows really sealed, which is what retention counts from. It may err only toward later. */
final class SealingTimes {
    /** Windows that seal within this time of being due need no note, and are kept that much longer instead. */
    private static final long ON_TIME_S = 5;

    private static final int MAX_DELAYS = 256;

    /** Windows that were due to seal after one log time did so no sooner than another. */
    private record Delay(long dueAfterS, long sealedAtS) {}

    /** Both times rise. */
    private final List<Delay> delays = new ArrayList<>();

    /** Every window that was due by then has sealed. */
    private long throughS;

    /** Call it whenever windows may have sealed. */
    void note(long nowThroughS, long nowS) {
        if (nowThroughS > throughS && throughS > 0 && nowS - throughS > ON_TIME_S) {
            add(new Delay(throughS, nowS));
        }
        throughS = Math.max(throughS, nowThroughS);
    }

    /** All windows so far count as sealed now. */
    void restart(long nowS) {
        delays.clear();
        delays.add(new Delay(0, nowS));
    }

    private void add(Delay delay) {
        delays.add(delay);
        if (delays.size() > MAX_DELAYS) {
            // Joining two keeps all their windows until the newest expire, so take the shortest span for its age.
            int first = IntStream.range(0, delays.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(i -> (delays.get(i + 1).sealedAtS - delays.get(i).dueAfterS)
                            / (delay.sealedAtS - delays.get(i + 1).sealedAtS + 1.0)))
                    .orElseThrow();
            Delay second = delays.remove(first + 1);
            delays.set(first, new Delay(delays.get(first).dueAfterS, second.sealedAtS));
        }
    }

    /** Every window that was due by the result had sealed by this log time. */
    long sealedByS(long timeS) {
        return delays.stream()
                .filter(delay -> delay.sealedAtS > timeS)
                .mapToLong(Delay::dueAfterS)
                .reduce(Math.min(throughS, timeS - ON_TIME_S), Math::min);
    }

    void write(Encoder out) {
        out.putVarint(throughS)
                .putList(delays, delay -> out.putVarint(delay.dueAfterS).putVarint(delay.sealedAtS));
    }

    void read(Decoder in) {
        throughS = in.getVarint();
        delays.addAll(in.getList(each -> new Delay(each.getVarint(), each.getVarint())));
    }
}
