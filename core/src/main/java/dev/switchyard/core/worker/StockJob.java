package dev.switchyard.core.worker;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Amount;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts and sums each tenant's meters. The setting {@code meters} defines other meters for some types of event, and
 * {@code scale} multiplies each amount, as a change of unit would.
 */
public final class StockJob implements Job {
    /** Hears of each event that no definition of its type takes. It has no part in any total. */
    @FunctionalInterface
    public interface Unmatched {
        /** @param example names the event and what {@code where} found in it. It may be asked only during the call. */
        void saw(String type, Supplier<String> example);
    }

    private static final int MOST_FIELDS_NAMED = 4;

    private final Unmatched unmatched;
    private @Nullable BigDecimal scale;
    private Map<String, List<MeterDefinition>> definitions = Map.of();

    public StockJob() {
        this((type, example) -> {});
    }

    public StockJob(Unmatched unmatched) {
        this.unmatched = unmatched;
    }

    @Override
    public void configure(Map<String, String> settings) {
        settings.forEach((name, value) -> {
            switch (name) {
                case "scale" -> scale = parseScale(value);
                case MeterDefinitions.SETTING -> definitions = MeterDefinitions.byType(value);
                default ->
                    throw new IllegalArgumentException(
                            "the stock job has no setting '" + name + "', only 'scale' and 'meters'");
            }
        });
    }

    private static BigDecimal parseScale(String text) {
        try {
            BigDecimal parsed = new BigDecimal(text.strip());
            if (new Amount().set(parsed).fits(Amount.MAX_DIGITS)) {
                return parsed;
            }
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("scale must be a decimal number, not '" + text + "'", e);
        }
        throw new IllegalArgumentException("scale may have " + Amount.MAX_DIGITS + " digits on each side of the point");
    }

    @Override
    public Set<LevelSource> levels() {
        return definitions.values().stream()
                .flatMap(List::stream)
                .filter(definition -> definition.key() != null)
                .map(MeterDefinition::source)
                .collect(Collectors.toSet());
    }

    /** Then a computation needs neither {@link #process} nor any column but series, times and amounts. */
    boolean addsAsSent() {
        return scale == null && definitions.isEmpty();
    }

    @Override
    public void process(Event event, Meters meters) {
        List<MeterDefinition> defined = definitions.isEmpty() ? null : definitions.get(event.meter());
        if (defined != null) {
            addByDefinitions(defined, event, meters);
        } else if (scale == null || !event.hasValue()) {
            meters.addAsSent();
        } else {
            meters.add(event.value().multiply(scale));
        }
    }

    private void addByDefinitions(List<MeterDefinition> defined, Event event, Meters meters) {
        Map<String, @Nullable Object> data = event.data();
        boolean added = false;
        boolean expected = true;
        for (MeterDefinition definition : defined) {
            added |= definition.addTo(meters, event, data, scale);
            expected &= definition.otherwise() != MeterDefinition.Otherwise.UNSAID;
        }
        if (!added && !expected) {
            unmatched.saw(event.meter(), () -> describe(event, data, defined));
        }
    }

    private static String describe(Event event, Map<String, ?> data, List<MeterDefinition> defined) {
        String found = defined.stream()
                .flatMap(definition -> definition.describeTested(event, data))
                .distinct()
                .limit(MOST_FIELDS_NAMED)
                .collect(Collectors.joining(" and "));
        return "'%s' of the tenant '%s' at %s, whose %s".formatted(event.id(), event.tenant(), event.time(), found);
    }
}
