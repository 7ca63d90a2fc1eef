package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Words;
import org.jspecify.annotations.Nullable;

/** Holds the data and extensions of events that arrive as bytes to the rules for JSON, and packs them in the same pass. For one thread. */
public final class RestCheck {
    private final RestPacker packer;
    private final EventParser parser = new EventParser();
    private boolean packed;

    public RestCheck() {
        this(new PieceTable(0));
    }

    public RestCheck(PieceTable pieces) {
        packer = new RestPacker(pieces);
    }

    public PieceTable pieces() {
        return packer.pieces;
    }

    /** Why HTTP would have refused the event's data or extensions; otherwise null. */
    public @Nullable String problem(EventReader event) {
        if (event.hasPackedRest()) {
            throw new MalformedException("only a node may pack an event's data"); // A leader trusts it unread.
        }
        int length = event.restLength();
        packed = length > 0
                && length <= RestPacker.MAX_SENT_BYTES
                && !packer.pack(event.array(), event.restOffset(), length).isEmpty();
        return length == 0 || (packed && !packer.hasInterpretedKey) ? null : parse(event);
    }

    /** Appends the event that has just passed, with its rest packed if it can be. */
    public void append(EventReader event, Encoder run) {
        if (!packed) {
            run.putRaw(event.plain());
            return;
        }
        int start = run.size();
        int restFrom = run.putRaw(event.array(), event.offset(), event.restOffset() - event.offset())
                .size();
        byte[] out = run.extend(packer.size() + event.restLength() + Words.COPY_SLACK);
        run.truncate(packer.copyTo(out, start, restFrom));
        event.putSizes(out, start, run.size() - restFrom, true);
    }

    private @Nullable String parse(EventReader event) {
        try {
            return parser.checkRest(new JsonScanner(event.rest()), event);
        } catch (JsonScanner.Broken e) {
            return "the data is " + e.getMessage();
        }
    }
}
