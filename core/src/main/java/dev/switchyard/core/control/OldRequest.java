package dev.switchyard.core.control;

import dev.switchyard.protocol.Decoder;

/**
 * An entry of a release up to 0.4, in format 1 or 2. Those logged a change before the rules had seen it, so its replay
 * still runs them. {@code OldLogsTest} holds them to what they did then.
 */
public record OldRequest(Change change) implements ControlEntry {
    static ControlEntry read(Decoder in) {
        Change change = in.getJson(Change.class);
        return change instanceof Change.JarChunk chunk
                ? new JarChunk(chunk.sha256(), chunk.index(), chunk.count())
                : new OldRequest(change);
    }
}
