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
    private static final long SYNC_MS = 1_000;

    private final Path folder;
    private final long maxBytes;
    private final ScheduledExecutorService loop = Loops.start("refusals");
    private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong skipped = new AtomicLong();
    private final Semaphore reads = new Semaphore(MAX_READS);
    /** Opened by the first refusal or listing that needs it: most nodes never do. */
    private @Nullable RefusalStore store;

    private boolean syncDue;
    private boolean failing;

    private record Queued(RefusalBatch batch, int own, CompletableFuture<Void> written) {}

    RefusalKeeper(Path folder, long maxBytes) {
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
     * Completes once the write has been tried.
     *
     * @param own how many of the refusals this node made itself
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
            sync();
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
            syncSoon();
        } catch (IOException | RocksDBException | RuntimeException e) {
            skipped.addAndGet(newlySkipped + own);
            complain(e);
        }
        for (Queued queued : batch) {
            queuedBytes.addAndGet(-queued.batch.message().length());
            queued.written.complete(null);
        }
    }

    private void syncSoon() {
        if (!syncDue) {
            syncDue = true;
            loop.schedule(this::sync, SYNC_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void sync() {
        syncDue = false;
        try {
            if (store != null) {
                store.sync();
            }
        } catch (RocksDBException e) {
            complain(e);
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
            return Files.exists(folder)
                    ? open().read(query, skipped.get())
                    : new RefusalPage(List.of(), false, skipped.get());
        } catch (IOException | RocksDBException e) {
            throw new RpcException(RpcException.Kind.FAILED, "cannot read the refused events: " + e.getMessage());
        }
    }

    private RefusalStore open() throws IOException, RocksDBException {
        if (store == null) {
            store = RefusalStore.open(folder, maxBytes);
        }
        return store;
    }

    private void complain(Exception failure) {
        if (!failing) {
            LOG.warn("Refused events are not being kept in {}", folder, failure);
        }
        failing = true;
        // After a failed write RocksDB stays read-only until it is opened again.
        closeStore();
    }

    private void closeStore() {
        if (store != null) {
            store.close();
            store = null;
        }
    }
}
