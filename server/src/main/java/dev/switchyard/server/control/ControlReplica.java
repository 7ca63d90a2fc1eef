package dev.switchyard.server.control;

import dev.switchyard.conversion.control.OlderControl;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.transport.Loops;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs {@link ControlState} on a replica's log, and a {@link ControlLeaderHost} while the replica leads. Its monitor guards both. */
final class ControlReplica implements ReplicatedMachine {

    static final String STATE_FILE = "control.state";
    private static final int TRIM_AFTER_ENTRIES = 1024;
    private static final long TRIM_AFTER_BYTES = 16 * 1024 * 1024;
    private static final Executor IN_A_MOMENT = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final Charter charter;
    private final Replica replica;
    private final LedgerClient ledger;
    private final ChunkShelf shelf;
    private final ClusterClock clock;
    private ControlState state;
    private volatile @Nullable ControlLeaderHost term;
    private long trimmedIndex;
    private long appliedIndex;
    private long untrimmedBytes;
    private boolean leads;

    /** Stands in for the state until the log has an entry of this release. There is no term meanwhile. */
    private @Nullable OlderControl older;

    ControlReplica(Charter charter, Replica replica, LedgerClient ledger, ChunkShelf shelf) {
        this.charter = charter;
        this.replica = replica;
        this.ledger = ledger;
        this.shelf = shelf;
        clock = new ClusterClock(charter.settings());
        state = ControlState.founding(charter);
    }

    @Nullable
    ControlLeaderHost term() {
        return term;
    }

    CompletableFuture<Reading> reading() {
        return replica.confirmLeading().thenApplyAsync(confirmed -> readingNow());
    }

    private synchronized Reading readingNow() {
        return Reading.of(appliedIndex, state);
    }

    @Override
    public void check(Path file) throws IOException {
        shelf.check(file);
    }

    @Override
    public synchronized void restore(@Nullable Path snapshot, long index) throws IOException {
        leading(false);
        shelf.keepOnly(Set.of());
        Bytes stored = null;
        if (snapshot != null) {
            stored = Bytes.of(Files.readAllBytes(snapshot.resolve(STATE_FILE)));
            shelf.loadFrom(snapshot);
        }
        older = OlderControl.from(charter, stored);
        if (older == null) {
            beginWith(
                    stored == null ? ControlState.founding(charter) : ControlState.restore(charter.settings(), stored));
        }
        appliedIndex = index;
        trimmedIndex = index;
    }

    private void beginWith(ControlState first) {
        state = first;
        if (state.timeS() > 0) {
            clock.sawTick(state.timeS(), Loops.nowMs());
        }
    }

    @Override
    public synchronized void apply(long index, Bytes entry) {
        appliedIndex = index;
        if (older == null) {
            replay(index, entry);
        } else if (OlderControl.wrote(entry)) {
            older.replay(entry, (chunk, bytes) -> onDisk(() -> shelf.put(chunk, bytes)));
        } else {
            beginWith(older.convert());
            older = null;
            replay(index, entry);
            trim(index);
            leading(leads);
        }
    }

    private void replay(long index, Bytes entry) {
        Decoder in = new Decoder(entry);
        ControlEntry read = ControlEntry.read(in);
        if (read instanceof ControlEntry.JarChunk chunk) {
            onDisk(() -> shelf.put(chunk, in.getRest()));
        }
        long beforeS = state.timeS();
        state.replay(read);
        ControlLeaderHost leading = term;
        if (leading != null) {
            leading.applied(read);
        } else if (state.timeS() > beforeS) {
            clock.sawTick(state.timeline().timeS(), Loops.nowMs());
        }
        untrimmedBytes += entry.length();
        if (index - trimmedIndex >= TRIM_AFTER_ENTRIES || untrimmedBytes >= TRIM_AFTER_BYTES) {
            trim(index);
        }
    }

    private void trim(long index) {
        trimmedIndex = index;
        untrimmedBytes = 0;
        var unused = replica.trim(index, this::writeSnapshot);
    }

    @Override
    public synchronized void leading(boolean leading) {
        ControlLeaderHost ended = term;
        if (ended != null) {
            ended.close();
        }
        leads = leading;
        term = leading && older == null
                ? new ControlLeaderHost(this, charter, state, clock, replica, ledger, shelf)
                : null;
        endOlderLog();
    }

    /** Only an entry after them shows every replica where the older ones end. */
    private synchronized void endOlderLog() {
        if (leads && older != null) {
            var unused = replica.append(new ControlEntry.Barrier(0).encode())
                    .exceptionallyAsync(
                            failure -> {
                                endOlderLog();
                                return null;
                            },
                            IN_A_MOMENT);
        }
    }

    @Override
    public synchronized void close(boolean removed) {
        leading(false);
        if (removed) {
            onDisk(() -> shelf.keepOnly(Set.of()));
        }
    }

    private void writeSnapshot(Path folder) throws IOException {
        writeSnapshot(state, shelf, folder);
    }

    static void writeSnapshot(ControlState state, ChunkShelf shelf, Path folder) throws IOException {
        Files.write(folder.resolve(STATE_FILE), state.snapshot().copy());
        shelf.keepOnly(state.jars());
        shelf.saveTo(folder);
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private static void onDisk(DiskWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
