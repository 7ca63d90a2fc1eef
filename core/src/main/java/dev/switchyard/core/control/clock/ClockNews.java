package dev.switchyard.core.control.clock;

import org.jspecify.annotations.Nullable;

/** What control's leader tells each node about the time. */
public record ClockNews(long timeMs, Basis basis, @Nullable ClockTrouble trouble) {
    /** What the time rests on. */
    public enum Basis {
        /** Too few clocks, or the last tick. It may be late by any amount. */
        GUESS,
        /** Wall clocks that agree. Their readings may have been held up on the way. */
        CLOCKS,
        /** Some node's elapsed time. */
        WITNESSES
    }
}
