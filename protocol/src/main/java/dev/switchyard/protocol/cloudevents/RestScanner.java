package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;

/** Finds the cuts of a {@code rest} that did not come from {@link EventScanner}. */
public final class RestScanner extends ValueScanner {
    private final Cuts cuts = new Cuts();
    private final byte[] written = new byte[EventFormat.MAX_CUTS * EventFormat.CUT_BYTES + Long.BYTES];
    private final Text key = new Text();
    private boolean hasInterpretedKey;

    public RestScanner() {
        // It must confirm all of that scanner's cuts, though in a rest every attribute comes before the data.
        super(EventScanner.MAX_KEYS + EventFormat.MAX_CUTS + 1);
    }

    /** As {@link EventFormat} spells them, and valid until the next call. Empty unless it is plainly a JSON object. */
    public Bytes cut(byte[] rest, int offset, int length) {
        boolean hasSlack = rest.length - offset - length >= SLACK;
        int from = hasSlack ? offset : 0;
        begin(hasSlack ? rest : Arrays.copyOfRange(rest, offset, offset + length + SLACK), from + length);
        cuts.count = 0;
        cuts.mark = from;
        hasInterpretedKey = false;
        boolean plain = json[from] == '{'
                && value(from, 1, cuts) == limit
                && cuts.mark < limit
                && cuts.count <= EventFormat.MAX_CUTS
                && cuts.writeTo(written, 0);
        return new Bytes(written, 0, plain ? cuts.count * EventFormat.CUT_BYTES : 0);
    }

    /** Whether more rules than those of JSON may bear on the last rest. */
    boolean hasInterpretedKey() {
        return hasInterpretedKey || hasEscapedKey;
    }

    @Override
    void noteKey(int keyFrom, int valueFrom, int depth) {
        if (depth > 1) {
            hasInterpretedKey |= depth == 2 && (keyIsValue() || keySuggestsEvent());
        } else if (keyHead != DATA || json[valueFrom] != '{') {
            key.set(json, keyFrom + 1, keyLength);
            hasInterpretedKey |= Attribute.of(key) != null;
        }
    }
}
