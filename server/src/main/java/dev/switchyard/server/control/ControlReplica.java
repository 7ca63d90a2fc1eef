package dev.switchyard.server.control;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.clock.ClusterClock;
import dev.switchyard.core.control.cluster.Charter;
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
import org.jspecify.annotations.Nullable;

/** Runs {@link ControlState} on a replica's log, and a {@link ControlLeaderHost} while the replica leads. Its monitor guards both. */
final class ControlReplica implements ReplicatedMachine {

    private static final String STATE_FILE = "control.state";
    private static final int TRIM_AFTER_ENTRIES = 1024;
    private static final long TRIM_AFTER_BYTES = 16 * 1024 * 1024;

    private final Charter charter;
    private final Replica replica;
    private final LedgerClient ledger;
    private final ChunkShelf shelf;
    private final ClusterClock clock = new ClusterClock();
    private ControlState state;
    private volatile @Nullable ControlLeaderHost term;
    private long trimmedIndex;
    private long untrimmedBytes;

    ControlReplica(Charter charter, Replica replica, LedgerClient ledger, ChunkShelf shelf) {
        this.charter = charter;
        this.replica = replica;
        this.ledger = ledger;
        this.shelf = shelf;
        state = ControlState.founding(charter);
    }

    @Nullable
    ControlLeaderHost term() {
        return term;
    }

    @Override
    public void check(Path file) throws IOException {
        shelf.check(file);
    }

    @Override
    public synchronized void restore(@Nullable Path snapshot, long index) throws IOException {
        leading(false);
        shelf.keepOnly(Set.of());
        if (snapshot == null) {
            state = ControlState.founding(charter);
        } else {
            state = ControlState.restore(
                    charter.settings(), Bytes.of(Files.readAllBytes(snapshot.resolve(STATE_FILE))));
            shelf.loadFrom(snapshot);
        }
        if (state.timeline().timeS() > 0) {
            clock.sawTick(state.timeline().timeS(), Loops.nowMs());
        }
        trimmedIndex = index;
    }

    @Override
    public synchronized void apply(long index, Bytes entry) {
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
            trimmedIndex = index;
            untrimmedBytes = 0;
            var unused = replica.trim(index, this::writeSnapshot);
        }
    }

    @Override
    public synchronized void leading(boolean leading) {
        ControlLeaderHost ended = term;
        if (ended != null) {
            ended.close();
        }
        term = leading ? new ControlLeaderHost(this, charter, state, clock, replica, ledger, shelf) : null;
    }

    @Override
    public synchronized void close(boolean removed) {
        leading(false);
        if (removed) {
            onDisk(() -> shelf.keepOnly(Set.of()));
        }
    }

    private void writeSnapshot(Path folder) throws IOException {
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
