package dev.switchyard.protocol.cloudevents;

import static java.util.Objects.requireNonNull;

import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The text of one valid event with its values cut out. A sender writes event after event with the same keys, order and
 * spacing, so most are read by comparing that text a word at a time and checking only the values. It decides nothing
 * about an event that differs in any way, or has a value that is not plainly valid: that is left to {@link EventParser}.
 */
final class Stencil {
    private final Stretch[] stretches;
    private final Copy[] copies;
    private final Stretch id;
    private final Stretch source;
    private final Stretch subject;
    private final Stretch type;
    private final Stretch time;
    private final @Nullable Stretch value;

    /** What follows a stretch of fixed text. A string's quotes are part of the fixed text. */
    enum Hole {
        NONE,
        STRING,
        NUMBER,
        /** A null changes what is kept, so it is fixed text. */
        BOOLEAN
    }

    /** A place in an event: so many bytes after the start of a stretch. */
    record Place(int stretch, int offset) {}

    /** A member that belongs in {@code rest}, or in its {@code data}. */
    record Copy(Place from, Place to, boolean ofData) {}

    /** Fixed text and the hole after it. It is short, because a loop over its words would cost more than they do. */
    static final class Stretch {
        static final int MAX_BYTES = 2 * Long.BYTES;

        private final long first;
        private final long firstMask;
        private final long second;
        private final long secondMask;
        private final int length;
        private final Hole hole;
        // Where it lies in the event being read.
        private int start;
        private int holeEnd;

        Stretch(byte[] source, int from, int length, Hole hole) {
            this.hole = hole;
            this.length = length;
            firstMask = mask(length);
            secondMask = mask(length - Long.BYTES);
            first = Text.wordOrLess(source, from) & firstMask;
            second = Text.wordOrLess(source, from + Long.BYTES) & secondMask;
        }

        private static long mask(int bytes) {
            return bytes >= Long.BYTES ? -1 : (1L << (Math.max(0, bytes) * Byte.SIZE)) - 1;
        }

        private boolean isAt(byte[] array, int at) {
            return (((Text.wordOrLess(array, at) & firstMask) ^ first)
                            | ((Text.wordOrLess(array, at + Long.BYTES) & secondMask) ^ second))
                    == 0;
        }

        private Text point(Text text, byte[] array) {
            text.set(array, start + length, holeEnd - start - length);
            return text;
        }
    }

    /** @param holes the stretch before each required attribute's value, and before that of {@code data} if it has one */
    Stencil(List<Stretch> stretches, Map<Attribute, Stretch> holes, List<Copy> copies) {
        this.stretches = stretches.toArray(Stretch[]::new);
        this.copies = copies.toArray(Copy[]::new);
        id = requireNonNull(holes.get(Attribute.ID));
        source = requireNonNull(holes.get(Attribute.SOURCE));
        subject = requireNonNull(holes.get(Attribute.SUBJECT));
        type = requireNonNull(holes.get(Attribute.TYPE));
        time = requireNonNull(holes.get(Attribute.TIME));
        value = holes.get(Attribute.DATA);
    }

    /** Fills the draft from the event that starts here, and returns where it ends; or -1 if it does not fit. */
    int read(byte[] array, int from, int end, EventDraft draft) {
        int eventEnd = lay(array, from, end);
        return eventEnd >= 0 && fill(array, draft) ? eventEnd : -1;
    }

    private int lay(byte[] array, int from, int end) {
        int at = from;
        for (Stretch stretch : stretches) {
            if (stretch.length > end - at || !stretch.isAt(array, at)) {
                return -1;
            }
            stretch.start = at;
            at += stretch.length;
            if (stretch.hole == Hole.STRING) {
                // Unless this is the string's quote, the next stretch does not fit.
                at = JsonScanner.nextSpecial(array, at, end);
            } else if (stretch.hole == Hole.NUMBER) {
                at = Literals.numberEnd(array, at, end);
            } else if (stretch.hole == Hole.BOOLEAN) {
                at = Literals.booleanEnd(array, at, end);
            }
            if (at < 0) {
                return -1;
            }
            stretch.holeEnd = at;
        }
        return at;
    }

    private boolean fill(byte[] array, EventDraft draft) {
        draft.clear();
        for (Copy copy : copies) {
            Encoder out = copy.ofData ? draft.data : draft.attributes;
            int start = locate(copy.from);
            out.putRaw(array, start, locate(copy.to) - start).putByte(',');
        }
        return EventDraft.isName(id.point(draft.id, array))
                && EventDraft.isName(source.point(draft.source, array))
                && EventDraft.isName(subject.point(draft.tenant, array))
                && EventDraft.isName(type.point(draft.meter, array))
                && draft.readTime(time.point(draft.scratch, array)) == null
                && (value == null || Decimals.read(value.point(draft.scratch, array), draft.value) == null);
    }

    private int locate(Place place) {
        return stretches[place.stretch].start + place.offset;
    }
}
