package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One kind of name in a reader's {@link Dictionary}, by number. */
public final class Names {
    /** Of series. Only jobs that ask for a meter need it. */
    private static final class Meters {
        final @Nullable String[] bySeries;
        final Map<String, String> distinct;

        Meters(@Nullable String[] bySeries, Map<String, String> distinct) {
            this.bySeries = bySeries;
            this.distinct = distinct;
        }
    }

    private final int parts;
    private byte[] text = new byte[64];
    private int[] starts = new int[16];
    private int size;

    /** Where each of a run's rows has its name: the start, then the end. */
    private int[] noted = {};

    /** Null unless the names are those in this array of rows, and not in {@link #text}. */
    private byte @Nullable [] rows;

    private long[] hashes = new long[0];
    private int hashed;
    private char[] buckets = new char[0];
    private int bucketed;
    private volatile @Nullable Meters meters;
    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    int touched;

    /** Each name is this many length-prefixed strings. */
    Names(int parts) {
        this.parts = parts;
    }

    void define(Bytes more) {
        int shift = starts[size] - more.offset();
        System.arraycopy(more.array(), more.offset(), room(more.length()), starts[size], more.length());
        for (Decoder in = new Decoder(more); in.hasMore(); ) {
            for (int part = 0; part < parts; part++) {
                in.skip(in.getInt());
            }
            keep(in.position() + shift - starts[size]);
        }
    }

    /** The array, with room for so many bytes after the last name. */
    byte[] room(int bytes) {
        if (text.length - starts[size] < bytes) {
            text = Arrays.copyOf(text, Math.max(Math.addExact(starts[size], bytes), 2 * text.length));
        }
        return text;
    }

    /** Takes so many bytes of that {@link #room} as the next name. */
    void keep(int length) {
        if (size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[size + 1] = starts[size] + length;
        size++;
    }

    /** Notes where the next row has its name, which defines nothing yet. */
    void note(int row, int offset, int length) {
        if (2 * row == noted.length) {
            noted = Arrays.copyOf(noted, 4 * row + 2);
        }
        noted[2 * row] = offset;
        noted[2 * row + 1] = offset + length;
    }

    /** Takes the noted names of so many rows where they are, until it is cleared. */
    void leanOn(byte[] array, int count) {
        rows = array;
        size = count;
    }

    void clear() {
        rows = null;
        size = 0;
        hashed = 0;
        bucketed = 0;
    }

    Bytes get(int number) {
        return new Bytes(array(), offset(number), length(number));
    }

    /** Whether each of its strings keeps the limits of a name. */
    boolean isValid(int number) {
        Decoder in = decode(number);
        boolean valid = true;
        while (in.hasMore()) {
            valid &= EventReader.isName(in.getBytes());
        }
        return valid;
    }

    public int size() {
        return size;
    }

    public byte[] array() {
        return rows == null ? text : rows;
    }

    public int offset(int number) {
        return rows == null ? starts[number] : noted[2 * number];
    }

    public int length(int number) {
        return (rows == null ? starts[number + 1] : noted[2 * number + 1]) - offset(number);
    }

    /** Loads some names together, so that their cache misses overlap. */
    public void prefetch(int[] numbers, int count) {
        byte[] all = array();
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += all[starts[numbers[i]]] + all[starts[numbers[i] + 1] - 1];
        }
        touched = sum;
    }

    public void prefetchMeters(int[] numbers, int count) {
        @Nullable String[] known = meters().bySeries;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += known[numbers[i]] == null ? 0 : 1;
        }
        touched = sum;
    }

    /** A series' meter. Equal ones are one string, whose hash is so computed once. */
    String meter(int number) {
        Meters known = meters();
        String meter = known.bySeries[number];
        if (meter == null) {
            Decoder name = decode(number);
            name.skip(name.getInt());
            meter = known.distinct.computeIfAbsent(name.getString(), first -> first);
            known.bySeries[number] = meter;
        }
        return meter;
    }

    /** Threads that race here only repeat some work. */
    private Meters meters() {
        Meters known = meters;
        if (known == null || known.bySeries.length < size) {
            known = known == null
                    ? new Meters(new String[starts.length], Collections.synchronizedMap(new HashMap<>()))
                    : new Meters(Arrays.copyOf(known.bySeries, starts.length), known.distinct);
            meters = known;
        }
        return known;
    }

    public Decoder decode(int number) {
        return new Decoder(get(number));
    }

    /** Two words for each number. Only replicas need them. */
    long[] hashes(IdentityKey.Pair key) {
        if (hashes.length < 2 * size) {
            hashes = Arrays.copyOf(hashes, 2 * Math.max(starts.length, size + size / 2));
        }
        hash(key, hashed, hashes);
        hashed = size;
        return hashes;
    }

    /** The same under another key than its usual one. */
    long[] hashesUnder(IdentityKey.Pair key) {
        long[] other = new long[2 * size];
        hash(key, 0, other);
        return other;
    }

    private void hash(IdentityKey.Pair key, int from, long[] into) {
        for (int name = from; name < size; name++) {
            into[2 * name] = key.high().hashBytesToLong(array(), offset(name), length(name));
            into[2 * name + 1] = key.low().hashBytesToLong(array(), offset(name), length(name));
        }
    }

    /** Each series' bucket, by number. Only workers need them. */
    public char[] buckets() {
        if (buckets.length < size) {
            buckets = Arrays.copyOf(buckets, Math.max(starts.length, size));
        }
        for (; bucketed < size; bucketed++) {
            buckets[bucketed] = bucketAt(array(), offset(bucketed));
        }
        return buckets;
    }

    /** Of the series that begins there. */
    static char bucketAt(byte[] array, int offset) {
        Decoder series = new Decoder(new Bytes(array, offset, array.length - offset));
        int length = series.getInt();
        return (char) Partitioner.bucket(array, series.skip(length), length);
    }
}
