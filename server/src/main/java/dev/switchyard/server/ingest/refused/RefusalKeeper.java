package dev.switchyard.server.ingest.refused;

import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads one list of refusals on this node, on a thread of its own. What it cannot keep, it counts. */
final class RefusalKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalKeeper.class);
    private static final long MAX_QUEUED_BYTES =
            Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 32);
    private static final int MAX_READS = 16;

    private final Path folder;
    private final String self;
    private final long maxBytes;
    private final Runnable onLoss;
    private final LongConsumer onWrites;
    private final ScheduledExecutorService loop = Loops.start("refusals");
    private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong skipped = new AtomicLong();
    private final Semaphore reads = new Semaphore(MAX_READS);
    /** Opened by the first refusal or listing that needs it: most nodes never do. */
    private @Nullable RefusalStore store;

    private boolean failing;

    private record Queued(RefusalBatch batch, int own, CompletableFuture<Void> written) {}

    /**
     * @param onLoss runs once a damaged store has been set aside
     * @param onWrites is told how many writes the store has had, before each read or write is answered
     */
    RefusalKeeper(Path folder, String self, long maxBytes, Runnable onLoss, LongConsumer onWrites) {
        this.onWrites = onWrites;
        this.self = self;
        this.onLoss = onLoss;
        this.folder = folder;
        this.maxBytes = maxBytes;
    }

    /** How many more bytes may be queued. */
    long room() {
        return MAX_QUEUED_BYTES - queuedBytes.get();
    }

    /** The room that can be used without costing a refusal its place. */
    long spareRoom() {
        return room() - MAX_QUEUED_BYTES * 3 / 4;
    }

    /**
     * Completes once the refusals are on disk, and fails if they cannot be written.
     *
     * @param own as in {@link RefusalStore#add}
     */
    CompletableFuture<Void> add(RefusalBatch batch, int own) {
        Queued queued = new Queued(batch, own, new CompletableFuture<>());
        queuedBytes.addAndGet(batch.message().length());
        queue.add(queued);
        loop.execute(this::write);
        return queued.written;
    }

    void skip(int refusals) {
        skipped.addAndGet(refusals);
    }

    @Override
    public void close() {
        loop.execute(() -> {
            loop.shutdown();
            write();
            closeStore();
        });
        try {
            boolean unused = loop.awaitTermination(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void write() {
        List<Queued> batch = new ArrayList<>();
        if (queue.drainTo(batch) == 0) {
            return;
        }
        long newlySkipped = skipped.getAndSet(0);
        int own = batch.stream().mapToInt(Queued::own).sum();
        try {
            open().add(
                            batch.stream()
                                    .flatMap(queued -> queued.batch.refusals().stream())
                                    .toList(),
                            own,
                            newlySkipped);
            failing = false;
            onWrites.accept(open().writes());
            batch.forEach(queued -> queued.written.complete(null));
        } catch (IOException | RocksDBException | RuntimeException e) {
            skipped.addAndGet(newlySkipped + own);
            RpcException failure = failed(e);
            batch.forEach(queued -> queued.written.completeExceptionally(failure));
        }
        batch.forEach(queued -> queuedBytes.addAndGet(-queued.batch.message().length()));
    }

    /** Completes once this node has on disk what another node's entries say. */
    CompletableFuture<Void> merge(List<RefusalPage.Entry> entries) {
        return entries.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> mergeNow(entries), loop);
    }

    private void mergeNow(List<RefusalPage.Entry> entries) {
        try {
            open().merge(entries);
            onWrites.accept(open().writes());
        } catch (IOException | RocksDBException e) {
            throw failed(e);
        }
    }

    CompletableFuture<RefusalPage> read(RefusalQuery query) {
        if (!reads.tryAcquire()) {
            throw new RpcException(RpcException.Kind.FAILED, "too many listings of refused events are running");
        }
        return CompletableFuture.supplyAsync(() -> readNow(query), loop)
                .whenComplete((page, failure) -> reads.release());
    }

    private RefusalPage readNow(RefusalQuery query) {
        try {
            if (!Files.exists(folder)) {
                onWrites.accept(0);
                return new RefusalPage(List.of(), null, skipped.get());
            }
            return open().read(query, skipped.get());
        } catch (IOException | RocksDBException e) {
            throw failed(e);
        }
    }

    private RefusalStore open() throws IOException, RocksDBException {
        if (store == null) {
            store = RefusalStore.open(folder, self, maxBytes, onLoss);
            onWrites.accept(store.writes());
        }
        return store;
    }

    private RpcException failed(Exception cause) {
        if (!failing) {
            LOG.warn("The refused events in {} cannot be read or written", folder, cause);
        }
        failing = true;
        // After a failed write RocksDB stays read-only until it is opened again.
        closeStore();
        if (RefusalStore.isDamage(cause)) {
            try {
                RefusalStore.setAside(folder, cause);
                onLoss.run();
            } catch (IOException e) {
                LOG.warn("The damaged store {} cannot be set aside", folder, e);
            }
        }
        return new RpcException(RpcException.Kind.FAILED, "the store of refused events failed: " + cause.getMessage());
    }

    private void closeStore() {
        if (store != null) {
            store.close();
            store = null;
        }
    }
}
