package dev.switchyard.core.level;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.rows.LevelTotals;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Makes level times seconds of sorted {@link Steps}. It holds one key at a time, so a tenant may have any number. */
public final class LevelFold {
    private static final int BLOCK_BYTES = 32 * 1024;
    private static final int MOST_CELLS = 50_000;

    /** The blocks that it is given are good only during the call. */
    public interface Receiver {
        /** {@link LevelTotals}, of which several may be for one row. */
        void bill(boolean adjusted, int cell, Bytes block);

        /** How many keys a tenant had, at the checkpoint or since. */
        void count(String tenant, long keys);

        /**
         * Hears, in words for an operator, of a key whose events leave its adjusted level open to doubt.
         *
         * @param beforeOpening whether a later checkpoint would have hidden those events
         */
        void ambiguous(Supplier<String> words, boolean beforeOpening);
    }

    /** Takes the levels that hold at the span's {@linkplain LevelSpan#openingS opening} or closing, for a checkpoint. */
    public interface Carrier {
        long atS();

        /** Buckets come in order, and a block is good only during the call. */
        void carry(int bucket, Bytes block);
    }

    private final LevelSpan span;
    private final int cells;
    private final List<Speaker> speakers;
    private final Receiver receiver;
    private final Side plain;
    private final Side adjusted;
    private final List<Step> atOneTime = new ArrayList<>();
    private final Encoder name = new Encoder();
    private final Map<Carrier, Encoder> carried = new LinkedHashMap<>();
    private int bucket;
    private Bytes tenant = Bytes.EMPTY;
    private long keys;

    /** One kind of totals, of the present tenant and meter. */
    private final class Side {
        final KeyWalk walk;
        final boolean isAdjusted;
        List<Undefined> undefined = List.of();
        final Map<ByteBuffer, Integral> byDimensions = new LinkedHashMap<>();

        Side(Step.Totals totals) {
            isAdjusted = totals == Step.Totals.ADJUSTED;
            long fromNanos = LevelSpan.nanos(span.fromS());
            long cellNanos = Math.subtractExact(LevelSpan.nanos(span.toS()), fromNanos) / cells;
            walk = new KeyWalk(
                    span,
                    totals,
                    (level, startNanos, endNanos) -> byDimensions
                            .computeIfAbsent(
                                    Step.view(level.dimensions()), first -> new Integral(fromNanos, cellNanos, cells))
                            .add(Objects.requireNonNull(level.amount()), startNanos, endNanos),
                    winner -> {
                        if (isAdjusted) {
                            receiver.ambiguous(
                                    () -> describeTie(text(tenant), winner),
                                    winner.timeNanos() < LevelSpan.nanos(span.openingS()));
                        }
                    });
        }

        void begin(Bytes meter) {
            undefined = span.sizesS().stream()
                    .map(sizeS -> new Undefined(speakersOf(sizeS, isAdjusted), text(meter)))
                    .toList();
        }

        void flush(Bytes meter) {
            byDimensions.forEach((spelled, integral) -> integral.forEach((value, cell) -> {
                Encoder row = new Encoder();
                LevelTotals.write(
                        tenant,
                        meter,
                        new Bytes(spelled.array(), spelled.arrayOffset() + spelled.position(), spelled.remaining()),
                        value,
                        row);
                receiver.bill(isAdjusted, cell, row.bytes());
            }));
            byDimensions.clear();
        }
    }

    /** @param cells into how many equal parts to divide the span */
    public LevelFold(LevelSpan span, int cells, List<Speaker> speakers, Receiver receiver) {
        this.span = span;
        this.cells = cells;
        this.speakers = speakers;
        this.receiver = receiver;
        plain = new Side(Step.Totals.PLAIN);
        adjusted = new Side(Step.Totals.ADJUSTED);
    }

    /** @param checkpointS by bucket, the time of the checkpoint among the steps */
    public void run(Steps steps, IntToLongFunction checkpointS, List<? extends Carrier> carriers) {
        carriers.forEach(carrier -> carried.put(carrier, new Encoder()));
        steps.sorted().forEach(page -> {
            long checkpointNanos = LevelSpan.nanos(checkpointS.applyAsLong(page.bucket()));
            for (RowReader row = new RowReader(page.rows()); row.next(); ) {
                take(page.bucket(), row.tenantBytes(), Step.read(row), checkpointNanos);
            }
        });
        if (!atOneTime.isEmpty()) {
            end(Extent.BUCKET);
        }
    }

