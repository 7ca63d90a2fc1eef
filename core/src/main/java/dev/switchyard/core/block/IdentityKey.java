package dev.switchyard.core.block;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The cluster's secret, which turns an identity into 128 bits that nobody can aim at. A fingerprint is made from the
 * hashes of the series, the source and the id, so that a name is hashed once and not for each event.
 */
public final class IdentityKey {
    /** Two independent 64-bit hashes. */
    record Pair(Hasher64 high, Hasher64 low) {}

    final Pair series;
    final Pair source;
    final Pair textId;
    final Pair whole;

    public IdentityKey(long highSeed, long lowSeed) {
        List<Pair> pairs = LongStream.range(0, 4)
                .mapToObj(part -> new Pair(derive(highSeed, part), derive(lowSeed, ~part)))
                .toList();
        series = pairs.get(0);
        source = pairs.get(1);
        textId = pairs.get(2);
        whole = pairs.get(3);
    }

    private static Hasher64 derive(long seed, long part) {
        return Hashing.komihash5_0(Hashing.komihash5_0(seed).hashLongToLong(part));
    }
}
