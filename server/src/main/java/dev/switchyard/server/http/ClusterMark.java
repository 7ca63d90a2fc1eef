package dev.switchyard.server.http;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import org.jspecify.annotations.Nullable;

/** The end of a cursor, which says what cluster gave it out. In another cluster the same place would pass over entries. */
public record ClusterMark(String text) {
    private static final char SEPARATOR = '_';
    private static final int DIGITS = 16;

    /** Readers store cursors for years, so this never changes. */
    public static ClusterMark of(String cluster) {
        return new ClusterMark(Tokens.sha256(Bytes.utf8(cluster)).substring(0, DIGITS));
    }

    /** Null if it has none, as those of release 0.6. */
    public static @Nullable ClusterMark in(String cursor) {
        int at = cursor.lastIndexOf(SEPARATOR);
        return at < 0 ? null : new ClusterMark(cursor.substring(at + 1));
    }

    public static String placeIn(String cursor) {
        int at = cursor.lastIndexOf(SEPARATOR);
        return at < 0 ? cursor : cursor.substring(0, at);
    }

    /** The bare place while a node of release 0.6, which would refuse a mark, may get the next call. */
    public String after(Object place, int clusterVersion) {
        return clusterVersion < ClusterVersion.THIRD ? place.toString() : place.toString() + SEPARATOR + text;
    }

    /** For a list, whose cursors hold in no other cluster. */
    public String requireOwn(String cursor) {
        ClusterMark mark = in(cursor);
        if (mark != null && !mark.equals(this)) {
            throw new Problem(409, "'after' is from another cluster's list; begin again without it");
        }
        return placeIn(cursor);
    }
}
