package dev.switchyard.server.ingest.refused;

import dev.switchyard.conversion.refused.OldStore;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.storage.Folders;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the lists that a release up to 0.4 left on this node to the logs, and then deletes them. */
final class OldLists implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OldLists.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long RETRY_MS = 1_000;

    private final NodeConfig config;
    private final Rpc peers;
    private final Supplier<List<Member>> members;
    private final RemoteLists remote;
    private final IntSupplier logs;
    private final ExecutorService thread = Pools.start("old-refusals", 1, Thread.MIN_PRIORITY);
    private final CompletableFuture<Bytes> handedOver = new CompletableFuture<>();

    OldLists(NodeConfig config, Rpc peers, Supplier<List<Member>> members, RemoteLists remote, IntSupplier logs) {
        this.config = config;
        this.peers = peers;
        this.members = members;
        this.remote = remote;
        this.logs = logs;
    }

    void handOver(RpcRegistry peerPort) {
        peerPort.register(
                IngestProtocol.AWAIT_OLD_REFUSALS,
                request -> handedOver.copy().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        thread.execute(() -> {
            try {
                for (RefusalList list : RefusalList.values()) {
                    insist(list, config.data().resolve(list.stem));
                }
                handedOver.complete(Bytes.EMPTY);
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        });
        thread.shutdown();
    }

    /** The members that may still have refusals which no log has. */
    CompletableFuture<List<String>> holders() {
        List<CompletableFuture<Stream<String>>> asked = members.get().stream()
                .filter(member -> config.charter().predatesClusterVersions())
                .map(member -> peers.call(member.peerAddress(), IngestProtocol.AWAIT_OLD_REFUSALS, TIMEOUT, Bytes.EMPTY)
                        .handle((done, failure) -> failure == null ? Stream.<String>of() : Stream.of(member.name())))
                .toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        all -> asked.stream().flatMap(CompletableFuture::join).toList());
    }

    private void insist(RefusalList list, Path folder) throws InterruptedException {
        for (int attempt = 0; Files.isDirectory(folder); attempt++) {
            try {
                move(list, folder);
            } catch (IOException | RocksDBException | ExecutionException | RuntimeException e) {
                if (attempt % 60 == 0) {
                    LOG.warn("The refused events in {} are not in the logs yet: {}", folder, e.toString());
                }
                Thread.sleep(RETRY_MS);
            }
        }
    }

    private void move(RefusalList list, Path folder)
            throws IOException, RocksDBException, ExecutionException, InterruptedException {
        try {
            long dropped = OldStore.readAll(folder, page -> send(list, page));
            remote.append(0, list, List.of(), dropped, true).get();
        } catch (RocksDBException e) {
            if (!OldStore.isDamage(e)) {
                throw e;
            }
            // Two other nodes have its events, but some may be nowhere else.
            LOG.warn(
                    "A store of refused events is damaged, and is left in {}: {}",
                    rename(folder, "damaged"),
                    e.getMessage());
            return;
        }
        Folders.delete(rename(folder, "moved"));
    }

    private void send(RefusalList list, List<OldStore.Entry> page) throws ExecutionException, InterruptedException {
        Partitioner partitioner = config.charter().settings().partitioner().withLogs(logs.getAsInt());
        Map<Integer, List<Refusal>> byLog = new HashMap<>();
        for (OldStore.Entry entry : page) {
            // A backfill looks for a late event in its own log.
            int log = entry.refusal().isLate()
                    ? partitioner.log(entry.refusal().decoded())
                    : Math.floorMod(RefusalKeys.rank(entry.key()), partitioner.logs());
            byLog.computeIfAbsent(log, none -> new ArrayList<>()).add(entry.refusal());
        }
        CompletableFuture.allOf(byLog.entrySet().stream()
                        .map(some -> remote.append(some.getKey(), list, some.getValue(), 0, true))
                        .toArray(CompletableFuture<?>[]::new))
                .get();
    }

    private static Path rename(Path folder, String why) throws IOException {
        return Files.move(
                folder, folder.resolveSibling(folder.getFileName() + "-" + why + "-" + System.currentTimeMillis()));
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
