package dev.switchyard.core.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** An entry of control's log. Each says what has happened, so {@link ControlState#replay} needs no rule. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "entry")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ControlEntry.Tick.class, name = "tick"),
    @JsonSubTypes.Type(value = ControlEntry.Barrier.class, name = "barrier"),
    @JsonSubTypes.Type(value = ControlEntry.JarChunk.class, name = "jar_chunk"),
    @JsonSubTypes.Type(value = Decision.class, name = "decision")
})
public sealed interface ControlEntry permits ControlEntry.Tick, ControlEntry.Barrier, ControlEntry.JarChunk, Decision {
    int FORMAT = 3;

    /** @param floors null while there is no inbox. They hold even if the tick is void. */
    record Tick(long timeS, @Nullable Floors floors) implements ControlEntry {
        public Tick(long timeS) {
            this(timeS, null);
        }
    }

    /** Changes nothing. A leader that sees its own applied knows that it has applied all before it. */
    record Barrier(long mark) implements ControlEntry {}

    /** The chunk's bytes follow in the entry. They are the host's to store. */
    record JarChunk(String sha256, int index, int count) implements ControlEntry {}

    default Bytes encode() {
        return encode(Bytes.EMPTY);
    }

    default Bytes encode(Bytes attachment) {
        return new Encoder().putByte(FORMAT).putJson(this).putRaw(attachment).bytes();
    }

    /** Leaves the decoder at the attachment. */
    static ControlEntry read(Decoder in) {
        return in.expectFormat(FORMAT, "a control entry").getJson(ControlEntry.class);
    }
}
