package dev.switchyard.core.restate;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** What restating needs of a cluster. A call returns once it is answered, or throws an {@link Obstacle}. */
public interface RestateHost {
    /**
     * How much is done at once.
     *
     * @param pieceBytes what the rows of one piece may take
     * @param smallestWindows of the shortest piece, unless a largest window has more
     * @param blocks of one list. The ledger publishes them on its own thread, and windows wait meanwhile.
     * @param sweepMs about how long one {@link Sweep} should take, which is what a failure may cost
     */
    record Limits(long pieceBytes, int smallestWindows, int blocks, long sweepMs) {
        public Limits(long pieceBytes) {
            this(pieceBytes, 64, 2000, 60_000);
        }
    }

    /** A piece has too many rows, and must be split. */
    final class TooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;

        public TooLarge() {
            super("it has too many rows", null, false, false);
        }
    }

    Settings settings();

    Limits limits();

    /** This node's copy, which may be old. */
    Timeline timeline();

    /** Likewise, of each version that is not retired. */
    Map<String, Build> builds();

    /** Likewise, by the id that a head names. */
    Map<String, Build> keptBuilds();

    /** Asks control to keep a build for good. */
    Outcome keepBuild(String version, String build);

    /** Above 0, and unlike any other on any node. */
    long newId();

    Cut cut();

    /** The ledger's, with its corrections. */
    History history();

    /** The ledger may leave it out. Returns how things stand afterwards. */
    Cut revise(Revise step);

    /** Empty if there is none. */
    Bytes pageOfWork(long id, Work.Shelf shelf, int page);

    /** Of a guarded window, for the series of those rows. It needs the second cluster version. */
    GuardedSides guardedSides(Window window, Bytes rows);

    AdjustmentSpan.Page firstPage(AdjustmentSpan span);

    /**
     * Reads consecutive windows, and returns them without their rows. Throws {@link TooLarge} past the limit.
     *
     * @param blocks gets the rows, each with its window's place among them
     */
    List<WindowRows> read(Window first, int count, Selection rows, long limitBytes, ObjIntConsumer<Bytes> blocks);

    /** Whether a period that holds the window would have a restatement of its smaller ones, and lose no recompute by it. */
    boolean followsItsParts(Window window);

    /** Fails unless each log holds every event from that time on. */
    void requireLogsFrom(int logs, long fromS);

    /**
     * Begins to compute smallest windows again. The result waits for them, and throws {@link TooLarge} if they pass the limit of a piece.
     *
     * @param scopes by log
     */
    Supplier<WindowTables> startReplay(String version, Build build, List<Task.Scope> scopes, RowShare rows);

    /**
     * Begins to compute smallest windows again, with no limit on their rows.
     *
     * @param run the id of what needs them
     * @param scopes by log, all with one span and one set of buckets
     */
    Sweep startSweep(long run, String version, Build build, List<Task.Scope> scopes);

    /** For rows that it need not keep in memory. */
    RowFiles files();
}
