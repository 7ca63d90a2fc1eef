package dev.switchyard.core.rows;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.TreeMap;

/** The rows of several windows of one size. */
public final class WindowTables {
    private final long sizeS;
    private final TreeMap<Long, RowTable> byStart = new TreeMap<>();
    private long memoryBytes;

    public WindowTables(long sizeS) {
        this.sizeS = sizeS;
    }

    /** Adds a block to the window that holds this time. */
    public void add(long timeS, Bytes rows) {
        long startS = Window.containing(sizeS, timeS).startS();
        RowTable table = byStart.get(startS);
        memoryBytes -= table == null ? 0 : table.memoryBytes();
        table = byStart.computeIfAbsent(startS, added -> new RowTable());
        table.addAll(rows);
        memoryBytes += table.memoryBytes();
    }

    /** Adds what another's {@link #encode} made. */
    public void addAll(Bytes encoded) {
        Decoder in = new Decoder(encoded);
        for (int left = in.getInt(); left > 0; left--) {
            add(in.getSigned(), in.getBytes());
        }
    }

    /** The rows of a window of this size or a larger one. They must not be changed. */
    public RowTable of(Window window) {
        if (window.sizeS() == sizeS) {
            return byStart.getOrDefault(window.startS(), new RowTable());
        }
        RowTable merged = new RowTable();
        byStart.subMap(window.startS(), window.endS()).values().forEach(table -> merged.addAll(table.encode()));
        return merged;
    }

    public long memoryBytes() {
        return memoryBytes;
    }

    /** Never empty. */
    public Bytes encode() {
        Encoder out = new Encoder();
        return out.putList(
                        byStart.entrySet(),
                        each -> out.putSigned(each.getKey())
                                .putBytes(each.getValue().encode()))
                .bytes();
    }
}
