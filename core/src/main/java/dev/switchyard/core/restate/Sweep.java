package dev.switchyard.core.restate;

import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** One computation of some span's events, from which its rows are then taken a piece at a time. */
public interface Sweep extends AutoCloseable {
    /**
     * What it took.
     *
     * @param rowBytes those of all its rows; 0 if that is not known
     * @param readS the most log time that a log had to read for it
     */
    record Cost(long rowBytes, long readS, long tookMs) {
        /** About what its rows would take in memory. */
        public long tableBytes() {
            return 4 * rowBytes;
        }
    }

    /** Waits until all of it is computed. */
    Cost await();

    /** The result waits for the rows, and throws {@link RestateHost.TooLarge} if they pass the limit of a piece. */
    Supplier<WindowTables> start(Window span, BucketSet buckets, RowShare rows);

    @Override
    void close();

    /** For a cluster whose logs cannot keep rows, as before its third version. Each piece reads the logs again. */
    static Sweep rereading(
            List<Task.Scope> scopes, BiFunction<List<Task.Scope>, RowShare, Supplier<WindowTables>> replay) {
        return new Sweep() {
            @Override
            public Cost await() {
                return new Cost(0, 0, 0);
            }

            @Override
            public Supplier<WindowTables> start(Window span, BucketSet buckets, RowShare rows) {
                return replay.apply(
                        scopes.stream().map(whole -> whole.piece(span, buckets)).toList(), rows);
            }

            @Override
            public void close() {}
        };
    }
}
