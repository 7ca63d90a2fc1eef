package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps as many layers of a store's {@link Filter}s in memory as its node allows. Other threads read them in, the most
 * useful first. A layer that is missing costs reads, and never changes an answer.
 */
final class Filters implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Filters.class);
    private static final int READERS = 3;
    /** As a new leader has, until it has read more layers. Its backlog must not go on paying for that. */
    private static final double MANY_READS_EACH = 0.1;

    private record Layer(Volume volume, int number) {
        long bytes() {
            return volume.index().filter().layerBytes();
        }

        /** Each layer spares a quarter as many reads as the one before, whatever the size of its volume. */
        long bytesPerSparedRead() {
            return bytes() << (2 * number);
        }
    }

    private record Loaded(Layer layer, OffHeap memory) {}

    private final Volumes volumes;
    private final Executor background;
    private final FilterProbes probes = new FilterProbes();
    private final Set<Layer> lacking = new HashSet<>();
    private final Queue<Loaded> loaded = new ConcurrentLinkedQueue<>();
    private long plannedChanges = -1;
    private double plannedBits;
    private long memoryBytes;
    /** How many reads a new identity takes on average. */
    private volatile double readsEach;

    // The readers share these, under the lock.
    private final Queue<Layer> unread = new ArrayDeque<>();
    private int readers;
    private boolean closed;

    Filters(Volumes volumes, Executor background) {
        this.volumes = volumes;
        this.background = background;
    }

    /** See {@link FilterProbes#find}. */
    void find(Fingerprints identities, boolean[] found, FileSearch search) {
        fit(plannedBits);
        probes.find(identities, found, search);
        double planned = readsEach;
        if (planned > MANY_READS_EACH) {
            search.giveUpOnce(() -> readsEach < planned / 3);
        }
    }

    /** Takes in the layers that have been read, and aims at so many bits for each identity in an index. */
    void fit(double bitsEach) {
        boolean outdated = bitsEach != plannedBits || volumes.changes() != plannedChanges;
        if (!outdated && loaded.isEmpty()) {
            return;
        }
        for (Loaded next = loaded.poll(); next != null; next = loaded.poll()) {
            if (lacking.remove(next.layer) && volumes.indexed().contains(next.layer.volume)) {
                next.layer.volume.setLayer(next.layer.number, next.memory);
            } else {
                next.memory.free();
            }
        }
        if (outdated) {
            plannedBits = bitsEach;
            plannedChanges = volumes.changes();
            plan(bitsEach * volumes.indexedEntries() / Byte.SIZE);
        }
        probes.use(volumes.indexed());
        readsEach =
                volumes.indexed().stream().mapToDouble(Filters::falseMatches).sum();
        memoryBytes = volumes.indexed().stream().mapToLong(Volume::memoryBytes).sum();
    }

    private static double falseMatches(Volume volume) {
        double share = 1;
        for (int layer = 0; layer < Filter.LAYERS && volume.layer(layer) != null; layer++) {
            share /= 4;
        }
        return share;
    }

    long memoryBytes() {
        return memoryBytes;
    }

    private void plan(double allowedBytes) {
        List<Layer> bestFirst = volumes.indexed().stream()
                .flatMap(volume -> IntStream.range(0, Filter.LAYERS).mapToObj(number -> new Layer(volume, number)))
                .sorted(Comparator.comparingLong(Layer::bytesPerSparedRead))
                .toList();
        List<Layer> wanted = new ArrayList<>();
        long bytes = 0;
        for (Layer layer : bestFirst) {
            bytes += layer.bytes();
            OffHeap held = layer.volume.layer(layer.number);
            if (held == null && bytes <= allowedBytes && !layer.volume.isDamaged()) {
                wanted.add(layer);
            } else if (held != null && bytes > allowedBytes) {
                layer.volume.setLayer(layer.number, null);
                background.execute(held::free);
            }
        }
        lacking.clear();
        lacking.addAll(wanted);
        for (int more = order(wanted); more > 0; more--) {
            background.execute(this::readAll);
        }
    }

    /** Returns how many more readers must start. */
    private synchronized int order(List<Layer> wanted) {
        unread.clear();
        unread.addAll(wanted);
        int more = Math.min(wanted.size(), READERS - readers);
        readers += more;
        return more;
    }

    private void readAll() {
        for (Layer layer = take(); layer != null; layer = take()) {
            try {
                deliver(new Loaded(layer, layer.volume.index().readLayer(layer.number)));
            } catch (DamagedFileException e) {
                layer.volume.markDamaged();
            } catch (UncheckedIOException e) {
                LOG.debug("Cannot read a filter of identities yet: {}", e.getMessage());
            }
        }
    }

    /** A reader that gets null ends. */
    private synchronized @Nullable Layer take() {
        readers -= unread.isEmpty() ? 1 : 0;
        return unread.poll();
    }

    private synchronized void deliver(Loaded layer) {
        if (closed) {
            layer.memory.free();
        } else {
            loaded.add(layer);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        unread.clear();
        loaded.forEach(layer -> layer.memory.free());
        loaded.clear();
    }
}
