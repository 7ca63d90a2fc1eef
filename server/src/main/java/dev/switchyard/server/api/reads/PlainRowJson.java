package dev.switchyard.server.api.reads;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.function.IntFunction;

/** Spells the usual row as {@link RowsJson} would, several times faster than a generator: a reply may have millions. */
final class PlainRowJson {
    private static final Bytes TENANT = Bytes.utf8("{\"tenant\":\"");
    private static final Bytes METER = Bytes.utf8("\",\"meter\":\"");
    private static final Bytes BUCKET = Bytes.utf8("\",\"bucket\":");
    private static final Bytes OWNER = Bytes.utf8(",\"owner\":\"");
    private static final Bytes COUNT = Bytes.utf8("\",\"count\":");
    private static final Bytes SUM = Bytes.utf8(",\"sum\":\"");
    private static final Bytes WITHOUT_VALUE = Bytes.utf8("\",\"without_value\":");

    private final Encoder out;
    private final IntFunction<String> ownerOfBucket;
    private final byte[] digits = new byte[24];
    private String owner = "";
    private Bytes ownerBytes = Bytes.EMPTY;

    /** @param ownerOfBucket gives versions' names, which need no escapes */
    PlainRowJson(Encoder out, IntFunction<String> ownerOfBucket) {
        this.out = out;
        this.ownerOfBucket = ownerOfBucket;
    }

    static boolean spells(RowReader row) {
        return row.isPlain()
                && row.sum().isNarrow()
                && needsNoEscape(row.tenantBytes())
                && needsNoEscape(row.keyBytes());
    }

    private static boolean needsNoEscape(Bytes name) {
        boolean plain = true;
        for (int i = name.offset(); i < name.end(); i++) {
            int letter = name.array()[i] & 0xFF;
            plain &= letter >= ' ' && letter != '"' && letter != '\\';
        }
        return plain;
    }

    void write(RowReader row) {
        int bucket = row.bucket();
        String name = ownerOfBucket.apply(bucket);
        if (!name.equals(owner)) {
            owner = name;
            ownerBytes = Bytes.utf8(name);
        }
        Amount sum = row.sum();
        out.putRaw(TENANT).putRaw(row.tenantBytes()).putRaw(METER).putRaw(row.keyBytes());
        putDecimal(BUCKET, bucket, 0);
        out.putRaw(OWNER).putRaw(ownerBytes);
        putDecimal(COUNT, row.count(), 0);
        putDecimal(SUM, sum.unscaled(), sum.scale());
        putDecimal(WITHOUT_VALUE, row.withoutValue(), 0);
        out.putByte('}');
    }

    /** With no zeros at the end of a fraction. It counts in negative numbers, of which there is one more. */
    private void putDecimal(Bytes before, long unscaled, int scale) {
        long rest = unscaled < 0 ? unscaled : -unscaled;
        int places = scale;
        for (; places > 0 && rest % 10 == 0; places--) {
            rest /= 10;
        }
        int at = digits.length;
        for (int written = 0; rest != 0 || written <= places; written++, rest /= 10) {
            if (written == places && places > 0) {
                digits[--at] = '.';
            }
            digits[--at] = (byte) ('0' - rest % 10);
        }
        if (unscaled < 0) {
            digits[--at] = '-';
        }
        out.putRaw(before).putRaw(digits, at, digits.length - at);
    }
}
