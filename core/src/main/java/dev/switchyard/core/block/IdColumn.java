package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;

/**
 * Gathers a block's ids. Many begin alike, with a kind or a time, so what the last few of the block before had in common is
 * left out.
 *
 * <pre>
 * lengths   numbers: each id's whole length, or PACKED for 16 bytes of UUID
 * ids       bytes
 * prefix    bytes, up to 8
 * prefixed  numbers: 1 for each id that is stored without it
 * </pre>
 */
final class IdColumn {
    static final int PACKED = 0;

    private static final int SAMPLES = 4;

    private final NumberColumn lengths = new NumberColumn();
    private final NumberColumn prefixed = new NumberColumn();
    private final Encoder ids = new Encoder();

    /** The first words of the last text ids, and one slot that a UUID may have overwritten. */
    private final long[] samples = new long[2 * SAMPLES];

    private int sampled;
    private long prefix;
    private long prefixMask;
    private int prefixLength;

    static int bytesOf(int storedLength) {
        return storedLength + ((storedLength - 1) >>> 31) * EventFormat.UUID_BYTES;
    }

    /** It has no branch on the kind of id, since kinds may be mixed at random. */
    void add(byte[] array, int offset, int storedLength) {
        int length = bytesOf(storedLength);
        long word = Words.at(array, offset);
        long difference = (word ^ prefix) & prefixMask;
        int hasPrefix = (int) (~(difference | -difference | ((long) length - prefixLength)) >>> 63);
        int skipped = prefixLength & -hasPrefix;
        samples[sampled & (samples.length - 1)] = word;
        sampled += -storedLength >>> 31;
        lengths.add(storedLength);
        prefixed.add(hasPrefix);
        ids.putWords(array, offset + skipped, length - skipped);
    }

    int bytes() {
        return ids.size();
    }

    /** Empties the column. */
    void writeTo(Encoder out) {
        lengths.writeTo(out);
        out.putBytes(ids.bytes()).putByte(prefixLength).putFixed(prefix);
        out.truncate(out.size() - Long.BYTES + prefixLength);
        prefixed.writeTo(out);
        ids.truncate(0);
        prefix = samples[(sampled - 1) & (samples.length - 1)];
        long difference = prefix == 0 ? 1 : 0;
        for (int back = 2; back <= SAMPLES; back++) {
            difference |= prefix ^ samples[(sampled - back) & (samples.length - 1)];
        }
        prefixLength = Words.first(difference);
        prefixMask = Words.firstBytes(prefixLength);
    }

    /** The whole ids, end to end. The decoder stands at the prefix. */
    static Bytes expand(PackedNumbers lengths, Bytes stored, Decoder in, int count) {
        Bytes prefix = in.getBytes();
        if (prefix.isEmpty()) {
            return stored;
        }
        PackedNumbers prefixed = new PackedNumbers(in, count);
        Encoder whole = new Encoder(stored.length() + count * prefix.length() + Words.COPY_SLACK);
        for (int event = 0, at = stored.offset(); event < count; event++) {
            int skipped = prefixed.getInt(event) * prefix.length();
            int length = bytesOf(lengths.getInt(event)) - skipped;
            whole.putWords(prefix.array(), prefix.offset(), skipped).putWords(stored.array(), at, length);
            at += length;
        }
        return whole.bytes();
    }

    /** From the prefix to the next column. */
    static Decoder skipPrefix(Decoder in, int count) {
        in.getBytes();
        PackedNumbers.skip(in, count);
        return in;
    }
}
