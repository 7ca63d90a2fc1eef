package dev.switchyard.core.block;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;

/**
 * Reads the blocks of releases before 0.3, and turns them into columns. Each event was one record:
 *
 * <pre>
 * head    3 bytes: the series' number (20 bits), then the flags below
 * source  varint number
 * time    3 bytes of signed milliseconds from the block's base; with FAR_TIME, 8 bytes of Unix nanoseconds
 * id      16 bytes of UUID; with TEXT_ID, a varint length and UTF-8
 * value   3 bytes of a whole number; with ANY_VALUE, an {@link Amount}
 * rest    with HAS_REST, a varint length and JSON
 * </pre>
 */
final class RowFormat {
    private static final int FAR_TIME = 1 << 20;
    private static final int TEXT_ID = 1 << 21;
    private static final int ANY_VALUE = 1 << 22;
    private static final int HAS_REST = 1 << 23;
    private static final long NANOS_PER_MS = 1_000_000;

    private RowFormat() {}

    static EventBlock read(boolean fresh, Decoder in) {
        long baseNanos = EventFormat.nanos(in.getVarint(), 0);
        Bytes series = in.getBytes();
        Bytes sources = in.getBytes();
        EventColumns columns = new EventColumns();
        Amount value = new Amount();
        for (Decoder records = new Decoder(in.getBytes()); records.hasMore(); ) {
            convert(records, baseNanos, value, columns);
        }
        // It may be written again, in a cluster that has yet to reach the newest format.
        Encoder events = new Encoder();
        PieceFormat.write(columns, new Pieces(), events);
        return new EventBlock(fresh, series, sources, Bytes.EMPTY, events.bytes(), true, null);
    }

    private static void convert(Decoder in, long baseNanos, Amount value, EventColumns out) {
        int head = in.getMedium();
        int source = in.getInt();
        long timeNanos = (head & FAR_TIME) != 0 ? in.getFixed() : baseNanos + (in.getMedium() << 8 >> 8) * NANOS_PER_MS;
        boolean packed = (head & TEXT_ID) == 0;
        int idLength = packed ? EventFormat.UUID_BYTES : in.getInt();
        int idOffset = in.skip(idLength);
        if ((head & ANY_VALUE) != 0) {
            value.read(in);
        } else {
            value.set(in.getMedium(), 0);
        }
        out.add(head & EventBlock.NUMBER_MASK, source, timeNanos, value);
        out.ids.addUnpacked(in.array(), idOffset, packed ? 0 : idLength);
        int restLength = (head & HAS_REST) != 0 ? in.getInt() : 0;
        out.rests.addWhole(in.array(), in.skip(restLength), restLength);
    }
}
