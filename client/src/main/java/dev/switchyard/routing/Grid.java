package dev.switchyard.routing;

/**
 * The logs of a large cluster, in about as many rows as each has logs. A sender gives all its events for a row to one of
 * that row's leaders, which relays them to the others. So each of the two calls the square root of all. See
 * {@code journal/grid.md}.
 */
public record Grid(int logs) {
    public int rows() {
        return (int) Math.round(Math.sqrt(logs));
    }

    /** Half a period after the senders' rounds, which have then arrived. A clock that is wrong costs an ack at most one period. */
    public long nextRelayBeatMs(long wallMs) {
        long periodMs = RoundBeat.periodMs(rows(), logs);
        return RoundBeat.nextMs(wallMs - periodMs / 2, periodMs) + periodMs / 2;
    }

    /** Names a row by its first log. Logs of a split that this grid has not heard of lie in rows of their own. */
    int rowOf(int log) {
        return log - log % logs + firstOfRow(rowNumber(log));
    }

    /** The log in the same row whose leader relays for the senders of this column. Any number is a column. */
    int relayOf(int log, int column) {
        int row = rowNumber(log);
        return rowOf(log) + Math.floorMod(column, firstOfRow(row + 1) - firstOfRow(row));
    }

    private int rowNumber(int log) {
        return ((log % logs + 1) * rows() - 1) / logs;
    }

    private int firstOfRow(int row) {
        return row * logs / rows();
    }
}
