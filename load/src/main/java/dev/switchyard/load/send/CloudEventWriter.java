package dev.switchyard.load.send;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Details;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;

/** Writes events as CloudEvents of about 250 bytes, with no object for each. One thread uses it. */
final class CloudEventWriter {
    private static final NameTable REGIONS = new NameTable(Details.REGIONS);
    private static final NameTable SKUS = new NameTable(Details.SKUS);
    private static final NameTable BOOLEANS = new NameTable(List.of("false", "true"));
    private static final byte[] NIL_UUID = ascii("00000000-0000-0000-0000-000000000000");
    private static final byte[] HEX = ascii("0123456789abcdef");
    private static final int MAX_EVENT_BYTES = 512;
    private static final int SECONDS_CACHED = 4096;

    private final NameTable.OfLoad names;
    private final Population population;
    private final EventTemplate[] templates;
    private final int decimals;
    private final long unitsInOne;
    private final long[] cachedSeconds = new long[SECONDS_CACHED];
    private final byte[][] cachedTexts = new byte[SECONDS_CACHED][];
    private byte[] out = new byte[0];
    private int at;

    CloudEventWriter(NameTable.OfLoad names) {
        this.names = names;
        population = names.population();
        templates = EventTemplate.of(population.fields());
        decimals = population.decimals();
        unitsInOne = BigInteger.TEN.pow(decimals).longValueExact();
    }

    /** A JSON array of the events that have no verdict. It is valid until the next call. */
    Bytes write(Batch batch) {
        if (out.length < batch.size * MAX_EVENT_BYTES) {
            out = new byte[batch.size * MAX_EVENT_BYTES];
        }
        at = 0;
        for (int event = 0; event < batch.size; event++) {
            if (batch.verdict(event) == Verdict.UNKNOWN) {
                put(at == 0 ? '[' : ',');
                writeEvent(batch, event);
            }
        }
        put(']');
        return new Bytes(out, 0, at);
    }

    private void writeEvent(Batch batch, int event) {
        int series = batch.series[event];
        long low = batch.idLow[event];
        int source = population.source(series, batch.idHigh[event]);
        EventTemplate template = templates[source / Details.REGIONS.size() % templates.length];
        for (int i = 0; i < template.fields().length; i++) {
            put(template.texts()[i]);
            switch (template.fields()[i]) {
                case ID -> writeId(source, batch.idHigh[event], low);
                case SOURCE -> put(names.sources(), source);
                case TENANT -> put(names.tenants(), series / population.meters());
                case METER -> put(names.meters(), series % population.meters());
                case TIME -> writeTime(batch.timeMs[event]);
                case VALUE -> writeValue(batch.units[event]);
                case REGION -> put(REGIONS, Details.region(source));
                case SKU -> put(SKUS, Details.sku(Details.resource(series, low)));
                case RESOURCE -> {
                    hex(at, Details.resource(series, low), 8);
                    at += 8;
                }
                case DURATION -> digits(Details.durationMs(low), 1);
                case CACHED -> put(BOOLEANS, Details.cached(low) ? 1 : 0);
            }
        }
        put(template.texts()[template.fields().length]);
    }

    private void writeId(int source, long high, long low) {
        int id = at;
        if (population.fields() != Shape.Fields.BARE && Details.hasTextId(source)) {
            Details.writeTextId(high, low, out, id);
            at += Details.TEXT_ID_LENGTH;
            return;
        }
        put(NIL_UUID);
        hex(id, high >>> 32, 8);
        hex(id + 9, high >>> 16, 4);
        hex(id + 14, high, 4);
        hex(id + 19, low >>> 48, 4);
        hex(id + 24, low, 12);
    }

    private void writeTime(long timeMs) {
        put(secondText(timeMs / 1000));
        digits(timeMs % 1000, 3);
    }

    private void writeValue(long units) {
        digits(units / unitsInOne, 1);
        if (decimals > 0) {
            put('.');
            digits(units % unitsInOne, decimals);
        }
    }

    private byte[] secondText(long second) {
        int slot = (int) (second % SECONDS_CACHED);
        if (cachedSeconds[slot] != second || cachedTexts[slot] == null) {
            cachedSeconds[slot] = second;
            cachedTexts[slot] = ascii(Instant.ofEpochSecond(second).toString().replace('Z', '.'));
        }
        return cachedTexts[slot];
    }

    private void hex(int start, long bits, int length) {
        for (int i = 0; i < length; i++) {
            out[start + length - 1 - i] = HEX[(int) (bits >>> (4 * i)) & 0xF];
        }
    }

    private void digits(long number, int atLeast) {
        int length = 1;
        for (long rest = number; rest >= 10; rest /= 10) {
            length++;
        }
        int start = at;
        at += Math.max(length, atLeast);
        long rest = number;
        for (int i = at - 1; i >= start; i--, rest /= 10) {
            out[i] = (byte) ('0' + rest % 10);
        }
    }

    private void put(NameTable table, int number) {
        at = table.write(number, out, at);
    }

    private void put(char c) {
        out[at++] = (byte) c;
    }

    private void put(byte[] text) {
        System.arraycopy(text, 0, out, at, text.length);
        at += text.length;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
