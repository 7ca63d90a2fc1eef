package dev.switchyard.core.block;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/**
 * The names and ids of some events, on their way to fingerprints. UUIDs and text ids may be mixed at random, so each step
 * is a loop of its own, with no branch on the kind.
 */
final class IdentityParts {
    int[] idOffsets = new int[0];
    /** In bytes, also for a UUID. */
    int[] idLengths = new int[0];
    /** The events whose ids are text. */
    int[] textIds = new int[0];

    int textCount;

    /** Four for each event: the sums of its series' and source's hashes, then its UUID or the hashes of its id. */
    private long[] words = new long[0];

    private int count;

    IdentityParts(int capacity) {
        grow(capacity);
    }

    void clear() {
        count = 0;
        textCount = 0;
    }

    /**
     * @param storedLength {@link IdColumn#PACKED} for a UUID
     * @return the id's length in bytes
     */
    int add(long namesHigh, long namesLow, int idOffset, int storedLength) {
        if (count == idOffsets.length) {
            grow(2 * count + 1);
        }
        int packed = (storedLength - 1) >>> 31;
        int length = storedLength + packed * EventFormat.UUID_BYTES;
        words[4 * count] = namesHigh;
        words[4 * count + 1] = namesLow;
        idOffsets[count] = idOffset;
        idLengths[count] = length;
        textIds[textCount] = count++;
        textCount += 1 - packed;
        return length;
    }

    private void grow(int size) {
        words = Arrays.copyOf(words, 4 * size);
        idOffsets = Arrays.copyOf(idOffsets, size);
        idLengths = Arrays.copyOf(idLengths, size);
        textIds = Arrays.copyOf(textIds, size);
    }

    /** @param ids the array that the offsets are in */
    void fingerprint(IdentityKey key, byte[] ids, Fingerprints into) {
        long[] parts = words;
        for (int i = 0; i < count; i++) {
            parts[4 * i + 2] = Words.at(ids, idOffsets[i]);
            parts[4 * i + 3] = Words.at(ids, idOffsets[i] + Long.BYTES);
        }
        for (int text = 0; text < textCount; text++) {
            int i = textIds[text];
            parts[4 * i + 2] = key.textId.high().hashBytesToLong(ids, idOffsets[i], idLengths[i]);
            parts[4 * i + 3] = key.textId.low().hashBytesToLong(ids, idOffsets[i], idLengths[i]);
        }
        for (int at = 0; at < 4 * count; at += 4) {
            into.add(
                    key.whole.high().hashLongLongLongToLong(parts[at], parts[at + 2], parts[at + 3]),
                    key.whole.low().hashLongLongLongToLong(parts[at + 1], parts[at + 2], parts[at + 3]));
        }
    }
}
