package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one event's attributes. What Switchyard does not interpret is copied as it was spelled. */
final class EventParser {
    private static final List<Attribute> REQUIRED =
            List.of(Attribute.ID, Attribute.SOURCE, Attribute.SUBJECT, Attribute.TYPE, Attribute.TIME);
    private static final int REQUIRED_BITS =
            REQUIRED.stream().mapToInt(Attribute::bit).sum();
    /** From CloudEvents 0.3, where it says that a string in {@code data} is Base64. */
    private static final Text CODING = Text.of("datacontentencoding");

    private static final Text SPEC_VERSION = Text.of("1.0");
    private static final int DEPTH = 2;

    private final EventDraft draft = new EventDraft();

    private final DataParser data = new DataParser(draft);
    /** A {@code data} that is a string, or {@code data_base64}. It is read last, when its content type is known. */
    private final Text wrapped = new Text();
    /** A sender uses one content type for all its events, so the pattern seldom runs. */
    private final Text lastType = Text.of("application/json");

    private Declared lastDeclared = Declared.JSON;
    private Declared declared = Declared.NOTHING;
    private boolean namesCoding;
    private boolean hasWrapped;
    private int present;
    /** Whether a {@code time} is only the text of one that was clamped. */
    private boolean keptTime;

    /** Reads the next value, and appends it to the run or returns why it is not a valid event. */
    @Nullable
    String read(JsonScanner json, Encoder run) {
        if (json.peek() != '{') {
            json.skip(1);
            json.takeFlaw();
            return "an event must be a JSON object";
        }
        readMembers(json);
        if ((present & REQUIRED_BITS) != REQUIRED_BITS) {
            REQUIRED.stream()
                    .filter(attribute -> !has(attribute))
                    .forEach(attribute -> json.flag(attribute + " is missing"));
        }
        finishData(json, false);
        String flaw = json.takeFlaw();
        return flaw != null ? flaw : draft.finish(run);
    }

    /** Returns why this parser would not have made the event's {@code rest}, which must not be empty; or null. */
    @Nullable
    String checkRest(JsonScanner json, EventReader event) {
        if (json.peek() != '{') {
            return "data and extensions must be a JSON object";
        }
        keptTime = EventFormat.isClamped(event.timeNanos());
        readMembers(json);
        if ((present & REQUIRED_BITS) != 0) {
            json.flag("an extension has the name of a required attribute");
        }
        Amount value = event.value();
        finishData(json, !value.isAbsent());
        if (!draft.value.isAbsent()
                && (value.isAbsent() || value.toBigDecimal().compareTo(draft.value.toBigDecimal()) != 0)) {
            json.flag("data has an amount, such as a member named Value, that is not the event's value;"
                    + " give it as the event's value instead");
        }
        return json.peek() >= 0 ? "more follows the data's JSON" : json.takeFlaw();
    }

    private void finishData(JsonScanner json, boolean hasAmount) {
        if (hasWrapped) {
            json.flag(readWrapped());
        }
        if (data.holdsEvent() && !hasAmount && draft.value.isAbsent()) {
            json.flag("'data' holds another CloudEvent, whose amount would not be billed; send that event by itself");
        }
    }

    private void readMembers(JsonScanner json) {
        draft.clear();
        data.clear();
        declared = Declared.NOTHING;
        namesCoding = false;
        hasWrapped = false;
        present = 0;
        int outer = json.keys().open();
        int seen = 0;
        for (boolean more = json.enter('}'); more; more = json.hasNext('}')) {
            json.peek();
            int from = json.position();
            json.key();
            Attribute attribute = Attribute.of(json.text);
            if (attribute == null ? !json.keys().add(json.text) : (seen & attribute.bit()) != 0) {
                json.flagRepeatedKey();
            }
            namesCoding |= attribute == null && json.text.sameAs(CODING) && json.peek() != 'n';
            seen |= attribute == null ? 0 : attribute.bit();
            if (readMember(json, attribute)) {
                json.copyFrom(from, draft.attributes);
                draft.attributes.putByte(',');
            }
        }
        json.keys().close(outer);
    }

    /** Returns whether the member belongs in {@code rest}. A null is the same as no attribute. */
    private boolean readMember(JsonScanner json, @Nullable Attribute attribute) {
        int first = json.peek();
        if (first == 'n' || attribute == null || (keptTime && attribute == Attribute.TIME)) {
            json.skip(DEPTH);
            return first != 'n';
        }
        present |= attribute.bit();
        if (first == '"') {
            json.string();
            return readString(json, attribute);
        }
        if (attribute == Attribute.DATA && first == '{') {
            data.readObject(json);
            return false;
        }
        if (attribute == Attribute.DATA) {
            data.readOther(json);
            return true;
        }
        json.skip(DEPTH);
        json.flag(
                attribute == Attribute.TIME && Text.isDigit((byte) first)
                        ? "'time' is a bare number; send an RFC 3339 string such as 2027-01-04T10:05:59Z"
                        : attribute + " must be a string");
        return true;
    }

    private boolean readString(JsonScanner json, Attribute attribute) {
        switch (attribute) {
            case ID -> readName(json, attribute, draft.id);
            case SOURCE -> readName(json, attribute, draft.source);
            case SUBJECT -> readName(json, attribute, draft.tenant);
            case TYPE -> readName(json, attribute, draft.meter);
            case TIME -> json.flag(draft.readTime(json.text));
            case SPECVERSION -> {
                if (!json.text.sameAs(SPEC_VERSION)) {
                    json.flag("'specversion' is " + json.text.quoted() + "; only 1.0 is understood");
                }
            }
            case DATACONTENTTYPE -> {
                if (!json.text.sameAs(lastType)) {
                    lastType.set(json.text);
                    lastDeclared = Declared.of(json.text.toString());
                }
                declared = lastDeclared;
                return declared.isKept();
            }
            case DATA, DATA_BASE64 -> {
                wrapped.set(json.text);
                hasWrapped = true;
            }
        }
        return false;
    }

    private static void readName(JsonScanner json, Attribute attribute, Text name) {
        name.set(json.text);
        if (!EventDraft.isName(name.length)) {
            json.flag(attribute
                    + (name.length == 0 ? " is empty" : " is longer than " + EventFormat.MAX_NAME_BYTES + " bytes"));
        }
    }

    private @Nullable String readWrapped() {
        if (wrapped.length > EventDraft.MAX_WRAPPED_BYTES) {
            return EventDraft.TOO_LARGE;
        }
        if (!has(Attribute.DATA_BASE64)) {
            return namesCoding
                    ? "'datacontentencoding' is not part of CloudEvents 1.0; send Base64 as 'data_base64'"
                    : data.readString(wrapped, declared);
        }
        return has(Attribute.DATA)
                ? "an event has either 'data' or 'data_base64', not both"
                : data.readBase64(wrapped.toString(), declared);
    }

    private boolean has(Attribute attribute) {
        return (present & attribute.bit()) != 0;
    }
}
