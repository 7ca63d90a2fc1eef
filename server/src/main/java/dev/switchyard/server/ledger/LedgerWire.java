package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;

/** The ledger's methods between nodes. Every request starts with the format. */
final class LedgerWire {
    private static final int FORMAT = 3;

    /** For a shard, whose number follows. */
    private static final int SHARD_FORMAT = 4;

    /** Commits and partitions, answered by those partitions' cursors. */
    static final int COMMIT = 40;

    static final int WINDOWS = 41;
    static final int TENANT_WINDOW = 170;
    static final int OWNERS = 42;
    static final int CHANGES = 43;
    static final int TRAFFIC = 44;
    static final int SUMMARY = 45;
    static final int HISTORY = 46;
    static final int BACKUP_FRAMES = 47;
    static final int RESTORE = 48;

    static final int INHERITED = 88;

    /** It needs the second cluster version. */
    static final int STINTS = 243;

    static final int REPORT = 49;

    /** The rest of an answer to {@link #WINDOWS} or {@link #SHARD_ROWS}; see {@link PagedReplies}. */
    static final int NEXT_PAGE = 89;

    /** Answered by windows, of which there are none if the shard is out of step with what was asked. */
    static final int SHARD_ROWS = 51;

    /** A slice of adjustments, answered by its partition's cursor. */
    static final int ADJUST = 80;

    static final int REVISE = 133;
    static final int ADJUSTMENT_PAGE = 81;
    static final int ADJUSTMENT_BLOCKS = 82;
    static final int ADJUSTMENT_CUT = 83;
    static final int ADJUSTMENT_FRAMES = 84;
    static final int INVOICE_STANDING = 90;
    static final int TENANT_STANDING = 171;
    /** As that, with what a reader of roll-ups must know. It needs the third cluster version. */
    static final int PERIOD_STANDING = 172;

    static final int TICK_AFTER = 95;
    static final int LEVELS = 187;

    /** It needs the second cluster version. */
    static final int GUARDED_SIDES = 231;

    record WindowsQuery(Window first, int count, Selection rows, long waitMs, boolean manyPages, boolean summed) {
        /** Not as JSON, which would be a tenth of a tenant's read. */
        void write(Encoder out) {
            out.putVarint(first.sizeS()).putSigned(first.startS()).putVarint(count);
            rows.write(out).putVarint(waitMs).putBoolean(manyPages).putBoolean(summed);
        }

        static WindowsQuery read(Decoder in) {
            return new WindowsQuery(
                    new Window(in.getVarint(), in.getSigned()),
                    in.getInt(),
                    Selection.read(in),
                    in.getVarint(),
                    in.getBoolean(),
                    in.getBoolean());
        }
    }

    /** @param adjusted the windows whose adjustments the reader wants */
    record TenantQuery(String tenant, List<WindowRun> runs, List<WindowRun> adjusted) {
        void write(Encoder out) {
            out.putString(tenant);
            for (List<WindowRun> list : List.of(runs, adjusted)) {
                out.putList(
                        list,
                        run -> out.putVarint(run.sizeS()).putSigned(run.fromS()).putSigned(run.toS()));
            }
        }

        static TenantQuery read(Decoder in) {
            return new TenantQuery(in.getString(), in.getList(TenantQuery::run), in.getList(TenantQuery::run));
        }

        private static WindowRun run(Decoder in) {
            return new WindowRun(in.getVarint(), in.getSigned(), in.getSigned());
        }
    }

    record RowsQuery(List<AsOf> windows, Selection rows, boolean manyPages, boolean summed) {}

    record ChangesQuery(long afterPosition, int limit, long waitMs) {}

    private LedgerWire() {}

    static Encoder request(GroupId group) {
        return group.isLedgerShard()
                ? new Encoder().putByte(SHARD_FORMAT).putVarint(group.shard())
                : new Encoder().putByte(FORMAT);
    }

    /** Reads the start of a request. */
    static GroupId addressee(Decoder in) {
        int format = in.getByte();
        if (format != FORMAT && format != SHARD_FORMAT) {
            throw new MalformedException("a ledger request has format " + format + ", which this release cannot read");
        }
        return format == FORMAT ? GroupId.LEDGER : GroupId.ledgerShard(in.getInt());
    }
}
