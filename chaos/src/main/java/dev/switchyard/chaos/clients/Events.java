package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Entry.Identity;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Makes up events that lean on every edge: window boundaries, both ends of the accepted span, and awkward numbers. */
final class Events {
    private static final List<String> METERS = List.of("bytes", "calls", FaultyJob.POISON_METER);
    static final String RARE = Identity.MARKED + "rare-";
    static final String LATE = Identity.MARKED + "late-";

    private static final long SECOND_NS = 1_000_000_000;

    private final SplittableRandom random;
    private final Settings settings;
    private final List<String> tenants;
    private final String source;
    private final boolean remembersLong;
    private List<String> meters = METERS;
    private long count;

    /** @param remembersLong whether the cluster is set to know an identity with a new time for far longer than lateness */
    Events(SplittableRandom random, Settings settings, List<String> tenants, String source, boolean remembersLong) {
        this.remembersLong = remembersLong;
        this.random = random;
        this.settings = settings;
        this.tenants = tenants;
        this.source = source;
    }

    Events onlyGauges() {
        meters = Collections.nCopies(METERS.size(), Gauge.TYPE);
        return this;
    }

    Event next(long nowUs) {
        String tenant = tenants.get(random.nextInt(tenants.size()));
        String meter = meters.get(random.nextInt(50) == 0 ? 2 : random.nextInt(2));
        count++;
        String id = count % 2 == 0 ? "e" + count : new UUID(random.nextLong(), count).toString();
        Instant time = Instant.EPOCH.plusNanos(timeNs(nowUs * 1000));
        return new Event(new Identity(tenant, meter, source, mark(time, nowUs) + id), time, value());
    }

    /** A late event comes well after its smallest window has closed, where no shadow sees it. */
    private String mark(Instant time, long nowUs) {
        long closedS = settings.closesAtS(Window.containing(settings.smallestS(), time.getEpochSecond()));
        if (nowUs / 1_000_000 > closedS + 3) {
            return oneIn(20) ? LATE : "";
        }
        return oneIn(10_000) ? RARE : "";
    }

    /** The same identity with another value. Its time is no later, so it is too late once the first is forgotten. */
    Event altered(Event first) {
        return new Event(first.identity(), first.time().minusSeconds(random.nextInt(3)), value());
    }

    /** Whether a resend of it would now be well past lateness. */
    boolean isLongPast(Event event, long nowUs) {
        return nowUs / 1_000_000 > event.time().getEpochSecond() + 2 * settings.latenessS() + settings.maxFutureS();
    }

    /** As a rewound source sends it, or as an SDK does that stamps each attempt. */
    Event resent(Event first, long nowUs) {
        return remembersLong && random.nextBoolean()
                ? new Event(first.identity(), Instant.EPOCH.plusNanos(nowUs * 1000), first.value())
                : first;
    }

    boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    private long timeNs(long nowNs) {
        long latenessNs = settings.latenessS() * SECOND_NS;
        long futureNs = settings.maxFutureS() * SECOND_NS;
        long aroundNs = random.nextLong(-2 * SECOND_NS, 2 * SECOND_NS);
        return switch (random.nextInt(20)) {
            case 0, 1 -> nowNs - random.nextLong(latenessNs);
            case 2 -> nowNs + random.nextLong(futureNs + 1);
            case 3 -> nowNs - latenessNs + aroundNs;
            case 4 -> nowNs + futureNs + aroundNs;
            case 5, 6, 7 -> boundaryNs(nowNs + aroundNs) + random.nextInt(-1, 2);
            default -> nowNs;
        };
    }

    private long boundaryNs(long timeNs) {
        return timeNs - timeNs % (settings.smallestS() * SECOND_NS);
    }

    private BigDecimal value() {
        return switch (random.nextInt(10)) {
            case 0 -> BigDecimal.valueOf(random.nextLong());
            case 1 -> BigDecimal.valueOf(random.nextLong(), random.nextInt(30));
            case 2, 3 -> BigDecimal.valueOf(random.nextInt(-1_000_000, 1_000_000), 3);
            default -> BigDecimal.valueOf(random.nextInt(1_000_000));
        };
    }
}
