package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;

/**
 * Events as the log stores them: in columns, so that each reader touches only what it needs. Names, the keys of
 * {@code data} and its common values are given once, and then referred to by number. {@link ColumnWriter} has the layout.
 *
 * @param fresh whether numbering starts again here; otherwise it goes on from the block before
 * @param series the tenants and meters that get the next numbers, as {@link EventFormat} spells them
 * @param sources likewise
 * @param shapes likewise; see {@link Shape}
 * @param words likewise, JSON values
 * @param events empty if it has none
 */
public record EventBlock(boolean fresh, Bytes series, Bytes sources, Bytes shapes, Bytes words, Bytes events) {
    public static final EventBlock EMPTY =
            new EventBlock(true, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY);

    static final int NUMBER_MASK = (1 << 20) - 1;

    private static final int FRESH = 1;
    /** Without it, the block is in the {@link RowFormat}. */
    private static final int IN_COLUMNS = 2;

    public int bytes() {
        return series.length() + sources.length() + shapes.length() + words.length() + events.length();
    }

    public void write(Encoder out) {
        out.putByte(IN_COLUMNS | (fresh ? FRESH : 0)).putBytes(series).putBytes(sources);
        out.putBytes(shapes).putBytes(words).putBytes(events);
    }

    public static EventBlock read(Decoder in) {
        int flags = in.getByte();
        if (flags > (IN_COLUMNS | FRESH)) {
            throw new MalformedException("a block of events has a format that this release does not know");
        }
        boolean fresh = (flags & FRESH) != 0;
        return (flags & IN_COLUMNS) == 0
                ? RowFormat.read(fresh, in)
                : new EventBlock(fresh, in.getBytes(), in.getBytes(), in.getBytes(), in.getBytes(), in.getBytes());
    }

    /** Without sources, ids and {@code data}, which are four fifths of a usual block. */
    public EventBlock numbersOnly() {
        Bytes columns = events.isEmpty() ? events : BlockReader.numbersOnly(events);
        return new EventBlock(fresh, series, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, columns);
    }

    /** One that does not keep a whole log entry in memory. */
    public EventBlock copy() {
        Encoder out = new Encoder(bytes() + 32);
        write(out);
        return read(new Decoder(out.bytes()));
    }
}
