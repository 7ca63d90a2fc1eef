package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import java.util.HashMap;
import java.util.Map;

/** @param text what was sent, which may be anything */
public record InvalidEvent(String problem, Bytes text) {
    /** Its attributes that are well-formed strings, by name, as far as the text can be read. */
    public Map<String, String> attributes() {
        Map<String, String> found = new HashMap<>();
        JsonScanner json = new JsonScanner(text);
        try {
            for (boolean more = json.peek() == '{' && json.enter('}'); more; more = json.hasNext('}')) {
                json.key();
                String name = json.text.toString();
                boolean isString = json.peek() == '"';
                json.skip(2);
                if (json.takeFlaw() == null && isString) {
                    found.putIfAbsent(name, json.text.toString());
                }
            }
            return found;
        } catch (JsonScanner.Broken e) {
            return found;
        }
    }
}
