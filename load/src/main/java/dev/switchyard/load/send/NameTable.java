package dev.switchyard.load.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Numbered names in one array, as UTF-8. An array for each name would cost two cache misses an event. */
final class NameTable {
    private static final Pattern NOT_ASCII = Pattern.compile("\\P{ASCII}");
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    /** A shorter name is copied with what follows it. A copy of its own length would branch on that, and guess wrong. */
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    private final byte[] text;
    private final int[] ends;

    /** All of a load's text, which its threads share. Names need no escaping in JSON, though some senders escape them. */
    static final class OfLoad {
        final Population population;
        final EventTemplate[] templates;
        final NameTable tenants;
        final NameTable escapedTenants;
        final NameTable meters;
        final NameTable sources;
        final NameTable words;
        final NameTable escapedWords;

        OfLoad(Population population) {
            boolean varies = population.fields() == Shape.Fields.VARYING;
            List<String> prose = varies ? Prose.words(population.seed()) : List.of();
            this.population = population;
            templates = EventTemplate.of(population.fields(), population.seed());
            tenants = new NameTable(population.tenants());
            escapedTenants = varies ? escaped(population.tenants()) : tenants;
            meters = new NameTable(population.meterNames());
            sources = new NameTable(population.sources());
            words = new NameTable(prose);
            escapedWords = escaped(prose);
        }
    }

    NameTable(List<String> names) {
        text = String.join("", names).concat(" ".repeat(SHORT_BYTES)).getBytes(UTF_8);
        ends = new int[names.size() + 1];
        for (int i = 0; i < names.size(); i++) {
            ends[i + 1] = ends[i] + names.get(i).getBytes(UTF_8).length;
        }
    }

    static NameTable of(int count, IntFunction<String> name) {
        return new NameTable(IntStream.range(0, count).mapToObj(name).toList());
    }

    /** As Python's JSON writer spells them. */
    private static NameTable escaped(List<String> names) {
        return new NameTable(names.stream()
                .map(name -> NOT_ASCII.matcher(name).replaceAll(found -> escapes(found.group())))
                .toList());
    }

    private static String escapes(String letter) {
        StringBuilder replacement = new StringBuilder();
        letter.chars()
                .forEach(unit ->
                        replacement.append("\\\\u").append(HexFormat.of().toHexDigits((char) unit)));
        return replacement.toString();
    }

    int length(int number) {
        return ends[number + 1] - ends[number];
    }

    /** Returns where the name ends in the array. */
    int write(int number, byte[] out, int at) {
        return write(number, number + 1, out, at);
    }

    /** Likewise for the names in {@code [from, to)}. */
    int write(int from, int to, byte[] out, int at) {
        int length = ends[to] - ends[from];
        if (length <= SHORT_BYTES) {
            LONGS.set(out, at, (long) LONGS.get(text, ends[from]));
            LONGS.set(out, at + Long.BYTES, (long) LONGS.get(text, ends[from] + Long.BYTES));
        } else {
            System.arraycopy(text, ends[from], out, at, length);
        }
        return at + length;
    }
}
