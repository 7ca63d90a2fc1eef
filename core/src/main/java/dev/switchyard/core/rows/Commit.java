package dev.switchyard.core.rows;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;

/**
 * One chunk of what a lane adds from one partition at one tick. The log alone decides which events that covers, so the
 * ledger can take it from any worker, once.
 *
 * @param fromS the tick before
 * @param attempt names the worker's run, since chunks of two runs must never mix
 * @param chunk counts from 0
 * @param counts none from a job that adds each event once as it was sent, since its rows count them
 * @param checked whether a node has read all its rows; releases before 0.3 logged commits unread
 */
public record Commit(
        Lane lane,
        int partition,
        long fromS,
        long toS,
        String build,
        long attempt,
        int chunk,
        boolean last,
        List<Block> blocks,
        List<Counts> counts,
        boolean checked) {
    private static final int LAST = 1;
    private static final int CHECKED = 2;
    private static final int COUNTED = 4;

    /** Rows of one smallest window. They also count in each larger window around it that the same version owns. */
    public record Block(long windowStartS, Bytes rows) {}

    /** Encoded {@link EventCounts} of one smallest window. */
    public record Counts(long windowStartS, Bytes events) {}

    /** Unchecked, and with no counts. */
    public Commit(
            Lane lane,
            int partition,
            long fromS,
            long toS,
            String build,
            long attempt,
            int chunk,
            boolean last,
            List<Block> blocks) {
        this(lane, partition, fromS, toS, build, attempt, chunk, last, blocks, List.of(), false);
    }

    public Commit asChecked() {
        return new Commit(lane, partition, fromS, toS, build, attempt, chunk, last, blocks, counts, true);
    }

    /** Whether adding its rows to a table will succeed. */
    public boolean applies() {
        return checked || blocks.stream().allMatch(block -> RowCheck.applies(block.rows));
    }

    public void write(Encoder out) {
        lane.write(out).putVarint(partition);
        out.putVarint(fromS).putVarint(toS).putString(build);
        out.putFixed(attempt).putVarint(chunk);
        out.putByte((last ? LAST : 0) | (checked ? CHECKED : 0) | (counts.isEmpty() ? 0 : COUNTED));
        out.putList(blocks, block -> out.putVarint(block.windowStartS).putBytes(block.rows));
        if (!counts.isEmpty()) {
            out.putList(counts, each -> out.putVarint(each.windowStartS).putBytes(each.events));
        }
    }

    public static Commit read(Decoder in) {
        Lane lane = Lane.read(in);
        int partition = in.getInt();
        long fromS = in.getVarint();
        long toS = in.getVarint();
        String build = in.getString();
        long attempt = in.getFixed();
        int chunk = in.getInt();
        int flags = in.getByte();
        List<Block> blocks = in.getList(block -> new Block(block.getVarint(), block.getBytes()));
        List<Counts> counts =
                (flags & COUNTED) == 0 ? List.of() : in.getList(each -> new Counts(each.getVarint(), each.getBytes()));
        return new Commit(
                lane,
                partition,
                fromS,
                toS,
                build,
                attempt,
                chunk,
                (flags & LAST) != 0,
                blocks,
                counts,
                (flags & CHECKED) != 0);
    }

    /** Roughly its encoded size. */
    public int bytes() {
        return 128
                + blocks.stream().mapToInt(block -> block.rows.length()).sum()
                + counts.stream().mapToInt(each -> each.events.length()).sum();
    }
}
