package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchyard.protocol.Bytes;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An opening brace among the members of a broken object. It begins the next event if that object was cut short, but only the
 * object's second half if the brace is a stray one or is never closed.
 *
 * @param valueOf the member whose value was due there, if any
 */
record DoubtfulStart(
        long line,
        long column,
        Set<String> namesBefore,
        @Nullable String valueOf) {
    /** Null unless the text before the brace is an object's first members. */
    static @Nullable DoubtfulStart after(Bytes head, long line, long column) {
        String text = new String(head.copy(), ISO_8859_1).strip();
        boolean valueDue = text.endsWith(":");
        if (!valueDue && !text.endsWith(",")) {
            return null;
        }
        byte[] closed = (text.substring(0, text.length() - 1) + (valueDue ? ":0}" : "}")).getBytes(ISO_8859_1);
        Members first = Members.read(closed, 1, closed.length);
        List<String> names = List.copyOf(first.names());
        return first.end() != closed.length || names.isEmpty()
                ? null
                : new DoubtfulStart(line, column, first.names(), valueDue ? names.get(names.size() - 1) : null);
    }

    /** @param names of the object that begins here. Another event would repeat those before. */
    boolean beginsHalf(Set<String> names) {
        return !Members.areOfTwoEvents(namesBefore, names)
                && (valueOf == null ? Collections.disjoint(namesBefore, names) : !names.contains(valueOf));
    }
}
