package dev.switchyard.core.archive;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A stretch of log time in which events were backfilled. One may come weeks after its time, so these spare a reader the rest of
 * the archive. All bounds are inclusive.
 *
 * @param earliestS of the events' own times
 */
public record BackfillSpan(long firstLoggedS, long lastLoggedS, long earliestS, long latestS) {
    private static final int MAX_SPANS = 128;
    private static final long JOINED_S = 60;

    /** The list with a later span. It stays short by joining neighbours, which only makes a reader look at more. */
    static List<BackfillSpan> append(List<BackfillSpan> earlier, BackfillSpan next) {
        List<BackfillSpan> all = new ArrayList<>(earlier);
        all.add(next);
        IntStream.range(0, all.size() - 1)
                .boxed()
                .min(Comparator.comparingLong(i -> all.get(i + 1).lastLoggedS - all.get(i).firstLoggedS))
                .filter(i -> all.size() > MAX_SPANS || all.get(i + 1).lastLoggedS - all.get(i).firstLoggedS <= JOINED_S)
                .ifPresent(i -> all.set(i, all.get(i).join(all.remove(i + 1))));
        return all;
    }

    BackfillSpan join(BackfillSpan later) {
        return new BackfillSpan(
                firstLoggedS,
                later.lastLoggedS,
                Math.min(earliestS, later.earliestS),
                Math.max(latestS, later.latestS));
    }

    void write(Encoder out) {
        out.putVarint(firstLoggedS)
                .putSigned(lastLoggedS - firstLoggedS)
                .putSigned(firstLoggedS - earliestS)
                .putSigned(firstLoggedS - latestS);
    }

    static BackfillSpan read(Decoder in) {
        long firstS = in.getVarint();
        return new BackfillSpan(firstS, firstS + in.getSigned(), firstS - in.getSigned(), firstS - in.getSigned());
    }
}