    /** What can end between two steps. Each takes those before it along. */
    private enum Extent {
        NOTHING,
        TIME,
        KEY,
        METER,
        TENANT,
        BUCKET;

        boolean includes(Extent other) {
            return compareTo(other) >= 0;
        }
    }

    private void take(int itsBucket, Bytes itsTenant, Step step, long checkpointNanos) {
        Extent ended = atOneTime.isEmpty() || itsBucket != bucket ? Extent.BUCKET : endedBy(itsTenant, step);
        if (!atOneTime.isEmpty() && ended.includes(Extent.TIME)) {
            end(ended);
        }
        bucket = itsBucket;
        tenant = itsTenant;
        if (ended.includes(Extent.METER)) {
            plain.begin(step.meter());
            adjusted.begin(step.meter());
        }
        if (ended.includes(Extent.KEY)) {
            plain.walk.begin(plain.undefined, checkpointNanos);
            adjusted.walk.begin(adjusted.undefined, checkpointNanos);
        }
        atOneTime.add(step);
    }

    private Extent endedBy(Bytes itsTenant, Step step) {
        Step last = atOneTime.get(0);
        if (differ(itsTenant, tenant)) {
            return Extent.TENANT;
        }
        if (differ(step.meter(), last.meter())) {
            return Extent.METER;
        }
        if (differ(step.key(), last.key())) {
            return Extent.KEY;
        }
        return step.timeNanos() == last.timeNanos() ? Extent.NOTHING : Extent.TIME;
    }

    private void end(Extent ended) {
        Bytes meter = atOneTime.get(0).meter();
        plain.walk.take(atOneTime);
        adjusted.walk.take(atOneTime);
        atOneTime.clear();
        if (ended.includes(Extent.KEY)) {
            keys++;
            plain.walk.end();
            adjusted.walk.end();
            carried.forEach((carrier, block) -> carry(carrier, block, ended.includes(Extent.BUCKET)));
        }
        if (ended.includes(Extent.METER)
                || (plain.byDimensions.size() + adjusted.byDimensions.size()) * cells > MOST_CELLS) {
            plain.flush(meter);
            adjusted.flush(meter);
        }
        if (ended.includes(Extent.TENANT)) {
            receiver.count(text(tenant), keys);
            keys = 0;
        }
    }

    private void carry(Carrier carrier, Encoder block, boolean lastOfBucket) {
        Step inPlain = plain.walk.heldAt(carrier.atS());
        Step inAdjusted = adjusted.walk.heldAt(carrier.atS());
        long atNanos = LevelSpan.nanos(carrier.atS());
        boolean same = Objects.equals(inPlain, inAdjusted);
        if (inPlain != null) {
            inPlain.carriedTo(atNanos, same ? Step.Totals.BOTH : Step.Totals.PLAIN)
                    .write(tenant, 0, name, block);
        }
        if (inAdjusted != null && !same) {
            inAdjusted.carriedTo(atNanos, Step.Totals.ADJUSTED).write(tenant, 0, name, block);
        }
        if (block.size() > (lastOfBucket ? 0 : BLOCK_BYTES)) {
            carrier.carry(bucket, block.bytes());
            block.truncate(0);
        }
    }

    private List<Speaker> speakersOf(long sizeS, boolean restatersToo) {
        String named = text(tenant);
        return speakers.stream()
                .filter(each ->
                        each.sizeS() == sizeS && each.buckets().contains(bucket) && (restatersToo || !each.restates()))
                .filter(each -> each.tenant() == null || named.equals(each.tenant()))
                .toList();
    }

    private static String describeTie(String tenant, Step winner) {
        return ("the key '%s' of the level %s of the tenant '%s' has several events at %s, and the smallest amount holds, which is %s;"
                        + " if another came last, send that again with a time just after")
                .formatted(
                        text(winner.key()),
                        text(winner.meter()),
                        tenant,
                        Instant.ofEpochSecond(0, winner.timeNanos()),
                        Objects.requireNonNull(winner.amount()).toPlainString());
    }

    private static boolean differ(Bytes one, Bytes other) {
        return !Arrays.equals(one.array(), one.offset(), one.end(), other.array(), other.offset(), other.end());
    }

    static String text(Bytes bytes) {
        return new String(bytes.array(), bytes.offset(), bytes.length(), UTF_8);
    }
}
