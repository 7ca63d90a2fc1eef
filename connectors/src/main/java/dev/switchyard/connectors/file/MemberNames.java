package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonParser;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The names of an object's own members, as far as its text is JSON. */
final class MemberNames {
    private MemberNames() {}

    /** None if another closing brace follows the object, which then lies inside another. */
    static Set<String> of(Bytes object) {
        Set<String> names = new HashSet<>();
        byte[] text = object.copy();
        try (JsonParser parser = Json.MAPPER.createParser(text)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                names.add(name);
                parser.nextToken();
                parser.skipChildren();
            }
            int end = (int) parser.currentLocation().getByteOffset();
            return new String(text, ISO_8859_1)
                            .substring(Math.max(0, end))
                            .strip()
                            .startsWith("}")
                    ? Set.of()
                    : names;
        } catch (IOException brokenOrCut) {
            return names;
        }
    }

    /** @param members text that lacks the object's opening brace */
    static Set<String> ofRest(Bytes members) {
        // The parser gives no name until its value has begun.
        return of(Bytes.of(("{" + new String(members.copy(), ISO_8859_1) + " 0").getBytes(ISO_8859_1)));
    }
}
