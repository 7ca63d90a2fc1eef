package dev.switchyard.connectors.file;

import java.time.Duration;

/**
 * How many chunks may await their verdicts. An event's patience begins when it is sent, so on a slow link a file that
 * was sent all at once would run out of time in the client's own queue.
 */
final class Pace {
    private static final int FEWEST = 2;
    private static final int FIRST = 8;
    private static final int MOST = 256;
    /** The wait can double twice before it shows. */
    private static final int PROMPT_WAITS_IN_A_PATIENCE = 8;

    private final Duration prompt;
    private volatile int chunks = FIRST;

    Pace(Duration patience) {
        prompt = patience.dividedBy(PROMPT_WAITS_IN_A_PATIENCE);
    }

    int chunks() {
        return chunks;
    }

    synchronized void answeredAfter(Duration wait) {
        chunks = wait.compareTo(prompt) < 0 ? Math.min(MOST, chunks + 1) : Math.max(FEWEST, chunks - 1);
    }
}
