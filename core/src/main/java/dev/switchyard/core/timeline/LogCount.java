package dev.switchyard.core.timeline;

/**
 * How many logs carry the partitions, since they last split. Each split doubles them: log {@code n} of {@code m} hands
 * half of its partitions to the new log {@code n + m}, with the batch that brings it the epoch.
 *
 * @param sinceS the last tick before the split, at which the new logs begin
 */
public record LogCount(int logs, long sinceS) {
    /** Leaves each log more indexes than it can use, before those of a log that splits from it. */
    private static final int INDEX_BITS = 40;

    public boolean isNew(int log) {
        return log >= logs / 2;
    }

    public int parentOf(int newLog) {
        return newLog - logs / 2;
    }

    /** The index of a new log's first snapshot. All that its parent ever stores seems to come before it. */
    public long firstIndex() {
        return (long) logs << INDEX_BITS;
    }
}
