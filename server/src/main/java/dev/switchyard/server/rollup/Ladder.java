package dev.switchyard.server.rollup;

import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Which runs of windows are rolled up. Each is aligned to its own length, so periods with different bounds share most of theirs.
 * For hours those are 1, 4, 24, 96 and 384 windows: a calendar month is about seven runs.
 */
final class Ladder {
    private static final long DAY_S = 86_400;
    private static final int FACTOR = 4;
    private static final int MOST_WINDOWS = 512;

    private Ladder() {}

    /** Ascending, and each a multiple of the one before. */
    static List<Long> lengthsS(long sizeS) {
        return LongStream.iterate(sizeS, lengthS -> lengthS <= MOST_WINDOWS * sizeS, Ladder::nextS)
                .boxed()
                .toList();
    }

    /** Most periods begin at midnight, so it steps on the day. */
    private static long nextS(long lengthS) {
        return lengthS < DAY_S && DAY_S % lengthS == 0 && DAY_S % (FACTOR * lengthS) != 0 ? DAY_S : FACTOR * lengthS;
    }

    /** The fewest that fill a run, in order. Those with the length of a window's are its windows. */
    static List<WindowRun> cover(WindowRun run, List<Long> lengthsS) {
        List<WindowRun> found = new ArrayList<>();
        for (WindowRun alike : WindowRun.tiles(run.fromS(), run.toS(), lengthsS)) {
            for (long fromS = alike.fromS(); fromS < alike.toS(); fromS += alike.sizeS()) {
                found.add(new WindowRun(run.sizeS(), fromS, fromS + alike.sizeS()));
            }
        }
        return found;
    }

    /** The next smaller ones in one of them. A single window has none. */
    static List<WindowRun> partsOf(WindowRun rung, List<Long> lengthsS) {
        int place = lengthsS.indexOf(rung.toS() - rung.fromS());
        return place == 0 ? List.of() : cover(rung, lengthsS.subList(0, place));
    }
}
