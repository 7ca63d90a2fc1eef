package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of one window in its compact form, as it travels from the ledger's leader to the node that was asked.
 *
 * @param header null while pending, and once expired
 * @param mayLackAdditions whether a job that has added too late computed some of the rows that were asked for
 */
public record WindowRows(
        Window window,
        @Nullable WindowHeader header,
        boolean expired,
        Origin origin,
        List<Bytes> blocks,
        boolean mayLackAdditions) {
    public WindowRows(
            Window window, @Nullable WindowHeader header, boolean expired, Origin origin, List<Bytes> blocks) {
        this(window, header, expired, origin, blocks, false);
    }

    public WindowRows lackingAdditions() {
        return new WindowRows(window, header, expired, origin, blocks, true);
    }

    /** The root's read, completed by the shards' rows as of its header. */
    public WindowRows withParts(List<WindowRows> parts) {
        return parts.stream().anyMatch(WindowRows::expired)
                ? new WindowRows(window, null, true, origin, List.of())
                : withBlocks(
                        parts.stream().flatMap(part -> part.blocks.stream()).toList());
    }

    /** Whether the window has visible rows, here or in shards. */
    public boolean hasRows() {
        return header != null && header.position() > 0;
    }

    private WindowRows withBlocks(List<Bytes> others) {
        return new WindowRows(window, header, expired, origin, others, mayLackAdditions);
    }

    /** It must have its owners if it is final. */
    public WindowView view(@Nullable Epoch owners) {
        return new WindowView(window, header, expired, origin, new Totals(blocks, owners));
    }

    public void write(Encoder out) {
        out.putVarint(window.sizeS()).putSigned(window.startS()).putBoolean(header != null);
        if (header != null) {
            header.write(out);
        }
        out.putBoolean(expired)
                .putString(origin.name())
                .putList(blocks, out::putBytes)
                .putBoolean(mayLackAdditions);
    }

    public static WindowRows read(Decoder in) {
        return new WindowRows(
                new Window(in.getVarint(), in.getSigned()),
                in.getBoolean() ? WindowHeader.read(in) : null,
                in.getBoolean(),
                Origin.valueOf(in.getString()),
                in.getList(Decoder::getBytes),
                in.getBoolean());
    }
}
