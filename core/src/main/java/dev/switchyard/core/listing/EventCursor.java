package dev.switchyard.core.listing;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a listing has come. It names no index or file, so it holds on every replica, and in the archive.
 *
 * @param accepted how many of the query's ordinary events of that log time have been listed
 * @param adjusted likewise of its backfilled ones
 */
public record EventCursor(int log, long loggedS, long accepted, long adjusted) {
    private static final Pattern TEXT = Pattern.compile("(\\d{1,4})-(\\d{1,12})-(\\d{1,12})-(\\d{1,12})");

    public static EventCursor at(int log, long loggedS) {
        return new EventCursor(log, loggedS, 0, 0);
    }

    /** Null if no cursor gives that text. */
    public static @Nullable EventCursor parse(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches()
                ? new EventCursor(
                        Integer.parseInt(parts.group(1)),
                        Long.parseLong(parts.group(2)),
                        Long.parseLong(parts.group(3)),
                        Long.parseLong(parts.group(4)))
                : null;
    }

    @Override
    public String toString() {
        return log + "-" + loggedS + "-" + accepted + "-" + adjusted;
    }
}
