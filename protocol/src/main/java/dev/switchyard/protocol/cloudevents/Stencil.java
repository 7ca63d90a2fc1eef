package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the attributes of one form of event lie among its {@link Stretch}es, and which of its text makes its {@code rest}. */
final class Stencil {
    /** From so many bytes after the start of one stretch, to so many after the start of another. */
    record Span(int fromStretch, int fromOffset, int toStretch, int toOffset) {
        int from(int[] starts) {
            return starts[fromStretch] + fromOffset;
        }

        int end(int[] starts) {
            return starts[toStretch] + toOffset;
        }

        int length(int[] starts) {
            return end(starts) - from(starts);
        }

        Text point(Text text, byte[] array, int[] starts) {
            text.set(array, from(starts), length(starts));
            return text;
        }
    }

    /** Members of {@code rest}, and the punctuation before them. */
    record Piece(Text before, Span members) {}

    private final Span id;
    private final Span[] names;
    private final Span time;
    private final @Nullable Span value;
    private final boolean keepsSpelling;
    private final Piece[] pieces;
    private final Text closing;

    /**
     * @param holes the value of each required attribute, unless it is the form of a rest; and the amount as that of data
     * @param keepsSpelling whether the amount is a string that no piece copies
     */
    Stencil(Map<Attribute, Span> holes, boolean keepsSpelling, List<Piece> pieces, String closing) {
        this.keepsSpelling = keepsSpelling;
        Span none = new Span(0, 0, 0, 0);
        id = holes.getOrDefault(Attribute.ID, none);
        names = Stream.of(Attribute.SUBJECT, Attribute.TYPE, Attribute.SOURCE)
                .map(name -> holes.getOrDefault(name, none))
                .toArray(Span[]::new);
        time = holes.getOrDefault(Attribute.TIME, none);
        value = holes.get(Attribute.DATA);
        this.pieces = pieces.toArray(Piece[]::new);
        this.closing = Text.of(closing);
    }

    /** Appends the event that this has just fitted. If that is not plainly valid, it appends nothing and returns false. */
    boolean write(byte[] array, int[] starts, EventDraft draft, Encoder run) {
        int start = run.size();
        boolean valid = readTimeAndValue(array, starts, draft)
                && writeIdentity(array, starts, draft.head.begin(run, draft.timeNanos()), run)
                && writeValueAndRest(array, starts, draft, run);
        if (!valid) {
            run.truncate(start);
        }
        return valid;
    }

    private boolean writeIdentity(byte[] array, int[] starts, EventWriter head, Encoder run) {
        for (Span name : names) {
            int from = name.from(starts);
            int length = name.end(starts) - from;
            if (!EventDraft.isName(length)) {
                return false;
            }
            head.endSeries(run.size()); // The source comes last.
            run.putLength(length).putWords(array, from, length);
        }
        head.endSource(run.size());
        int length = id.length(starts);
        EventFormat.writeId(run, array, id.from(starts), length);
        return EventDraft.isName(length);
    }

    private boolean writeValueAndRest(byte[] array, int[] starts, EventDraft draft, Encoder run) {
        draft.head.putValue(run, draft.value);
        int restStart = run.size();
        for (Piece piece : pieces) {
            run.putWords(piece.before.array, 0, piece.before.length);
            run.putRaw(array, piece.members.from(starts), piece.members.length(starts));
        }
        run.putWords(closing.array, 0, closing.length);
        if (keepsSpelling && value != null) {
            value.point(draft.spelling, array, starts);
            draft.keepSpelling(run, restStart, closing.length == 2);
        }
        return draft.head.end(run) <= EventFormat.MAX_REST_BYTES;
    }

    private boolean readTimeAndValue(byte[] array, int[] starts, EventDraft draft) {
        draft.value.setAbsent();
        return draft.readTime(time.point(draft.scratch, array, starts)) == null
                && !EventFormat.isClamped(draft.timeNanos())
                && (value == null || Decimals.read(value.point(draft.scratch, array, starts), draft.value) == null);
    }
}
