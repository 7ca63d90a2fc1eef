package dev.switchyard.protocol;

/** What became of one attempt to send an event. */
public enum Verdict {
    UNKNOWN(0),
    ACCEPTED(1),
    DUPLICATE(2),
    TOO_LATE(3),
    TOO_EARLY(4),
    INVALID(5),
    /** Too late for its window, and backfilled: it counts exactly once, in adjustments. */
    ADJUSTED(6),
    /** On disk, and not judged yet. Its identity counts exactly once, by a copy that is logged no later than its {@code logged_by}. */
    STORED(7);

    /** The code of a {@code TOO_LATE} event that may have counted: identities with such a time are forgotten. */
    public static final byte MAY_HAVE_COUNTED = 0x40 | 3;

    private static final int WITHOUT_FLAG = 0x3F;
    private static final Verdict[] BY_CODE = values();
    private final byte code;

    Verdict(int code) {
        this.code = (byte) code;
    }

    public byte code() {
        return code;
    }

    /** Whether an event with this identity is on disk and will count exactly once. */
    public boolean isCounted() {
        return this == ACCEPTED || this == DUPLICATE || this == ADJUSTED || this == STORED;
    }

    public static boolean isCode(byte code) {
        return code == MAY_HAVE_COUNTED || (code >= 0 && code < BY_CODE.length);
    }

    public static Verdict of(byte code) {
        return BY_CODE[code & WITHOUT_FLAG];
    }
}
