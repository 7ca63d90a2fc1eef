package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the ledger's log. Its parts apply in this order. One with no parts is a read barrier.
 *
 * @param id lets the leader that wrote it know it again
 * @param reports for the root of a sharded ledger
 * @param root for a shard: how far it may take each lane to have committed in all other shards
 * @param expire for each size, the first window that retention keeps
 * @param spare windows that it keeps though they are earlier
 */
public record LedgerEntry(
        long id,
        @Nullable Advance advance,
        List<Commit> commits,
        List<ShardReport> reports,
        List<Cursors.Cursor> root,
        List<Window> expire,
        @Nullable RestoreSlice restore,
        List<AdjustmentSlice> adjustments,
        List<Revise> revisions,
        List<WindowRun> spare) {
    private static final int FORMAT = 1;

    /** Adds the parts of a sharded ledger at the end. */
    private static final int SHARDED_FORMAT = 2;

    /** Adds adjustments after those. */
    private static final int ADJUSTMENTS_FORMAT = 3;

    /** Its commits may count their events. */
    private static final int COUNTS_FORMAT = 4;

    /** Adds the steps of corrections, and the windows to spare, at the end. */
    private static final int REVISIONS_FORMAT = 5;

    /** Without backfills or corrections. */
    public LedgerEntry(
            long id,
            @Nullable Advance advance,
            List<Commit> commits,
            List<ShardReport> reports,
            List<Cursors.Cursor> root,
            List<Window> expire,
            @Nullable RestoreSlice restore) {
        this(id, advance, commits, reports, root, expire, restore, List.of(), List.of());
    }

    /** With no windows to spare. */
    public LedgerEntry(
            long id,
            @Nullable Advance advance,
            List<Commit> commits,
            List<ShardReport> reports,
            List<Cursors.Cursor> root,
            List<Window> expire,
            @Nullable RestoreSlice restore,
            List<AdjustmentSlice> adjustments,
            List<Revise> revisions) {
        this(id, advance, commits, reports, root, expire, restore, adjustments, revisions, List.of());
    }

    boolean movesCursors() {
        return advance != null || !commits.isEmpty() || !reports.isEmpty() || !root.isEmpty();
    }

    public Bytes encode() {
        Encoder out = new Encoder(64 + commits.stream().mapToInt(Commit::bytes).sum());
        int format = !revisions.isEmpty() || !spare.isEmpty()
                ? REVISIONS_FORMAT
                : commits.stream().anyMatch(commit -> !commit.counts().isEmpty())
                        ? COUNTS_FORMAT
                        : !adjustments.isEmpty()
                                ? ADJUSTMENTS_FORMAT
                                : reports.isEmpty() && root.isEmpty() ? FORMAT : SHARDED_FORMAT;
        out.putByte(format).putFixed(id).putBoolean(advance != null);
        if (advance != null) {
            advance.write(out);
        }
        out.putList(commits, commit -> commit.write(out))
                .putList(expire, out::putJson)
                .putBoolean(restore != null);
        if (restore != null) {
            restore.write(out);
        }
        if (format >= SHARDED_FORMAT) {
            out.putList(reports, out::putJson).putList(root, cursor -> cursor.write(out));
        }
        if (format >= ADJUSTMENTS_FORMAT) {
            out.putList(adjustments, slice -> slice.write(out));
        }
        if (format >= REVISIONS_FORMAT) {
            out.putList(revisions, out::putJson).putList(spare, out::putJson);
        }
        return out.bytes();
    }

    public static LedgerEntry decode(Bytes bytes) {
        int format = Math.max(FORMAT, Math.min(REVISIONS_FORMAT, new Decoder(bytes).getByte()));
        boolean sharded = format >= SHARDED_FORMAT;
        Decoder in = new Decoder(bytes).expectFormat(format, "a ledger entry");
        long id = in.getFixed();
        Advance advance = in.getBoolean() ? Advance.read(in) : null;
        List<Commit> commits = in.getList(Commit::read);
        List<Window> expire = in.getList(window -> window.getJson(Window.class));
        RestoreSlice restore = in.getBoolean() ? RestoreSlice.read(in) : null;
        List<ShardReport> reports = sharded ? in.getList(report -> report.getJson(ShardReport.class)) : List.of();
        List<Cursors.Cursor> root = sharded ? in.getList(Cursors.Cursor::read) : List.of();
        List<AdjustmentSlice> adjustments =
                format >= ADJUSTMENTS_FORMAT ? in.getList(AdjustmentSlice::read) : List.of();
        List<Revise> revisions =
                format >= REVISIONS_FORMAT ? in.getList(step -> step.getJson(Revise.class)) : List.of();
        List<WindowRun> spare =
                format >= REVISIONS_FORMAT ? in.getList(run -> run.getJson(WindowRun.class)) : List.of();
        return new LedgerEntry(id, advance, commits, reports, root, expire, restore, adjustments, revisions, spare);
    }
}
