package dev.switchyard.system;

import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.stream.LongStream;

/** Picks a size of window for a new cluster, so that a test need not wait long for one to begin. */
final class LargeWindow {
    private static final long SLACK_S = 10;

    private LargeWindow() {}

    /** Its size is even, as {@code leastS} must be. */
    static Window startingIn(long delayS, long leastS) {
        long earliestS = Instant.now().getEpochSecond() + delayS;
        return LongStream.iterate(leastS, sizeS -> sizeS + 2)
                .mapToObj(sizeS -> Window.containing(sizeS, earliestS + SLACK_S))
                .filter(window -> window.startS() >= earliestS)
                .findFirst()
                .orElseThrow();
    }
}
