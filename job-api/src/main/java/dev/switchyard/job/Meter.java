package dev.switchyard.job;

import dev.switchyard.job.internal.Labels;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A meter with its aggregate and the values of its dimensions, such as {@code Meter.max("peak_vms").by("region", "eu")}.
 * A tenant has one row for each. Names have 1 to 1,024 bytes of UTF-8.
 */
public final class Meter {
    public static final int MAX_DIMENSIONS = 8;

    private static final String[] NO_DIMENSIONS = {};

    private final String name;
    private final Aggregate aggregate;
    /** Each name and then its value, in the order of the names. A job makes a meter for each event, so it is no map. */
    private final String[] dimensions;

    private Meter(String name, Aggregate aggregate, String[] dimensions) {
        this.name = name;
        this.aggregate = aggregate;
        this.dimensions = dimensions;
    }

    public static Meter of(String name, Aggregate aggregate) {
        return new Meter(Labels.name("a meter", name), Objects.requireNonNull(aggregate), NO_DIMENSIONS);
    }

    public static Meter sum(String name) {
        return of(name, Aggregate.SUM);
    }

    public static Meter max(String name) {
        return of(name, Aggregate.MAX);
    }

    public static Meter min(String name) {
        return of(name, Aggregate.MIN);
    }

    public static Meter latest(String name) {
        return of(name, Aggregate.LATEST);
    }

    public static Meter distinct(String name) {
        return of(name, Aggregate.DISTINCT);
    }

    /** The job must name it in {@link Job#levels}. */
    public static Meter level(String name) {
        return of(name, Aggregate.LEVEL);
    }

    /**
     * A copy with one more dimension. The value may be anything from {@link Event#data}: a string, number or boolean
     * becomes text, and null, a list or a map leaves the dimension out. Text of over 1,024 bytes is cut short and ends in
     * its SHA-256, so different values stay apart.
     */
    public Meter by(String dimension, @Nullable Object value) {
        Labels.name("a dimension", dimension);
        String text = Labels.value(value);
        if (text == null) {
            return this;
        }
        int at = 0;
        while (at < dimensions.length && dimensions[at].compareTo(dimension) < 0) {
            at += 2;
        }
        int after = at < dimensions.length && dimensions[at].equals(dimension) ? at + 2 : at;
        String[] more = new String[at + 2 + dimensions.length - after];
        if (more.length > 2 * MAX_DIMENSIONS) {
            throw new IllegalArgumentException("a meter has at most " + MAX_DIMENSIONS + " dimensions");
        }
        System.arraycopy(dimensions, 0, more, 0, at);
        more[at] = dimension;
        more[at + 1] = text;
        System.arraycopy(dimensions, after, more, at + 2, dimensions.length - after);
        return new Meter(name, aggregate, more);
    }

    public String name() {
        return name;
    }

    public Aggregate aggregate() {
        return aggregate;
    }

    public SortedMap<String, String> dimensions() {
        TreeMap<String, String> byName = new TreeMap<>();
        forEachDimension(byName::put);
        return Collections.unmodifiableSortedMap(byName);
    }

    /** Gives each name and its value, in the order of the names. */
    public void forEachDimension(BiConsumer<String, String> visitor) {
        for (int at = 0; at < dimensions.length; at += 2) {
            visitor.accept(dimensions[at], dimensions[at + 1]);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Meter meter
                && name.equals(meter.name)
                && aggregate == meter.aggregate
                && Arrays.equals(dimensions, meter.dimensions);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * name.hashCode() + aggregate.hashCode()) + Arrays.hashCode(dimensions);
    }

    @Override
    public String toString() {
        return name + " " + aggregate + " " + dimensions();
    }
}
