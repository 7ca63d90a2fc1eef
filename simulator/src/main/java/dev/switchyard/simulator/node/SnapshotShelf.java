package dev.switchyard.simulator.node;

import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.LocalSnapshot;
import dev.switchyard.core.restore.StoredFile;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.simulator.world.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns simulated snapshots into files and back. Only control's is bytes. Any other is put on this shelf, and gets a file with its number,
 * and one that its replica's next few snapshots have too, as real ones share their older files.
 */
public final class SnapshotShelf {
    private static final String STATE = "state";
    private static final String SHARED = "shared";
    private static final int INDEXES_THAT_SHARE = 128;

    private record File(String name, String mark, Bytes contents) implements LocalSnapshot.File {
        @Override
        public long length() {
            return contents.length();
        }

        @Override
        public Bytes read(long offset, int length) {
            return new Bytes(contents.array(), contents.offset() + (int) offset, length);
        }
    }

    private record Shelved(Object state, Bytes shared) {}

    private final List<Shelved> shelf = new ArrayList<>();

    LocalSnapshot filesOf(Replica<?> replica, Replica.Snapshot<?> snapshot) {
        if (snapshot.state() instanceof Bytes bytes) {
            return new LocalSnapshot(snapshot.index(), List.of(new File(STATE, "", bytes)));
        }
        String mark = replica.machine.name + " " + snapshot.index() / INDEXES_THAT_SHARE;
        Bytes shared = Bytes.utf8(mark.repeat(3));
        shelf.add(new Shelved(snapshot.state(), shared));
        Bytes number = new Encoder().putVarint(shelf.size() - 1).bytes();
        return new LocalSnapshot(
                snapshot.index(), List.of(new File(STATE, "", number), new File(SHARED, mark, shared)));
    }

    /** Null if the group has no snapshot. */
    public @Nullable Object download(GroupArchive archive, StoredSnapshot snapshot) {
        Map<String, Bytes> files = new HashMap<>();
        for (StoredFile file : archive.files(snapshot)) {
            Encoder contents = new Encoder();
            file.getPiecesList().forEach(piece -> contents.putRaw(archive.read(piece)));
            files.put(file.getName(), contents.bytes());
        }
        Bytes state = files.get(STATE);
        Bytes shared = files.get(SHARED);
        if (state == null || shared == null) {
            return state;
        }
        Shelved shelved = shelf.get(new Decoder(state).getInt());
        if (!Arrays.equals(shelved.shared.copy(), shared.copy())) {
            throw new IllegalStateException("a snapshot has another's file");
        }
        return shelved.state;
    }
}
