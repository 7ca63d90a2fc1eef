package dev.switchyard.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Events that take every path of the block format and of the sums. */
public final class RandomEvents {
    public static final long NOW_S = 1_800_000_000;
    public static final IdentityKey KEY = new IdentityKey(1, 2);

    /** A null value is an absent one. */
    public record Sample(
            String tenant,
            String meter,
            String source,
            String id,
            long timeNanos,
            @Nullable BigDecimal value,
            String rest) {
        public BigDecimal valueOrZero() {
            return value == null ? BigDecimal.ZERO : value;
        }
    }

    private final Random random;

    public RandomEvents(long seed) {
        random = new Random(seed);
    }

    /** Events of that many tenants, at times up to that far from {@link #NOW_S}. */
    public List<Sample> next(int count, int tenants, long withinS) {
        return Stream.generate(() -> next(tenants, withinS)).limit(count).toList();
    }

    private Sample next(int tenants, long withinS) {
        long offsetNanos =
                random.nextLong(-withinS * 1000, withinS * 1000) * 1_000_000 + (random.nextInt(4) == 0 ? 1 : 0);
        String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
        return new Sample(
                "té-" + random.nextInt(tenants),
                "m" + random.nextInt(3),
                "//edge/".repeat(random.nextInt(11)) + random.nextInt(50) + "/proxy/a".repeat(random.nextInt(2)),
                random.nextBoolean() ? uuid : uuid.substring(1),
                EventFormat.nanos(NOW_S, 0) + offsetNanos,
                random.nextInt(10) == 0 ? null : decimal(),
                random.nextInt(4) == 0 ? "{\"n\":" + random.nextInt() + "}" : "");
    }

    public BigDecimal decimal() {
        return switch (random.nextInt(6)) {
            case 0 -> BigDecimal.valueOf((1 << 24) + random.nextInt(-1, 2));
            case 1 -> BigDecimal.valueOf(random.nextInt(), random.nextInt(19));
            case 2 -> BigDecimal.valueOf(random.nextLong() / 10);
            case 3 -> new BigDecimal(new BigInteger(100, random), random.nextInt(-7, 39));
            default -> BigDecimal.valueOf(random.nextInt(1000));
        };
    }

    public static Bytes encode(List<Sample> events) {
        Encoder out = new Encoder();
        for (Sample event : events) {
            Amount value = event.value == null ? new Amount() : new Amount().set(event.value);
            EventFormat.write(
                    out,
                    event.timeNanos,
                    utf8(event.tenant),
                    utf8(event.meter),
                    utf8(event.source),
                    utf8(event.id),
                    value,
                    utf8(event.rest));
        }
        return out.bytes();
    }

    /** Returns the block as a log would store it. */
    public static EventBlock block(
            BlockWriter writer, List<Sample> events, boolean renumber, Fingerprints fingerprints) {
        for (EventReader event = new EventReader(encode(events)); event.next(); ) {
            assertThat(writer.add(event, fingerprints)).isEqualTo(event.bucket());
        }
        Encoder stored = new Encoder();
        writer.take(renumber).write(stored);
        return EventBlock.read(new Decoder(stored.bytes()));
    }

    public static List<String> listed(Fingerprints fingerprints) {
        return IntStream.range(0, fingerprints.size())
                .mapToObj(i -> fingerprints.high(i) + "/" + fingerprints.low(i))
                .toList();
    }

    private static Bytes utf8(String text) {
        return Bytes.of(text.getBytes(UTF_8));
    }
}
