package dev.switchyard.conversion.control;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the part of control's log that releases up to 0.4 wrote. It ends at the same entry on every replica, so all
 * {@link #convert} the same state, whichever snapshot each began from. No file is rewritten, so a kill needs no care.
 */
public final class OlderControl {
    /** Of 0.4's entries and of its snapshots. */
    private static final int LAST_FORMAT = 2;

    private final ControlState state;

    private OlderControl(ControlState state) {
        this.state = state;
    }

    /**
     * Null if no older entry can follow.
     *
     * @param snapshot null at the start of the log
     */
    public static @Nullable OlderControl from(Charter charter, @Nullable Bytes snapshot) {
        if (snapshot == null) {
            return charter.predatesClusterVersions() ? new OlderControl(ControlState.founding(charter)) : null;
        }
        return wrote(snapshot) ? new OlderControl(ControlState.restore(charter.settings(), snapshot)) : null;
    }

    public static boolean wrote(Bytes entryOrSnapshot) {
        return new Decoder(entryOrSnapshot).getByte() <= LAST_FORMAT;
    }

    /** @param shelf stores a chunk of a jar */
    public void replay(Bytes entry, BiConsumer<ControlEntry.JarChunk, Bytes> shelf) {
        Decoder in = new Decoder(entry);
        Change change = Change.read(in);
        if (change instanceof Change.JarChunk chunk) {
            shelf.accept(new ControlEntry.JarChunk(chunk.sha256(), chunk.index(), chunk.count()), in.getRest());
        }
        state.apply(change);
    }

    /** Call it after the last older entry. A state of 0.3 or earlier first gets what 0.4's leader would have given it. */
    public dev.switchyard.core.control.ControlState convert() {
        state.apply(new Change.Upgrade());
        return inTodaysTypes();
    }

    dev.switchyard.core.control.ControlState inTodaysTypes() {
        ObjectNode json = new Decoder(state.snapshot())
                .expectFormat(LAST_FORMAT, LAST_FORMAT, "control's snapshot")
                .getJson(ObjectNode.class);
        // Otherwise the next format only adds fields, and each has a meaning when it is absent.
        json.remove("upgraded");
        Bytes snapshot = new Encoder().putByte(LAST_FORMAT + 1).putJson(json).bytes();
        return dev.switchyard.core.control.ControlState.restore(state.settings, snapshot);
    }
}
