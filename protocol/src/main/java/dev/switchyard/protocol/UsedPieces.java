package dev.switchyard.protocol;

import java.util.Arrays;

/** Notes which of a table's pieces some events use, and ends their run with the {@link RunPieces} that it needs. */
public final class UsedPieces {
    private final PieceTable table;
    private long[] bits = new long[2];

    public UsedPieces(PieceTable table) {
        this.table = table;
    }

    /** A copy of a whole run, with its ending. */
    public static Bytes ended(Bytes run, PieceTable table) {
        UsedPieces used = new UsedPieces(table);
        for (EventReader event = new EventReader(run); event.next(); ) {
            used.note(run.array(), event.offset(), event.offset() + event.length());
        }
        return new Encoder().putRaw(run).putRaw(used.ending()).bytes();
    }

    public boolean isOf(PieceTable other) {
        return table.equals(other);
    }

    /** Takes one event in {@link EventFormat}, packed or not. */
    public void note(byte[] events, int from, int end) {
        long sizes = Decoder.fixedAt(events, from + EventFormat.SIZES_AT);
        for (int at = EventFormat.isPacked(sizes) ? end - EventFormat.restLength(sizes) : end; at < end; ) {
            int head = PackedRest.headAt(events, at);
            int piece = PackedRest.piece(head);
            if (piece == PieceTable.NONE) {
                return;
            }
            if (piece / Long.SIZE >= bits.length) {
                bits = Arrays.copyOf(bits, 2 * piece / Long.SIZE);
            }
            bits[piece / Long.SIZE] |= 1L << piece;
            at += PackedRest.HEAD_BYTES + PackedRest.length(head);
        }
    }

    /** What follows the run's last event: nothing, if none is packed. */
    public Bytes ending() {
        Encoder out = new Encoder(1024).putFixed(table.id).putFixed(0).putFixed(EventFormat.PIECES_FOLLOW);
        table.write(bits, out);
        return out.size() == EventFormat.HEAD_BYTES ? Bytes.EMPTY : out.bytes();
    }
}
