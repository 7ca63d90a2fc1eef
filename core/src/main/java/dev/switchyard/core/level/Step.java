package dev.switchyard.core.level;

import dev.switchyard.core.rows.LevelChange;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A change of a level as it is folded, and as a checkpoint holds it. It is spelled as a row whose name holds all of it,
 * so that a {@link dev.switchyard.core.spill.RowSorter} puts each key's steps together, in order of time and then of their adjustments.
 *
 * @param size its window's place among the cluster's sizes
 * @param replaces whether it is a restatement's, which takes the place of the same row's earlier amounts
 * @param events how many its row has merged, of which it keeps only the smallest amount. A restatement's is a difference.
 * @param amount null where a restatement has removed the row
 * @param patchNanos when the patch came that its level waits for, if a late event has set it before that; otherwise {@link #NO_PATCH}
 */
record Step(
        Bytes meter,
        Bytes key,
        long timeNanos,
        int size,
        Totals totals,
        boolean replaces,
        long events,
        long expiresAtNanos,
        Bytes dimensions,
        @Nullable BigDecimal amount,
        long patchNanos) {
    /** Which totals it counts in. */
    enum Totals {
        BOTH,
        PLAIN,
        ADJUSTED
    }

    static final long NO_PATCH = Long.MIN_VALUE;

    private static final Comparator<Step> AMOUNTS = Comparator.comparing(step -> Objects.requireNonNull(step.amount));

    /** Of one key's steps at one time, the first in this order holds. */
    static final Comparator<Step> TIES =
            AMOUNTS.thenComparingLong(Step::expiresAtNanos).thenComparing(step -> view(step.dimensions));

    private static final List<Totals> TOTALS = List.of(Totals.values());
    private static final int REPLACES = 1;
    private static final int HAS_COUNT = 2;

    static Step of(RowReader row, LevelChange change, int size, Totals totals) {
        long lastingNanos = change.expiresS() * EventFormat.NANOS_PER_SECOND;
        boolean expires = lastingNanos > 0 && change.timeNanos() < Long.MAX_VALUE - lastingNanos;
        return new Step(
                row.meterBytes(),
                change.key(),
                change.timeNanos(),
                size,
                totals,
                row.state().replaces(),
                row.count(),
                expires ? change.timeNanos() + lastingNanos : Long.MAX_VALUE,
                change.dimensions(),
                row.sum().isAbsent() ? null : row.sum().toBigDecimal(),
                NO_PATCH);
    }

    Step awaiting(long atNanos) {
        return atNanos == patchNanos
                ? this
                : new Step(
                        meter,
                        key,
                        timeNanos,
                        size,
                        totals,
                        replaces,
                        events,
                        expiresAtNanos,
                        dimensions,
                        amount,
                        atNanos);
    }

    /** For a checkpoint, just before which it is made again. */
    Step carriedTo(long checkpointNanos, Totals in) {
        return new Step(
                meter,
                key,
                checkpointNanos - 1,
                size,
                in,
                false,
                1,
                expiresAtNanos,
                dimensions,
                amount,
                patchNanos > checkpointNanos ? patchNanos : NO_PATCH);
    }

    /** Two with the same one, and the same key, time and size, are of one stored row. */
    Object rowName() {
        return List.of(expiresAtNanos, view(dimensions));
    }

    /** It compares by content. */
    static ByteBuffer view(Bytes bytes) {
        return ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
    }

    /**
     * @param position of its adjustment; 0 if it is from none
     * @param name is overwritten
     */
    void write(Bytes tenant, long position, Encoder name, Encoder out) {
        name.truncate(0);
        putSorting(timeNanos, name.putBytes(meter).putBytes(key));
        name.putBoolean(position > 0);
        if (position > 0) {
            putSorting(position, name);
        }
        name.putVarint(expiresAtNanos == Long.MAX_VALUE ? 0 : expiresAtNanos - timeNanos)
                .putBytes(dimensions);
        (amount == null ? new Amount().setAbsent() : new Amount().set(amount)).write(name);
        // The last byte is small, so that it passes for a plain sum's name.
        name.putByte(size)
                .putByte(TOTALS.indexOf(totals))
                .putByte((replaces ? REPLACES : 0) | (events != 1 ? HAS_COUNT : 0));
        if (events != 1) {
            name.putSigned(events);
        }
        if (patchNanos != NO_PATCH) {
            name.putVarint(patchNanos).putByte(0);
        }
        new Amount()
                .setAbsent()
                .write(out.putBytes(tenant).putBytes(name.bytes()).putVarint(1));
    }

    static Step read(RowReader row) {
        Decoder in = new Decoder(row.keyBytes());
        Bytes meter = in.getBytes();
        Bytes key = in.getBytes();
        long timeNanos = getSorting(in);
        in.skip(in.getBoolean() ? Long.BYTES : 0);
        long lastingNanos = in.getVarint();
        Bytes dimensions = in.getBytes();
        Amount amount = new Amount();
        amount.read(in);
        int size = in.getByte();
        Totals totals = TOTALS.get(in.getByte());
        int flags = in.getByte();
        return new Step(
                meter,
                key,
                timeNanos,
                size,
                totals,
                (flags & REPLACES) != 0,
                (flags & HAS_COUNT) != 0 ? in.getSigned() : 1,
                lastingNanos == 0 ? Long.MAX_VALUE : timeNanos + lastingNanos,
                dimensions,
                amount.isAbsent() ? null : amount.toBigDecimal(),
                in.hasMore() ? in.getVarint() : NO_PATCH);
    }

    private static void putSorting(long number, Encoder out) {
        for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.putByte((int) ((number ^ Long.MIN_VALUE) >>> shift) - RowKey.rank((byte) 0));
        }
    }

    private static long getSorting(Decoder in) {
        long number = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            number = number << Byte.SIZE | RowKey.rank((byte) in.getByte());
        }
        return number ^ Long.MIN_VALUE;
    }
}
