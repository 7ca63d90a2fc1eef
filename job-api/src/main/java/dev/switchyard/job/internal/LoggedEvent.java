package dev.switchyard.job.internal;

import dev.switchyard.job.Event;

/** An event as a worker reads it from a log. One object serves every run of a job on it. */
public interface LoggedEvent extends Event {
    /** Gives the next run the whole time limit, and data that no earlier run has changed. */
    void beginRun();

    /** Whether release 0.5's rule holds for it: once a job has read its missing value, no zero ends a level. */
    boolean takesEveryZeroAsMissing();
}
