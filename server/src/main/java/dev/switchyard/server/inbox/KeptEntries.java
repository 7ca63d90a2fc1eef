package dev.switchyard.server.inbox;

import dev.switchyard.core.inbox.InboxState;
import dev.switchyard.core.inbox.Sieve;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's {@link InboxState}, and the disk under it: its log, and the {@link Leftovers} of what came before. It lasts from one
 * restore to the next, and lives on the inboxes' loop.
 */
final class KeptEntries {
    private static final Logger LOG = LoggerFactory.getLogger(KeptEntries.class);
    private static final String STATE_FILE = "inbox.state";

    /** Each trim syncs a few files. */
    private static final long TRIM_EVERY_MS = 5000;

    /** An election or a restart needs no sifting. With the half minute of a log's file, copies still go within two minutes. */
    private static final long SIFT_AFTER_S = Long.getLong("switchyard.inboxSiftAfterS", 20);

    private static final long MOST_SIFTED_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 128);

    final InboxState state;

    private final Replica replica;
    private final InboxService node;
    private final Leftovers leftovers;
    private CompletableFuture<?> sifting = CompletableFuture.completedFuture(null);
    private long trimAtMs;

    /** It blocks, and may be called on any thread. */
    KeptEntries(Replica replica, InboxService node, @Nullable Path snapshot, long index) throws IOException {
        this.replica = replica;
        this.node = node;
        leftovers = new Leftovers(node.newFolder());
        state = snapshot == null
                ? new InboxState()
                : new InboxState(
                        new InboxState.TrimPoint(index, Bytes.of(Files.readAllBytes(snapshot.resolve(STATE_FILE)))));
        if (snapshot != null) {
            leftovers.restore(snapshot, state::recall);
        }
    }

    static void writeState(Bytes state, Path snapshot) throws IOException {
        Files.write(snapshot.resolve(STATE_FILE), state.copy());
    }

    /** Call it about once a second. */
    void shrink() {
        if (sifting.isDone()) {
            Sieve sieve = new Sieve(node.link.timeline(), node.link.hold().knownFloors(), node.settings);
            List<Long> indexes = state.toSift(sieve, SIFT_AFTER_S, MOST_SIFTED_BYTES);
            if (!indexes.isEmpty()) {
                sifting = CompletableFuture.supplyAsync(() -> sift(indexes, sieve), node.files)
                        .thenAcceptAsync(state::sifted, node.loop);
            }
        }
        InboxState.TrimPoint point = Loop.nowMs() < trimAtMs
                ? null
                : state.takeTrimPoint(node.link.hold().knownFloors());
        if (point != null) {
            trimAtMs = Loop.nowMs() + TRIM_EVERY_MS;
            long firstIndex = state.firstKeptIndex();
            var unused = replica.trim(point.index(), snapshot -> {
                writeState(point.snapshot(), snapshot);
                leftovers.keepIn(snapshot, firstIndex, point.index());
            });
        }
    }

    /** Empty if that fails. */
    private NavigableMap<Long, Bytes> sift(List<Long> indexes, Sieve sieve) {
        NavigableMap<Long, Bytes> left = new TreeMap<>();
        try {
            List<Bytes> entries = readLog(indexes, new ArrayList<>());
            for (int i = 0; i < entries.size(); i++) {
                left.put(indexes.get(i), sieve.leftoverOf(entries.get(i)));
            }
            leftovers.add(left);
            return left;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot sift {}, and will try again: {}", replica.status().group(), e.toString());
            return new TreeMap<>();
        }
    }

    /** It blocks, and may be called on any thread. Empty if that fails. */
    List<Bytes> read(List<Long> indexes) {
        try {
            List<Bytes> found = new ArrayList<>();
            leftovers.read(indexes, found);
            return readLog(indexes, found);
        } catch (Leftovers.Damage e) {
            replica.damaged(e.toString());
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "Cannot read {} back, and will try again: {}",
                    replica.status().group(),
                    e.toString());
        }
        return List.of();
    }

    /** Adds those that are not found yet. */
    private List<Bytes> readLog(List<Long> indexes, List<Bytes> found) throws IOException {
        while (found.size() < indexes.size()) {
            int before = found.size();
            for (Replica.Entry entry : replica.read(indexes.get(before), Replica.GATHERED_BYTES)) {
                if (found.size() < indexes.size() && entry.index() == indexes.get(found.size())) {
                    found.add(entry.bytes());
                }
            }
            if (found.size() == before) {
                throw new IOException("the log lacks entry " + indexes.get(before));
            }
        }
        return found;
    }

    /** The snapshots keep their own links. */
    void close() {
        var unused = sifting.whenCompleteAsync(
                (done, failure) -> {
                    try {
                        leftovers.delete();
                    } catch (IOException e) {
                        LOG.warn("An inbox's files stay until this node next starts: {}", e.toString());
                    }
                },
                node.files);
    }
}
