package dev.switchyard.server.ingest.late;

import dev.switchyard.client.internal.IngestProtocol;
import dev.switchyard.client.internal.Loops;
import dev.switchyard.client.internal.PartitionIngress;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.ingest.late.LateStore.Refusal;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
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

/** Keeps what this node's partitions refuse as too late. Trouble with the store never changes a verdict. */
public final class LateKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LateKeeper.class);
    private static final long MAX_QUEUED_BYTES = 32L << 20;
    private static final int MAX_READS = 16;
    private static final long MAX_VERDICT_DELAY_MS = 200;
    private static final long SYNC_MS = 1_000;

    private final Path folder;
    private final long maxBytes;
    private final ScheduledExecutorService loop = Loops.start("late-events");
    private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong skipped = new AtomicLong();
    private final Semaphore reads = new Semaphore(MAX_READS);
    /** Opened by the first late event or listing that needs it: most nodes never do. */
    private @Nullable LateStore store;

    private boolean syncDue;
    private boolean failing;

    private record Queued(Refusal refusal, int count, Runnable kept) {}

    public LateKeeper(Path folder, long maxBytes) {
        this.folder = folder;
        this.maxBytes = maxBytes;
    }

    /** A refusal is answered once it is in the store, so that whoever hears of it can list it. */
    public PartitionIngress around(PartitionIngress ingress) {
        return (partition, events) -> ingress.submit(partition, events).thenCompose(verdicts -> keep(events, verdicts));
    }

    public void serve(RpcRegistry peerPort) {
        peerPort.register(
                IngestProtocol.LIST_LATE,
                request -> read(LateQuery.decode(request)).thenApply(LatePage::encode));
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

    private CompletableFuture<Verdicts> keep(Bytes events, Verdicts verdicts) {
        int count = 0;
        for (byte code : verdicts.codes()) {
            count += Verdict.of(code) == Verdict.TOO_LATE ? 1 : 0;
        }
        if (count == 0 || queuedBytes.get() > MAX_QUEUED_BYTES) {
            skipped.addAndGet(count);
            return CompletableFuture.completedFuture(verdicts);
        }
        Bytes late = lateOnes(events, verdicts);
        CompletableFuture<Verdicts> answer = new CompletableFuture<>();
        queuedBytes.addAndGet(late.length());
        queue.add(new Queued(new Refusal(verdicts.loggedAtS(), late), count, () -> answer.complete(verdicts)));
        loop.execute(this::write);
        return answer.completeOnTimeout(verdicts, MAX_VERDICT_DELAY_MS, TimeUnit.MILLISECONDS);
    }

    private static Bytes lateOnes(Bytes events, Verdicts verdicts) {
        Encoder late = new Encoder();
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {
            if (verdicts.get(index) == Verdict.TOO_LATE) {
                late.putRaw(event.array(), event.offset(), event.length());
            }
        }
        return late.bytes();
    }

    private void write() {
        List<Queued> batch = new ArrayList<>();
        if (queue.drainTo(batch) == 0) {
            return;
        }
        long newlySkipped = skipped.getAndSet(0);
        try {
            open().add(batch.stream().map(Queued::refusal).toList(), newlySkipped);
            failing = false;
            syncSoon();
        } catch (IOException | RocksDBException | RuntimeException e) {
            skipped.addAndGet(
                    newlySkipped + batch.stream().mapToLong(Queued::count).sum());
            complain(e);
        }
        for (Queued queued : batch) {
            queuedBytes.addAndGet(-queued.refusal.events().length());
            queued.kept.run();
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

    private CompletableFuture<LatePage> read(LateQuery query) {
        if (!reads.tryAcquire()) {
            throw new RpcException(RpcException.Kind.FAILED, "too many listings of late events are running");
        }
        return CompletableFuture.supplyAsync(() -> readNow(query), loop)
                .whenComplete((page, failure) -> reads.release());
    }

    private LatePage readNow(LateQuery query) {
        try {
            return Files.exists(folder)
                    ? open().read(query, skipped.get())
                    : new LatePage(List.of(), false, skipped.get());
        } catch (IOException | RocksDBException e) {
            throw new RpcException(RpcException.Kind.FAILED, "cannot read the late events: " + e.getMessage());
        }
    }

    private LateStore open() throws IOException, RocksDBException {
        if (store == null) {
            store = LateStore.open(folder, maxBytes);
        }
        return store;
    }

    private void complain(Exception failure) {
        if (!failing) {
            LOG.warn("Refused late events are not being kept in {}", folder, failure);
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
