package dev.switchyard.load.send;

import dev.switchyard.client.EventBatch;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Details;
import dev.switchyard.load.generate.Population;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;

/** Gives the Java client events with {@code data}, as a user's program would. One thread uses it. */
final class UsageEventWriter {
    private final Population population;
    private final EventBatch events = new EventBatch();
    private final byte[] textId = new byte[Details.TEXT_ID_LENGTH];

    UsageEventWriter(Population population) {
        this.population = population;
    }

    /** The result is valid until the next call. */
    EventBatch write(Batch batch) {
        events.clear();
        for (int event = 0; event < batch.size; event++) {
            int series = batch.series[event];
            int source = population.source(series, batch.idHigh[event]);
            int resource = Details.resource(series, batch.idLow[event]);
            events.add(new UsageEvent(
                    population.tenant(series),
                    population.meter(series),
                    population.sources().get(source),
                    id(source, batch.idHigh[event], batch.idLow[event]),
                    Instant.ofEpochMilli(batch.timeMs[event]),
                    BigDecimal.valueOf(batch.units[event], population.decimals()),
                    Map.of(
                            "region", Details.REGIONS.get(Details.region(source)),
                            "sku", Details.SKUS.get(Details.sku(resource)),
                            "resource", "vm-" + HexFormat.of().toHexDigits(resource),
                            "ms", Details.durationMs(batch.idLow[event]))));
        }
        return events;
    }

    private String id(int source, long high, long low) {
        if (!Details.hasTextId(source)) {
            return new UUID(high, low).toString();
        }
        Details.writeTextId(high, low, textId, 0);
        return new String(textId, StandardCharsets.US_ASCII);
    }
}
