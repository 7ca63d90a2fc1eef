package dev.switchyard.simulator.node;

import dev.switchyard.core.worker.StockJob;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The stock job, with more settings: {@code users} counts sources as distinct users under that spelling, {@code surcharge_on} bills 10 more for each event whose id starts so,
 * {@code free} names a meter to filter out, {@code fee} is added to the meter
 * "fees" for each event, {@code gauges} adds a row of every other aggregate, {@code level_fields} is what it says of its level's source, {@code level_by} names that level's dimension, and {@code fails_on}
 * names a meter on which it throws.
 */
public final class BillingJob implements Job {
    /** The job's own bug, as opposed to one in the code under test. */
    static final class Bug extends RuntimeException {
        Bug() {
            super("the job cannot handle this meter", null, false, false);
        }
    }

    private final StockJob stock = new StockJob();
    private final Consumer<Event> watcher;
    private Map<String, String> settings = Map.of();

    public BillingJob() {
        this(event -> {});
    }

    BillingJob(Consumer<Event> watcher) {
        this.watcher = watcher;
    }

    @Override
    public void configure(Map<String, String> given) {
        settings = given;
        String scale = given.get("scale");
        stock.configure(scale == null ? Map.of() : Map.of("scale", scale));
    }

    @Override
    public Set<LevelSource> levels() {
        return levelsOf(settings);
    }

    static Set<LevelSource> levelsOf(Map<String, String> settings) {
        return settings.containsKey("gauges")
                ? Set.of(new LevelSource("running", "any", settings.getOrDefault("level_fields", "type, value")))
                : Set.of();
    }

    @Override
    public void process(Event event, Meters meters) {
        watcher.accept(event);
        String meter = event.meter();
        if (meter.equals(settings.get("fails_on"))) {
            throw new Bug();
        }
        if (!meter.equals(settings.get("free"))) {
            stock.process(event, meters);
            String mark = settings.get("surcharge_on");
            if (mark != null && event.id().startsWith(mark)) {
                meters.add(BigDecimal.TEN);
            }
            String fee = settings.get("fee");
            if (fee != null) {
                meters.add("fees", new BigDecimal(fee));
            }
            String spelling = settings.get("users");
            if (spelling != null) {
                meters.addDistinct(Meter.distinct("users"), spelling + event.source());
            }
            if (settings.containsKey("gauges")) {
                addGauges(event, meters);
            }
        }
    }

    private void addGauges(Event event, Meters meters) {
        BigDecimal value =
                event.hasValue() ? event.value().multiply(new BigDecimal(settings.getOrDefault("scale", "1"))) : null;
        meters.add(Meter.max("gauge").by("source", event.source()), value);
        meters.add(Meter.min("gauge"), value);
        meters.add(Meter.latest("gauge"), value);
        meters.addDistinct(Meter.distinct("gauge").by("source", event.source()), event.meter());
        int hash = event.id().hashCode();
        meters.setLevel(
                Meter.level("running").by(settings.getOrDefault("level_by", "source"), event.source()),
                event.meter(),
                hash % 4 == 0 ? BigDecimal.ZERO : value,
                hash % 3 == 0 ? Duration.ofSeconds(5) : null);
    }
}
