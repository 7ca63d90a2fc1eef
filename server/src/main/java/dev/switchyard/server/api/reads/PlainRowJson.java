package dev.switchyard.server.api.reads;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Spells the usual row as {@link RowsJson} would, many times faster than a generator: a reply may have millions. It
 * writes whole words, and may scribble past what it has written.
 */
final class PlainRowJson {
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private static final long EIGHT_DIGITS = 100_000_000;
    private static final long[] POWERS_OF_TEN = LongStream.iterate(
                    1, power -> power <= EIGHT_DIGITS, power -> 10 * power)
            .toArray();

    /** Of all but the names, with room to scribble. */
    private static final int MOST_FIXED_BYTES = 192;

    private static final Bytes TENANT = padded("{\"tenant\":\"");
    private static final Bytes METER = padded("\",\"meter\":\"");
    private static final Bytes BUCKET = padded("\",\"bucket\":");
    private static final Bytes SUM = padded(",\"sum\":\"");
    private static final Bytes WITHOUT_VALUE = padded("\",\"without_value\":");
    private static final Bytes ALL_WITH_VALUE = padded("\",\"without_value\":0");

    private final Encoder out;
    private final IntFunction<String> ownerOfBucket;

    private final Map<String, Bytes> owners = new HashMap<>();

    /** By bucket, once a reply has had two tenants. */
    private @Nullable Bytes[] knownOwners = {};

    // Of the last row.
    private Bytes tenant = Bytes.EMPTY;
    private boolean tenantIsPlain;
    private int bucket = -1;
    private Bytes ownerAndCount = Bytes.EMPTY;

    /** @param ownerOfBucket gives versions' names, which need no escapes */
    PlainRowJson(Encoder out, IntFunction<String> ownerOfBucket) {
        this.out = out;
        this.ownerOfBucket = ownerOfBucket;
    }

    private static Bytes padded(String text) {
        Encoder padded = new Encoder(text.length() + 3 * Long.BYTES);
        return padded.putUtf8(text).bytes();
    }

    /** Call it before {@link #write}. */
    boolean spells(RowReader row) {
        if (bucket < 0 || !row.isOf(tenant)) {
            beginTenant(row);
        }
        return tenantIsPlain && row.isPlain() && row.sum().isNarrow() && needsNoEscape(row.keyBytes());
    }

    private static boolean needsNoEscape(Bytes name) {
        byte[] bytes = name.array();
        if (name.end() > bytes.length - Long.BYTES) {
            return needsNoEscape(
                    new Encoder(name.length() + Long.BYTES).putRaw(name).bytes());
        }
        long found = 0;
        for (int at = name.offset(); at < name.end(); at += Long.BYTES) {
            long word = Decoder.fixedAt(bytes, at);
            long escaped = below(word, ' ') | below(word ^ (ONES * '"'), 1) | below(word ^ (ONES * '\\'), 1);
            int left = name.end() - at;
            found |= left >= Long.BYTES ? escaped : escaped & ((1L << (left * Byte.SIZE)) - 1);
        }
        return found == 0;
    }

    /** Marks the first byte under that limit, and perhaps later ones. */
    private static long below(long word, int limit) {
        return (word - ONES * limit) & ~word & HIGH_BITS;
    }

    void write(RowReader row) {
        Bytes meter = row.keyBytes();
        Amount sum = row.sum();
        int at = out.size();
        byte[] to = out.extend(MOST_FIXED_BYTES + tenant.length() + meter.length() + ownerAndCount.length());
        at = put(tenant, to, put(TENANT, to, at));
        at = put(meter, to, put(METER, to, at));
        at = putWhole(bucket, to, put(BUCKET, to, at));
        at = putWhole(row.count(), to, put(ownerAndCount, to, at));
        at = putDecimal(sum.unscaled(), sum.scale(), to, put(SUM, to, at));
        at = row.withoutValue() == 0
                ? put(ALL_WITH_VALUE, to, at)
                : putWhole(row.withoutValue(), to, put(WITHOUT_VALUE, to, at));
        to[at] = '}';
        out.truncate(at + 1);
    }

    private void beginTenant(RowReader row) {
        if (bucket >= 0 && knownOwners.length == 0) {
            knownOwners = new Bytes[Partitioner.BUCKETS];
        }
        tenant = row.tenantBytes();
        tenantIsPlain = needsNoEscape(tenant);
        bucket = row.bucket();
        Bytes known = knownOwners.length == 0 ? null : knownOwners[bucket];
        ownerAndCount = known != null
                ? known
                : owners.computeIfAbsent(
                        ownerOfBucket.apply(bucket), name -> padded(",\"owner\":\"" + name + "\",\"count\":"));
        if (knownOwners.length > 0) {
            knownOwners[bucket] = ownerAndCount;
        }
    }

    private static int put(Bytes text, byte[] to, int at) {
        byte[] from = text.array();
        int length = text.length();
        if (length <= 3 * Long.BYTES && text.offset() <= from.length - 3 * Long.BYTES) {
            Encoder.putFixedAt(to, at, Decoder.fixedAt(from, text.offset()));
            Encoder.putFixedAt(to, at + Long.BYTES, Decoder.fixedAt(from, text.offset() + Long.BYTES));
            Encoder.putFixedAt(to, at + 2 * Long.BYTES, Decoder.fixedAt(from, text.offset() + 2 * Long.BYTES));
        } else {
            System.arraycopy(from, text.offset(), to, at, length);
        }
        return at + length;
    }

    private static int putWhole(long number, byte[] to, int at) {
        if (number < 0) {
            return put(Bytes.utf8(Long.toString(number)), to, at);
        }
        if (number >= EIGHT_DIGITS) {
            int last = putWhole(number / EIGHT_DIGITS, to, at);
            Encoder.putFixedAt(to, last, digitsOf(number % EIGHT_DIGITS) | ONES * '0');
            return last + Long.BYTES;
        }
        long digits = digitsOf(number);
        int zeros = Long.numberOfTrailingZeros(digits | 1L << (Long.SIZE - Byte.SIZE)) / Byte.SIZE;
        Encoder.putFixedAt(to, at, (digits | ONES * '0') >>> (zeros * Byte.SIZE));
        return at + Long.BYTES - zeros;
    }

    /** Eight of them, the first in the lowest byte. It halves all lanes of a word at once, three times. */
    private static long digitsOf(long number) {
        long fours = number / 10_000 | (number % 10_000) << 32;
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL;
        long twos = hundreds | (fours - 100 * hundreds) << 16;
        long tens = ((twos * 103) >>> 10) & 0x000F000F000F000FL;
        return tens | (twos - 10 * tens) << Byte.SIZE;
    }

    /** With no zeros at the end of a fraction. */
    private static int putDecimal(long unscaled, int scale, byte[] to, int from) {
        if (scale == 0) {
            return putWhole(unscaled, to, from);
        }
        if (unscaled < 0 || scale > Long.BYTES) {
            return put(
                    Bytes.utf8(BigDecimal.valueOf(unscaled, scale)
                            .stripTrailingZeros()
                            .toPlainString()),
                    to,
                    from);
        }
        long whole = unscaled / POWERS_OF_TEN[scale];
        long fraction = digitsOf((unscaled - whole * POWERS_OF_TEN[scale]) * POWERS_OF_TEN[Long.BYTES - scale]);
        int at = putWhole(whole, to, from);
        to[at] = '.';
        Encoder.putFixedAt(to, at + 1, fraction | ONES * '0');
        return fraction == 0 ? at : at + 1 + Long.BYTES - Long.numberOfLeadingZeros(fraction) / Byte.SIZE;
    }
}
