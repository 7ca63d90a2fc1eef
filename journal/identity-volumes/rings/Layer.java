package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One table of each shard, searched together so that a small batch's cache misses overlap too. */
final class Layer {
    /** Stands in for a shard that has fewer tables. */
    private static final Buckets NONE = new Buckets(0, 0);

    private static final int SHARD_SHIFT = Character.SIZE;
    private static final int POSITION_SHIFT = SHARD_SHIFT + Shard.BITS;

    private final Buckets[] byShard = new Buckets[Shard.COUNT];
    private int longestProbe;

    private Layer() {
        Arrays.fill(byShard, NONE);
    }

    /** They hold until any of the shards changes. */
    static List<Layer> of(Shard[] shards) {
        List<Layer> layers = new ArrayList<>();
        for (int shard = 0; shard < shards.length; shard++) {
            int depth = 0;
            for (TagTable table : shards[shard].tables()) {
                if (depth == layers.size()) {
                    layers.add(new Layer());
                }
                Layer layer = layers.get(depth++);
                layer.byShard[shard] = table.buckets();
                layer.longestProbe =
                        Math.max(layer.longestProbe, table.buckets().longestProbe());
            }
        }
        return layers;
    }

    void find(Fingerprints identities, Lines batch, Candidates candidates) {
        for (int from = 0; from < identities.size(); from += Lines.MAX) {
            int pending = Math.min(Lines.MAX, identities.size() - from);
            for (int i = 0; i < pending; i++) {
                long high = identities.high(from + i);
                int shard = Shard.of(high);
                batch.set(i, byShard[shard].home(high), (i << POSITION_SHIFT) | (shard << SHARD_SHIFT) | (char) high);
            }
            for (int probe = 0; probe < longestProbe && pending > 0; probe++) {
                batch.load(pending);
                pending = follow(batch, search(batch, pending, from, candidates));
            }
        }
    }

    /** Returns how many may have been passed on, and moves them to the front of the batch. */
    private int search(Lines batch, int pending, int from, Candidates candidates) {
        int left = 0;
        for (int i = 0; i < pending; i++) {
            long line = batch.line(i);
            int key = batch.key(i);
            if (Buckets.mayHold(line, (char) key)) {
                buckets(key).report(line, (char) key, from + (key >>> POSITION_SHIFT), candidates);
            }
            batch.set(left, line, key);
            left += Buckets.hasTrace(line, (char) key);
        }
        return left;
    }

    private int follow(Lines batch, int pending) {
        int left = 0;
        for (int i = 0; i < pending; i++) {
            long line = batch.line(i);
            int key = batch.key(i);
            Buckets buckets = buckets(key);
            batch.set(left, buckets.next(line, (char) key), key);
            left += buckets.isTraceLive(line);
        }
        return left;
    }

    private Buckets buckets(int key) {
        return byShard[(key >>> SHARD_SHIFT) & (Shard.COUNT - 1)];
    }
}
