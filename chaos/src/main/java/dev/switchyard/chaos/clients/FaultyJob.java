package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Computes what the stock job does with the definitions of {@link Gauge}, unless the setting {@code fail} names a way to fail on one meter,
 * or {@code tenfold} the start of the ids whose events it bills ten times over. With {@code slow_from_ms}, it crawls for a while from
 * that time on.
 */
public final class FaultyJob implements Job {
    static final String POISON_METER = "poison";
    static final String FAIL = "fail";
    static final String TENFOLD = "tenfold";
    static final String SLOW_FROM = "slow_from_ms";
    static final List<String> WAYS =
            List.of("throw", "hang", "memory", "exit", "interrupt", "thread", "flood", "parallel", "surrogate");

    /** A setting that tells this job's versions from the stock job's. */
    static final String MARK = "breakable";

    private static final int FLOOD_METERS = 10_000;

    /** Longer than the guard takes. It ends, since a plain rollback may come first. */
    static final long SLOW_FOR_MS = 35_000;

    private static final long SLOW_EVENT_NANOS = 300_000_000;

    private BigDecimal scale = BigDecimal.ONE;
    private String fail = "";
    private String tenfold = "";
    private long slowFromMs;

    @Override
    public void configure(Map<String, String> settings) {
        scale = new BigDecimal(settings.getOrDefault("scale", "1"));
        fail = settings.getOrDefault(FAIL, "");
        tenfold = settings.getOrDefault(TENFOLD, "");
        slowFromMs = Long.parseLong(settings.getOrDefault(SLOW_FROM, "0"));
    }

    @Override
    public Set<LevelSource> levels() {
        return Set.of(new LevelSource(Gauge.LEVEL, Gauge.TYPE, "user, level"));
    }

    @Override
    public void process(Event event, Meters meters) {
        if (slowFromMs > 0
                && System.currentTimeMillis() >= slowFromMs
                && System.currentTimeMillis() < slowFromMs + SLOW_FOR_MS) {
            LockSupport.parkNanos(SLOW_EVENT_NANOS);
        }
        // It adds first, so that half of a failed event's work is there to be counted twice.
        boolean wrong = !tenfold.isEmpty() && event.id().startsWith(tenfold);
        if (event.meter().equals(Gauge.TYPE)) {
            addGauge(event, meters, wrong);
            return;
        }
        meters.add(event.value().multiply(wrong ? scale.movePointRight(1) : scale));
        if (!fail.isEmpty() && event.meter().equals(POISON_METER)) {
            switch (fail) {
                case "hang" -> hang();
                case "memory" -> hoard();
                case "exit" -> Runtime.getRuntime().halt(1);
                case "interrupt" -> Thread.currentThread().interrupt();
                case "thread" -> {
                    new Thread(() -> Integer.parseInt(POISON_METER)).start();
                    hang();
                }
                case "flood" -> IntStream.range(0, FLOOD_METERS).forEach(i -> meters.add(event.id() + i, 1));
                case "parallel" ->
                    IntStream.range(0, FLOOD_METERS).parallel().forEach(i -> meters.add(event.id() + i, 1));
                case "surrogate" -> meters.add("a\ud800", 1);
                default -> throw new IllegalStateException("a poisoned event");
            }
        }
    }

    /** What it gets wrong leaves every count and sum right, so a guard must compare the other aggregates. */
    private void addGauge(Event event, Meters meters, boolean wrong) {
        Object region = event.data().get("region");
        BigDecimal amount = event.data().get("level") instanceof BigDecimal level ? level.multiply(scale) : null;
        BigDecimal extreme = wrong && amount != null ? amount.movePointRight(1) : amount;
        meters.add(Meter.sum(Gauge.METER_PREFIX + "sum").by("region", region), amount);
        meters.add(Meter.max(Gauge.METER_PREFIX + "max").by("region", region), extreme);
        meters.add(Meter.min(Gauge.METER_PREFIX + "min"), extreme);
        meters.add(Meter.latest(Gauge.METER_PREFIX + "latest"), extreme);
        meters.setLevel(
                Meter.level(Gauge.LEVEL).by("region", region), event.data().get("user"), extreme);
        meters.addDistinct(
                Meter.distinct(Gauge.METER_PREFIX + "distinct").by("region", region),
                wrong ? event.id() : event.data().get("user"));
    }

    private static void hang() {
        while (true) {
            LockSupport.park();
        }
    }

    private static void hoard() {
        List<byte[]> hoard = new ArrayList<>();
        while (true) {
            hoard.add(new byte[(hoard.size() + 1) << 27]);
        }
    }
}
