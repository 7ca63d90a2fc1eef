package dev.switchyard.load.send;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Details;
import dev.switchyard.load.generate.Generator;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** Writes events as CloudEvents, with no object for each. One thread uses it. */
final class CloudEventWriter {
    private static final NameTable REGIONS = new NameTable(Details.REGIONS);
    private static final NameTable SKUS = new NameTable(Details.SKUS);
    private static final NameTable BOOLEANS = new NameTable(List.of("false", "true"));
    private static final NameTable NUMBERS = NameTable.of(4096, Integer::toString);
    private static final NameTable MILLISECONDS =
            NameTable.of(1000, ms -> Integer.toString(1000 + ms).substring(1));
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_EVENT_BYTES = 2048 + Prose.MOST_BYTES;
    private static final int SECONDS_CACHED = 4096;

    private final NameTable.OfLoad names;
    private final Population population;
    private final EventTemplate[] templates;
    private final NameTable values;
    private final long[] cachedSeconds = new long[SECONDS_CACHED];
    private final byte[][] cachedTexts = new byte[SECONDS_CACHED][];
    private byte[] out = new byte[0];
    private int at;

    CloudEventWriter(NameTable.OfLoad names) {
        this.names = names;
        population = names.population;
        templates = names.templates;
        values = NameTable.of(
                Generator.MAX_UNITS + 1,
                units -> BigDecimal.valueOf(units, population.decimals()).toPlainString());
    }

    /** A JSON array of the events that have no verdict, or a batch's only event. It is valid until the next call. */
    Bytes write(Batch batch) {
        at = 0;
        for (int event = 0; event < batch.size; event++) {
            if (batch.verdict(event) == Verdict.UNKNOWN) {
                if (out.length - at < MAX_EVENT_BYTES) {
                    out = Arrays.copyOf(out, 2 * at + MAX_EVENT_BYTES);
                }
                put(at == 0 ? '[' : ',');
                writeEvent(batch, event);
            }
        }
        put(']');
        return batch.size == 1 ? new Bytes(out, 1, at - 2) : new Bytes(out, 0, at);
    }

    private void writeEvent(Batch batch, int event) {
        int series = batch.series[event];
        long low = batch.idLow[event];
        int source = population.source(series, batch.idHigh[event]);
        int variant = (int) (low >>> 56) & (Spellings.VARIANTS - 1);
        EventTemplate template = templates[(source * Spellings.VARIANTS + variant) & (templates.length - 1)];
        for (int i = 0; i < template.fields().length; i++) {
            put(template.texts()[i]);
            switch (template.fields()[i]) {
                case ID -> writeId(source, batch.idHigh[event], low);
                case SOURCE -> put(names.sources, source);
                case TENANT -> put(names.tenants, series / population.meters());
                case ESCAPED_TENANT -> put(names.escapedTenants, series / population.meters());
                case NOTE -> at = Prose.write(names.words, low, out, at);
                case ESCAPED_NOTE -> at = Prose.write(names.escapedWords, low, out, at);
                case TRACE -> writeTrace(low);
                case METER -> put(names.meters, population.meterNumber(series));
                case TIME -> writeTime(batch.timeMs[event]);
                case VALUE -> put(values, (int) batch.units[event]);
                case REGION -> put(REGIONS, Details.region(source));
                case SKU -> put(SKUS, Details.sku(Details.resource(series, low)));
                case RESOURCE -> hex(Details.resource(series, low), 8);
                case DURATION -> put(NUMBERS, Details.durationMs(low));
                case CACHED -> put(BOOLEANS, Details.cached(low) ? 1 : 0);
            }
        }
        put(template.texts()[template.fields().length]);
    }

    private void writeId(int source, long high, long low) {
        if (population.fields() != Shape.Fields.BARE && Details.hasTextId(source)) {
            Details.writeTextId(high, low, out, at);
            at += Details.TEXT_ID_LENGTH;
            return;
        }
        hex(high >>> 32, 8);
        put('-');
        hex(high >>> 16, 4);
        put('-');
        hex(high, 4);
        put('-');
        hex(low >>> 48, 4);
        put('-');
        hex(low >>> 32, 4);
        hex(low, 8);
    }

    private void writeTrace(long idLow) {
        long bits = idLow;
        for (int part = 0; part < 4; part++) {
            bits *= 0x9E3779B97F4A7C15L;
            hex(bits >>> 32, 8);
        }
    }

    private void writeTime(long timeMs) {
        put(secondText(timeMs / 1000));
        put(MILLISECONDS, (int) (timeMs % 1000));
    }

    private byte[] secondText(long second) {
        int slot = (int) (second % SECONDS_CACHED);
        if (cachedSeconds[slot] != second || cachedTexts[slot] == null) {
            cachedSeconds[slot] = second;
            cachedTexts[slot] = ascii(Instant.ofEpochSecond(second).toString().replace('Z', '.'));
        }
        return cachedTexts[slot];
    }

    /** Writes the last digits, up to eight, all at once: it spreads them over a word's bytes. */
    private void hex(long bits, int length) {
        long nibbles = (bits << (32 - 4 * length)) & 0xFFFF_FFFFL;
        nibbles = (nibbles | (nibbles << 16)) & 0x0000_FFFF_0000_FFFFL;
        nibbles = (nibbles | (nibbles << 8)) & 0x00FF_00FF_00FF_00FFL;
        nibbles = (nibbles | (nibbles << 4)) & 0x0F0F_0F0F_0F0F_0F0FL;
        long letters = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        LONGS.set(out, at, nibbles + 0x3030_3030_3030_3030L + letters * ('a' - '9' - 1));
        at += length;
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
