package dev.switchyard.server.control;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns control's snapshot and entries from an archive into the snapshot with which a restored cluster starts. */
public final class LoadedControl {
    private final Revival revival;
    private final ChunkShelf shelf;
    private final ControlState state;

    /**
     * @param snapshot null if the cut has none
     * @param chunks a folder of its own, on the same file system
     */
    public LoadedControl(Revival revival, @Nullable Path snapshot, Path chunks) throws IOException {
        this.revival = revival;
        Charter lost = revival.lostCharter();
        shelf = new ChunkShelf(chunks);
        shelf.keepOnly(Set.of());
        if (snapshot == null) {
            state = ControlState.founding(lost);
        } else {
            shelf.loadFrom(snapshot);
            state = ControlState.restore(
                    lost.settings(), Bytes.of(Files.readAllBytes(snapshot.resolve(ControlReplica.STATE_FILE))));
        }
    }

    public void replay(Bytes entry) throws IOException {
        Decoder in = new Decoder(entry);
        ControlEntry read = ControlEntry.read(in);
        if (read instanceof ControlEntry.JarChunk chunk) {
            shelf.put(chunk, in.getRest());
        }
        state.replay(read);
    }

    /** Call it once, after the last entry. */
    public void finish(Map<String, Grant> tokens, Path into) throws IOException {
        state.replay(revival.controlEntry(state, tokens));
        ControlReplica.writeSnapshot(state, shelf, into);
    }
}
