package dev.switchyard.core.rows;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.EventFormat;
import java.math.BigInteger;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What names one stored change of a level, beside its tenant and meter. The row's amount is the new level. The member of
 * its {@link RowKey} is {@code "TIME EXPIRY KEY"}, with two decimal numbers.
 *
 * @param dimensions as a {@link RowKey} spells them
 * @param expiresS 0 for never
 */
public record LevelChange(Bytes dimensions, long timeNanos, long expiresS, Bytes key) {
    private static final Pattern MEMBER = Pattern.compile("(0|-?[1-9]\\d{0,18}) (0|[1-9]\\d{0,8}) .*", Pattern.DOTALL);

    public static String member(long timeNanos, long expiresS, String key) {
        return timeNanos + " " + expiresS + " " + key;
    }

    public long timeS() {
        return Math.floorDiv(timeNanos, EventFormat.NANOS_PER_SECOND);
    }

    static boolean isMember(String text) {
        return MEMBER.matcher(text).matches();
    }

    /** A member, for an operator. */
    public static String describe(String member) {
        String[] parts = member.split(" ", 3);
        return parts[2] + " at " + Instant.ofEpochSecond(0, new BigInteger(parts[0]).longValue())
                + (parts[1].equals("0") ? "" : " for " + Durations.format(Long.parseLong(parts[1])));
    }

    /** Null for any other row. */
    public static @Nullable LevelChange of(RowReader row) {
        if (!row.isOfLevel()) {
            return null;
        }
        Bytes key = row.keyBytes();
        byte[] bytes = key.array();
        int timeAt = RowKey.withoutMember(key).end();
        if (timeAt == key.end()) {
            return null;
        }
        int dimensionsAt = row.meterBytes().end() + 2;
        int expiryAt = afterSpace(bytes, timeAt);
        int keyAt = afterSpace(bytes, expiryAt);
        return new LevelChange(
                new Bytes(bytes, dimensionsAt, timeAt - 1 - dimensionsAt),
                number(bytes, timeAt),
                number(bytes, expiryAt),
                new Bytes(bytes, keyAt, key.end() - 1 - keyAt));
    }

    private static int afterSpace(byte[] bytes, int from) {
        int at = from;
        while (bytes[at] != ' ') {
            at++;
        }
        return at + 1;
    }

    private static long number(byte[] bytes, int from) {
        if (bytes[from] == '-') {
            return -number(bytes, from + 1);
        }
        long number = 0;
        for (int at = from; bytes[at] != ' '; at++) {
            number = 10 * number + (bytes[at] - '0');
        }
        return number;
    }
}
