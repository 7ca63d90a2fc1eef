package dev.switchyard.load.send;

import dev.switchyard.client.EventBatch;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventWriter;

/** Writes events in {@link EventFormat} for the Java client, with no object for each. One thread uses it. */
final class BinaryEventWriter {
    private static final int MAX_NAMES_BYTES = 256;

    private final NameTable.OfLoad names;
    private final int decimals;
    private final byte[] series = new byte[MAX_NAMES_BYTES];
    private final Encoder out = new Encoder();
    private final EventWriter head = new EventWriter();
    private final Amount amount = new Amount();
    private final EventBatch events = new EventBatch();

    BinaryEventWriter(NameTable.OfLoad names) {
        this.names = names;
        decimals = names.population.decimals();
    }

    /** The result is valid until the next call. */
    EventBatch write(Batch batch) {
        out.truncate(0);
        for (int event = 0; event < batch.size; event++) {
            int number = batch.series[event];
            int meters = names.population.meters();
            int seriesEnd =
                    put(names.meters, names.population.meterNumber(number), put(names.tenants, number / meters, 0));
            int end = put(names.sources, names.population.source(number, batch.idHigh[event]), seriesEnd);
            head.begin(out, batch.timeMs[event] * 1_000_000).endSeries(out.size() + seriesEnd);
            head.endSource(out.putRaw(series, 0, end).size());
            EventFormat.writeId(out, batch.idHigh[event], batch.idLow[event]);
            head.putValue(out, amount.set(batch.units[event], decimals));
            head.end(out);
        }
        events.clear();
        return events.addEncoded(out.bytes());
    }

    /** A load's names are short enough for a length of one byte. */
    private int put(NameTable table, int number, int at) {
        series[at] = (byte) table.length(number);
        return table.write(number, series, at + 1);
    }
}
