package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.Stencil.Hole;
import dev.switchyard.protocol.cloudevents.Stencil.Place;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes a stencil from an event that {@link EventParser} has accepted, and so checks nothing. */
final class StencilCutter {
    private final JsonScanner json;
    private final byte[] array;
    private final List<Stencil.Stretch> stretches = new ArrayList<>();
    private final List<Stencil.Copy> copies = new ArrayList<>();
    private final Map<Attribute, Stencil.Stretch> holes = new EnumMap<>(Attribute.class);
    private final boolean keepsContentType;
    private int stretchStart;

    private StencilCutter(Bytes event, boolean keepsContentType) {
        this.keepsContentType = keepsContentType;
        json = new JsonScanner(event);
        array = event.array();
        stretchStart = event.offset();
    }

    /** The event's data must not be wrapped in a string. */
    static Stencil cut(Bytes event, boolean keepsContentType) {
        StencilCutter cutter = new StencilCutter(event, keepsContentType);
        cutter.members(false);
        cutter.hole(Hole.NONE, event.end(), event.end());
        return new Stencil(cutter.stretches, cutter.holes, cutter.copies);
    }

    private void members(boolean ofData) {
        for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
            json.peek();
            Place from = here();
            json.key();
            if (ofData ? dataMember() : attribute(Attribute.of(json.text))) {
                copies.add(new Stencil.Copy(from, here(), ofData));
            }
        }
    }

    /** Returns whether the member is copied. */
    private boolean attribute(@Nullable Attribute attribute) {
        if (skipNull()) {
            return false;
        }
        if (attribute == Attribute.DATA && DataParser.startsNumber(json.peek())) {
            holes.put(attribute, scalar());
            return true;
        }
        if (attribute == null || (attribute == Attribute.DATA && json.peek() != '{')) {
            value();
            return true;
        }
        switch (attribute) {
            case ID, SOURCE, SUBJECT, TYPE, TIME -> holes.put(attribute, scalar());
            case DATA -> members(true);
            case SPECVERSION, DATACONTENTTYPE, DATA_BASE64 -> json.string();
        }
        return attribute == Attribute.DATACONTENTTYPE && keepsContentType;
    }

    private boolean dataMember() {
        if (!DataParser.isValue(json.text)) {
            value();
            return true;
        }
        boolean kept = DataParser.isKept(json.text);
        if (!skipNull()) {
            holes.put(Attribute.DATA, scalar());
        }
        return kept;
    }

    private void value() {
        int first = json.peek();
        if (first != '{' && first != '[') {
            if (!skipNull()) {
                scalar();
            }
            return;
        }
        char close = first == '{' ? '}' : ']';
        for (boolean more = json.enter(close); more; more = json.hasNext(close)) {
            if (first == '{') {
                json.key();
            }
            value();
        }
    }

    private boolean skipNull() {
        boolean isNull = json.peek() == 'n';
        if (isNull) {
            json.literal();
        }
        return isNull;
    }

    private Stencil.Stretch scalar() {
        int first = json.peek();
        int from = json.position();
        json.skip(0);
        return first == '"'
                ? hole(Hole.STRING, from + 1, json.position() - 1)
                : hole(first == 't' || first == 'f' ? Hole.BOOLEAN : Hole.NUMBER, from, json.position());
    }

    /** Returns the stretch just before the hole. */
    private Stencil.Stretch hole(Hole hole, int from, int to) {
        for (; from - stretchStart > Stencil.Stretch.MAX_BYTES; stretchStart += Stencil.Stretch.MAX_BYTES) {
            stretches.add(new Stencil.Stretch(array, stretchStart, Stencil.Stretch.MAX_BYTES, Hole.NONE));
        }
        Stencil.Stretch last = new Stencil.Stretch(array, stretchStart, from - stretchStart, hole);
        stretches.add(last);
        stretchStart = to;
        return last;
    }

    private Place here() {
        return new Place(stretches.size(), json.position() - stretchStart);
    }
}
