package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * An object's own members, as far as its text is JSON.
 *
 * @param leadingNames those before the end of the first inner object, out of which a stray brace can have let the others
 * @param end the place after the closing brace, or CUT or BROKEN
 */
record Members(Set<String> names, Set<String> leadingNames, int end) {
    static final int CUT = -1;
    static final int BROKEN = -2;

    /** Data may repeat an event's other names, but hardly this one. */
    static boolean areOfTwoEvents(Set<String> some, Set<String> others) {
        return some.contains("specversion") && others.contains("specversion");
    }

    /** @param from the place after the opening brace, which need not be there */
    static Members read(byte[] text, int from, int to) {
        Set<String> names = new LinkedHashSet<>();
        Set<String> leadingNames = new HashSet<>();
        try (JsonParser parser = Json.MAPPER.createNonBlockingByteArrayParser()) {
            ByteArrayFeeder feeder = (ByteArrayFeeder) parser.getNonBlockingInputFeeder();
            feeder.feedInput(new byte[] {'{'}, 0, 1);
            parser.nextToken();
            feeder.feedInput(text, from, to);
            boolean leading = true;
            for (JsonToken token = parser.nextToken(); token != JsonToken.NOT_AVAILABLE; token = parser.nextToken()) {
                int depth = parser.getParsingContext().getNestingDepth();
                if (depth == 0) {
                    int length = (int) parser.currentLocation().getByteOffset() - 1;
                    return new Members(names, leadingNames, from + length);
                }
                leading &= token != JsonToken.END_OBJECT;
                if (token == JsonToken.FIELD_NAME && depth == 1) {
                    names.add(parser.currentName());
                    if (leading) {
                        leadingNames.add(parser.currentName());
                    }
                }
            }
            return new Members(names, leadingNames, CUT);
        } catch (IOException e) {
            return new Members(names, leadingNames, BROKEN);
        }
    }
}
