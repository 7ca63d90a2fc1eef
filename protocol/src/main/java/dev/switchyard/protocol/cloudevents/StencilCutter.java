package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.Stencil.Span;
import dev.switchyard.protocol.cloudevents.Stretch.Hole;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts the values out of an object that {@link EventParser} has accepted, and so checks nothing. */
final class StencilCutter {
    private final JsonScanner json;
    private final boolean keepsContentType;
    private final List<Stretch> stretches = new ArrayList<>();
    private final Map<Attribute, Span> holes = new EnumMap<>(Attribute.class);
    private final List<Span> keptAttributes = new ArrayList<>();
    private final List<Span> keptData = new ArrayList<>();
    private int stretchStart;
    private boolean keepsSpelling;

    /** The event's data must not be wrapped in a string. */
    StencilCutter(Bytes event, boolean keepsContentType) {
        this.keepsContentType = keepsContentType;
        json = new JsonScanner(event);
        stretchStart = event.offset();
        members(false);
        hole(Hole.NONE, event.end(), event.end(), 0);
    }

    List<Stretch> stretches() {
        return stretches;
    }

    /** Its {@code rest} is spelled as {@link EventDraft} would spell it. */
    Stencil stencil() {
        List<Stencil.Piece> pieces = new ArrayList<>();
        for (Span members : keptAttributes) {
            pieces.add(new Stencil.Piece(Text.of(pieces.isEmpty() ? "{" : ","), members));
        }
        String before = (pieces.isEmpty() ? "{" : ",") + "\"data\":{";
        for (Span members : keptData) {
            pieces.add(new Stencil.Piece(Text.of(before), members));
            before = ",";
        }
        return new Stencil(holes, keepsSpelling, pieces, !keptData.isEmpty() ? "}}" : pieces.isEmpty() ? "" : "}");
    }

    private void members(boolean ofData) {
        List<Span> kept = ofData ? keptData : keptAttributes;
        int keptEnd = -2;
        for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
            json.peek();
            // With only a comma between them, two members are copied as one.
            boolean joins = json.position() == keptEnd + 1;
            int stretch = stretches.size();
            int offset = json.position() - stretchStart;
            json.key();
            if (ofData ? dataMember() : attribute(Attribute.of(json.text))) {
                Span from = joins ? kept.remove(kept.size() - 1) : new Span(stretch, offset, 0, 0);
                kept.add(new Span(
                        from.fromStretch(), from.fromOffset(), stretches.size(), json.position() - stretchStart));
                keptEnd = json.position();
            }
        }
    }

    /** Returns whether the member is kept. */
    private boolean attribute(@Nullable Attribute attribute) {
        if (skipNull()) {
            return false;
        }
        if (attribute == null) {
            kept(Hole.KEPT_ATTRIBUTE, 2);
            return true;
        }
        switch (attribute) {
            case ID, SOURCE, SUBJECT, TYPE, TIME -> holes.put(attribute, read());
            case SPECVERSION, DATACONTENTTYPE, DATA_BASE64 -> json.string();
            case DATA -> {
                return data();
            }
        }
        return attribute == Attribute.DATACONTENTTYPE && keepsContentType;
    }

    private boolean data() {
        int first = json.peek();
        if (first == '{') {
            members(true);
        } else if (DataParser.startsNumber(first)) {
            holes.put(Attribute.DATA, read());
        } else {
            json.skip(2); // Another array could hold events, so only this very one fits.
        }
        return first != '{';
    }

    private boolean dataMember() {
        boolean kept = DataParser.isKept(json.text);
        if (!DataParser.isValue(json.text)) {
            kept(Hole.KEPT, 3);
        } else if (!skipNull()) {
            keepsSpelling = !kept && json.peek() == '"';
            holes.put(Attribute.DATA, read());
        }
        return kept;
    }

    private void kept(Hole hole, int depth) {
        if (json.peek() == '{') {
            for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
                json.key();
                kept(Hole.KEPT, depth + 1);
            }
        } else {
            int from = json.position();
            json.skip(depth);
            hole(hole, from, json.position(), depth);
        }
    }

    private boolean skipNull() {
        boolean isNull = json.peek() == 'n';
        if (isNull) {
            json.literal();
        }
        return isNull;
    }

    /** A string or a number that Switchyard interprets. */
    private Span read() {
        int quote = json.peek() == '"' ? 1 : 0;
        int from = json.position();
        json.skip(0);
        return hole(quote == 1 ? Hole.TEXT : Hole.NUMBER, from + quote, json.position() - quote, 0);
    }

    private Span hole(Hole hole, int from, int to, int depth) {
        for (; from - stretchStart > Stretch.MAX_BYTES; stretchStart += Stretch.MAX_BYTES) {
            stretches.add(new Stretch(json.array(), stretchStart, Stretch.MAX_BYTES, Hole.NONE, 0));
        }
        stretches.add(new Stretch(json.array(), stretchStart, from - stretchStart, hole, depth));
        Span span = new Span(stretches.size() - 1, from - stretchStart, stretches.size(), 0);
        stretchStart = to;
        return span;
    }
}
