package dev.switchyard.core.worker;

import dev.switchyard.core.rows.RowFloods;

/**
 * Keeps the rows that a job makes between two flushes of a partition in proportion to its events. Whatever bounds the
 * events then bounds the commit too, and no sender can take the stock job past it.
 */
final class RowAllowance {
    static final int FREE_ROWS = 500_000;
    static final int ROWS_PER_EVENT = 20;

    /** Shared by a computation's parts. */
    final RowFloods floods;

    private long events;
    private long rows;
    private long rowsAtLastLook;

    private boolean needed;

    /** Whether any event has made more additions than its share of rows. */
    boolean isNeeded() {
        return needed;
    }

    void need() {
        needed = true;
    }

    RowAllowance(RowFloods floods) {
        this.floods = floods;
    }

    void earn(int moreEvents) {
        events += moreEvents;
    }

    void take(int newRows) {
        rows += newRows;
    }

    /** Whether this many rows were made since it last said so. */
    boolean hasGrownBy(int newRows) {
        boolean grown = rows - rowsAtLastLook >= newRows;
        rowsAtLastLook = grown ? rows : rowsAtLastLook;
        return grown;
    }

    /** Only an event that adds to more than its own share of rows can be to blame. */
    void requireKept() {
        if (rows > FREE_ROWS + ROWS_PER_EVENT * events) {
            throw new IllegalStateException("the job made " + rows + " rows from " + events
                    + " events since its last flush, and may make " + FREE_ROWS + " and " + ROWS_PER_EVENT
                    + " more for each event");
        }
    }

    void reset() {
        events = 0;
        rows = 0;
        rowsAtLastLook = 0;
    }
}
