package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonParser;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The names of an object's own members, as far as its text is JSON. */
final class MemberNames {
    private MemberNames() {}

    static Set<String> of(Bytes object) {
        Set<String> names = new HashSet<>();
        try (JsonParser parser = Json.MAPPER.createParser(object.array(), object.offset(), object.length())) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                names.add(name);
                parser.nextToken();
                parser.skipChildren();
            }
            return names;
        } catch (IOException brokenOrCut) {
            return names;
        }
    }

    /** @param members text that lacks the object's opening brace */
    static Set<String> ofRest(Bytes members) {
        byte[] object = new byte[1 + members.length()];
        object[0] = '{';
        System.arraycopy(members.array(), members.offset(), object, 1, members.length());
        return of(Bytes.of(object));
    }
}
