package dev.switchyard.simulator.check;

import dev.switchyard.core.block.RunPacker;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event as a client knows it. A null value is an absent one. */
public record Usage(
        Identity identity, long timeNanos, @Nullable BigDecimal value) {
    public record Identity(String tenant, String meter, String source, String id) {}

    public long timeS() {
        return Math.floorDiv(timeNanos, EventFormat.NANOS_PER_SECOND);
    }

    public static Bytes encode(List<Usage> events) {
        Encoder out = new Encoder();
        for (Usage event : events) {
            Identity name = event.identity;
            Amount amount = event.value == null ? new Amount() : new Amount().set(event.value);
            EventFormat.write(
                    out,
                    event.timeNanos,
                    Bytes.utf8(name.tenant),
                    Bytes.utf8(name.meter),
                    Bytes.utf8(name.source),
                    Bytes.utf8(name.id),
                    amount,
                    Bytes.EMPTY);
        }
        return out.bytes();
    }

    /** As a leader gets them: mostly packed by another node's gateway. Backfills are always rows. */
    public static Bytes asSent(List<Usage> events, boolean backfill) {
        Bytes rows = encode(events);
        return backfill || rows.length() % 3 == 0 ? rows : new RunPacker().pack(rows);
    }

    /** Whether it is the same event, however its value is spelled. */
    boolean matches(long otherTimeNanos, BigDecimal otherValue) {
        return timeNanos == otherTimeNanos && valueOrZero().compareTo(otherValue) == 0;
    }

    BigDecimal valueOrZero() {
        return value == null ? BigDecimal.ZERO : value;
    }

    @Override
    public String toString() {
        return "%s %s %s/%s at %s: %s"
                .formatted(
                        identity.tenant,
                        identity.meter,
                        identity.source,
                        identity.id,
                        Instant.ofEpochSecond(0, timeNanos),
                        value);
    }
}
