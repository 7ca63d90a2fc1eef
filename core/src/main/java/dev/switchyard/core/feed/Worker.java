package dev.switchyard.core.feed;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.worker.Task;
import java.util.List;

/** Runs one build's job. No call waits for it. A run is named by its task's attempt. */
public interface Worker {
    void open(Task task, Checkpoint from, RunListener listener);

    /** It keeps the list. */
    void feed(long attempt, List<LogEntry> entries);

    /** Has the run's listener told when all that was fed so far is done. */
    void mark(long attempt);

    /** Exactly once for each run, also after it has ended. */
    void close(long attempt);

    /** Whether its job is so slow that windows would wait noticeably for a whole second's events. */
    boolean isBusy();

    /** How far a run's feed may be ahead of what has been credited. */
    int maxUncreditedBytes();
}
