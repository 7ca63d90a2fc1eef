package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Piece;
import org.jspecify.annotations.Nullable;

/**
 * Events as the log stores them: in columns, so that each reader touches only what it needs. Names, the keys of
 * {@code data} and its common values are given once, and then referred to by number. {@link EventColumns} has the layout.
 *
 * @param fresh whether numbering starts again here; otherwise it goes on from the block before
 * @param series the tenants and meters that get the next numbers, as {@link EventFormat} spells them
 * @param sources likewise
 * @param pieces likewise; see {@link Piece}
 * @param events empty if it has none
 * @param older whether its ids and rests are in the {@link PieceFormat}, or one before that
 * @param shapes null unless its rests are in the {@link ShapeFormat}
 */
public record EventBlock(
        boolean fresh,
        Bytes series,
        Bytes sources,
        Bytes pieces,
        Bytes events,
        boolean older,
        ShapeFormat.@Nullable Defined shapes) {
    public static final EventBlock EMPTY =
            new EventBlock(true, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, true, null);

    static final int NUMBER_MASK = (1 << 20) - 1;

    private static final int FRESH = 1;
    // The formats, which share a byte with that flag.
    private static final int IN_ROWS = 0;
    private static final int IN_SHAPES = 2;
    private static final int IN_PIECES = 4;
    private static final int IN_FORMS = 6;

    /** In the newest format. */
    static EventBlock of(boolean fresh, Bytes series, Bytes sources, Bytes pieces, Bytes events) {
        return new EventBlock(fresh, series, sources, pieces, events, false, null);
    }

    public int bytes() {
        int defined = shapes == null
                ? pieces.length()
                : shapes.shapes().length() + shapes.words().length();
        return series.length() + sources.length() + defined + events.length();
    }

    public void write(Encoder out) {
        out.putByte((shapes != null ? IN_SHAPES : older ? IN_PIECES : IN_FORMS) | (fresh ? FRESH : 0));
        out.putBytes(series).putBytes(sources);
        if (shapes == null) {
            out.putBytes(pieces);
        } else {
            out.putBytes(shapes.shapes()).putBytes(shapes.words());
        }
        out.putBytes(events);
    }

    public static EventBlock read(Decoder in) {
        int flags = in.getByte();
        boolean fresh = (flags & FRESH) != 0;
        return switch (flags & ~FRESH) {
            case IN_FORMS -> of(fresh, in.getBytes(), in.getBytes(), in.getBytes(), in.getBytes());
            case IN_PIECES ->
                new EventBlock(fresh, in.getBytes(), in.getBytes(), in.getBytes(), in.getBytes(), true, null);
            case IN_SHAPES -> ShapeFormat.read(fresh, in);
            case IN_ROWS -> RowFormat.read(fresh, in);
            default -> throw new MalformedException("a block of events has a format that this release does not know");
        };
    }

    /** Without sources, ids and {@code data}, which are four fifths of a usual block. */
    public EventBlock numbersOnly() {
        Bytes columns = events.isEmpty() ? events : BlockReader.numbersOnly(events);
        return of(fresh, series, Bytes.EMPTY, Bytes.EMPTY, columns);
    }

    /** One that does not keep a whole log entry in memory. */
    public EventBlock copy() {
        Encoder out = new Encoder(bytes() + 32);
        write(out);
        return read(new Decoder(out.bytes()));
    }
}
