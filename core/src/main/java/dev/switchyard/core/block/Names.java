package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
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
    private final Encoder text = new Encoder();
    private int[] starts = new int[16];
    private int size;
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
        int shift = text.size() - more.offset();
        text.putRaw(more);
        for (Decoder in = new Decoder(more); in.hasMore(); ) {
            for (int part = 0; part < parts; part++) {
                in.skip(in.getInt());
            }
            if (++size == starts.length) {
                starts = Arrays.copyOf(starts, 2 * size);
            }
            starts[size] = in.position() + shift;
        }
    }

    public int size() {
        return size;
    }

    public byte[] array() {
        return text.array();
    }

    public int offset(int number) {
        return starts[number];
    }

    public int length(int number) {
        return starts[number + 1] - starts[number];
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
        return new Decoder(new Bytes(array(), offset(number), length(number)));
    }

    /** Two words for each number. Only replicas need them. */
    long[] hashes(IdentityKey.Pair key) {
        if (hashes.length < 2 * size) {
            hashes = Arrays.copyOf(hashes, 2 * starts.length);
        }
        for (; hashed < size; hashed++) {
            hashes[2 * hashed] = key.high().hashBytesToLong(array(), offset(hashed), length(hashed));
            hashes[2 * hashed + 1] = key.low().hashBytesToLong(array(), offset(hashed), length(hashed));
        }
        return hashes;
    }

    /** Each series' bucket, by number. Only workers need them. */
    public char[] buckets() {
        if (buckets.length < size) {
            buckets = Arrays.copyOf(buckets, starts.length);
        }
        for (; bucketed < size; bucketed++) {
            Bytes tenant = decode(bucketed).getBytes();
            buckets[bucketed] = (char) Partitioner.bucket(tenant.array(), tenant.offset(), tenant.length());
        }
        return buckets;
    }
}
