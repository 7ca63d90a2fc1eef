package dev.switchyard.load.send;

import dev.switchyard.load.generate.Population;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Numbered ASCII names in one array. An array for each name would cost two cache misses an event. */
final class NameTable {
    private final byte[] text;
    private final int[] ends;

    /** All of a load's names. They need no escaping in JSON. */
    record OfLoad(Population population, NameTable tenants, NameTable meters, NameTable sources) {
        OfLoad(Population population) {
            this(
                    population,
                    new NameTable(population.tenants()),
                    new NameTable(population.meterNames()),
                    new NameTable(population.sources()));
        }
    }

    NameTable(List<String> names) {
        text = String.join("", names).getBytes(StandardCharsets.US_ASCII);
        ends = new int[names.size() + 1];
        for (int i = 0; i < names.size(); i++) {
            ends[i + 1] = ends[i] + names.get(i).length();
        }
    }

    int length(int number) {
        return ends[number + 1] - ends[number];
    }

    /** Returns where the name ends in the array. */
    int write(int number, byte[] out, int at) {
        System.arraycopy(text, ends[number], out, at, length(number));
        return at + length(number);
    }
}
