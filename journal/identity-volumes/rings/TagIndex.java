package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which live segments may hold a fingerprint. It never leaves one out, and each table that is searched names a
 * wrong one for about one look-up in five thousand.
 *
 * <p>A shard whose tables are too many or fit badly is built again from the files, in the background. One shard is built
 * at a time, so that the second copy takes little memory.
 */
final class TagIndex implements AutoCloseable {
    private record Rebuild(int shard, long bytes, CompletableFuture<Shard> result) {}

    private final LiveSegments live;
    private final Executor background;
    private final Shard[] shards = new Shard[Shard.COUNT];
    private final Slice slice = new Slice();
    private final Lines batch = new Lines();
    private List<Layer> layers = List.of();
    private long tableBytes;
    private @Nullable Rebuild rebuild;
    private int lastRebuilt;
    /** The size peaks as a generation closes, before an old one expires. */
    private long entriesAtLastClose;

    /** The next segment when the tables were last well filled. */
    private long fittedAtSequence;

    /** Those that the shards have not been told of. */
    private long lookUps;

    private boolean loaded;
    private volatile boolean closed;

    TagIndex(LiveSegments live, Executor background) {
        this.live = live;
        this.background = background;
        Arrays.setAll(shards, shard -> Shard.build(shard, List.of(), live.firstSequence(), 0, () -> true));
        loaded = live.count() == 0;
    }

    /** Until then it answers nothing, and ignores changes. */
    boolean isLoaded() {
        return loaded;
    }

    /** The slow part of loading, which any thread may run. Its result goes to {@link #adopt}. */
    Supplier<List<Shard>> planLoad() {
        List<Segment> segments = live.all();
        long first = live.firstSequence();
        long entries = peak();
        return () -> {
            List<Shard> built = new ArrayList<>();
            try {
                while (built.size() < Shard.COUNT) {
                    built.add(Shard.build(built.size(), segments, first, entries, () -> closed));
                }
                return built;
            } catch (RuntimeException e) {
                built.forEach(Shard::close);
                throw e;
            }
        };
    }

    void adopt(List<Shard> built) {
        if (closed) {
            built.forEach(Shard::close);
        } else {
            Arrays.setAll(shards, built::get);
            loaded = true;
            update();
        }
    }

    void find(Fingerprints identities, Candidates candidates) {
        if (!loaded) {
            throw new IllegalStateException("the identities are not loaded yet");
        }
        lookUps += identities.size();
        for (Layer layer : layers) {
            layer.find(identities, batch, candidates);
        }
    }

    /** With the table that is being built. */
    long memoryBytes() {
        return tableBytes + (rebuild == null ? 0 : rebuild.bytes());
    }

    /** Follows the live segments, after some were added or forgotten. */
    void update() {
        if (!loaded) {
            return;
        }
        for (Shard shard : shards) {
            shard.searched(lookUps / Shard.COUNT);
            shard.follow(live, slice, batch);
        }
        lookUps %= Shard.COUNT;
        noteTables();
        tend();
    }

    void generationClosed() {
        entriesAtLastClose = live.entries();
    }

    /** Takes in a shard that has been rebuilt, and starts on the next. Call it often. */
    void tend() {
        if (!loaded) {
            return;
        }
        if (rebuild != null && rebuild.result().isDone()) {
            Shard built = rebuild.result().join();
            built.follow(live, slice, batch);
            background.execute(shards[rebuild.shard()]::close);
            shards[rebuild.shard()] = built;
            rebuild = null;
            noteTables();
        }
        // A size that swings, or a load that wanders, is given time to use the room again.
        boolean shrink = live.nextSequence() - fittedAtSequence > 1 + live.count() / 2;
        for (int i = 1; i <= Shard.COUNT && rebuild == null; i++) {
            int shard = (lastRebuilt + i) % Shard.COUNT;
            if (shards[shard].needsRebuild(live) || (shrink && shards[shard].excess(peak()) > 0)) {
                startRebuild(shard);
            }
        }
    }

    private void startRebuild(int shard) {
        List<Segment> segments = live.all();
        long first = live.firstSequence();
        long entries = peak();
        lastRebuilt = shard;
        rebuild = new Rebuild(
                shard,
                shards[shard].memoryBytes(),
                CompletableFuture.supplyAsync(
                        () -> Shard.build(shard, segments, first, entries, () -> closed), background));
    }

    private long peak() {
        return Math.max(live.entries(), Math.min(entriesAtLastClose, 2 * live.entries()));
    }

    private void noteTables() {
        layers = Layer.of(shards);
        tableBytes = Arrays.stream(shards).mapToLong(Shard::memoryBytes).sum();
        if (Arrays.stream(shards).mapToLong(shard -> shard.excess(peak())).sum() <= 0) {
            fittedAtSequence = live.nextSequence();
        }
    }

    @Override
    public void close() {
        closed = true;
        Arrays.stream(shards).forEach(Shard::close);
        if (rebuild != null) {
            rebuild.result().thenAccept(Shard::close);
        }
    }
}
