package dev.switchyard.protocol.cloudevents;

/** Confirms quickly that a {@code rest} from a client is plainly valid. */
final class RestScanner extends ValueScanner {
    private final Text key = new Text();
    private boolean hasInterpretedKey;

    RestScanner() {
        super(EventScanner.MAX_KEYS);
    }

    /** Whether it is a JSON object on which no other rules than those of JSON bear. False may also mean that it is unusual. */
    boolean isPlain(byte[] rest, int offset, int length) {
        int from = beginWithSlack(rest, offset, length);
        hasInterpretedKey = false;
        return json[from] == '{' && value(from, 1) == limit && !hasInterpretedKey && !hasEscapedKey;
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
