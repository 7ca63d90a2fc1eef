package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.AsOf;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.WindowRows;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ledger's methods between nodes. Every request starts with the format. */
final class LedgerWire {
    private static final int FORMAT = 1;

    /** For a shard, whose number follows. */
    private static final int SHARD_FORMAT = 2;

    /** Commits and partitions, answered by those partitions' cursors. */
    static final int COMMIT = 40;

    static final int WINDOWS = 41;
    static final int OWNERS = 42;
    static final int CHANGES = 43;
    static final int TRAFFIC = 44;
    static final int SUMMARY = 45;
    static final int HISTORY = 46;
    static final int BACKUP_FRAMES = 47;
    static final int RESTORE = 48;

    static final int REPORT = 49;

    /** Answered by a list of rows, which is empty if the shard is out of step with what was asked. */
    static final int SHARD_ROWS = 51;

    /** A slice of adjustments, answered by its partition's cursor. */
    static final int ADJUST = 80;

    static final int ADJUSTMENT_PAGE = 81;
    static final int ADJUSTMENT_BLOCKS = 82;
    static final int ADJUSTMENT_CUT = 83;
    static final int ADJUSTMENT_FRAMES = 84;

    record WindowsQuery(
            Window first,
            int count,
            @Nullable String tenant,
            @Nullable BucketSet buckets,
            long waitMs) {}

    record RowsQuery(List<AsOf> windows, Selection rows) {}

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

    /** Each run of windows with one epoch spells it once. Its number is not enough: a restored window has another cluster's. */
    static Bytes writeWindows(List<Optional<Epoch>> owners, List<Supplier<WindowRows>> rows) {
        Encoder out = new Encoder();
        for (int i = 0; i < rows.size(); i++) {
            boolean changed =
                    owners.get(i).isPresent() && (i == 0 || !owners.get(i).equals(owners.get(i - 1)));
            out.putBoolean(changed);
            if (changed) {
                out.putJson(owners.get(i).orElseThrow());
            }
            rows.get(i).get().write(out);
        }
        return out.bytes();
    }

    static List<WindowRead> readWindows(Bytes reply) {
        List<WindowRead> reads = new ArrayList<>();
        Epoch owners = null;
        for (Decoder in = new Decoder(reply); in.hasMore(); ) {
            owners = in.getBoolean() ? in.getJson(Epoch.class) : owners;
            reads.add(new WindowRead(WindowRows.read(in), owners));
        }
        return reads;
    }
}
