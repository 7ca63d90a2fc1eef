package dev.switchyard.server.ledger;

import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The ledger's unsealed state in a snapshot: a file of length-prefixed frames. Most of it is runs of rows that never
 * change. Each is written once, into a pack that later snapshots link, so snapshots can be frequent and replays short.
 */
final class LedgerSnapshot {
    private static final String FILE = "state";
    private static final String PACK = "frames-";

    /** In place of a length. The frame's place follows. */
    private static final int PACKED = -1;

    private static final int LEAST_PACKED_BYTES = 64 * 1024;

    private record Place(long pack, long offset) {}

    private final Path packs;

    /** By the identity of a frame's array. */
    private final Map<byte[], Place> places = new WeakHashMap<>();

    private final Map<Long, Long> packBytes = new HashMap<>();
    private long nextPack;

    /** @param packs a new folder, on the snapshots' file system */
    LedgerSnapshot(Path packs) throws IOException {
        this.packs = Files.createDirectories(packs);
    }

    private static boolean isPacked(Bytes frame) {
        return frame.length() >= LEAST_PACKED_BYTES && frame.length() == frame.array().length;
    }

    /** What every snapshot has to write anew. */
    static long unpackedBytes(List<Bytes> frames) {
        return frames.stream()
                .filter(frame -> !isPacked(frame))
                .mapToLong(Bytes::length)
                .sum();
    }

    /** One call at a time. */
    void write(Path folder, List<Bytes> frames) throws IOException {
        List<byte[]> packed = frames.stream()
                .filter(LedgerSnapshot::isPacked)
                .map(Bytes::array)
                .toList();
        dropSparsePacks(packed);
        pack(packed.stream().filter(frame -> !places.containsKey(frame)).toList());
        for (long pack : packBytes.keySet()) {
            Files.createLink(folder.resolve(PACK + pack), packs.resolve(PACK + pack));
        }
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(folder.resolve(FILE))))) {
            for (Bytes frame : frames) {
                if (isPacked(frame)) {
                    Place place = Objects.requireNonNull(places.get(frame.array()));
                    out.writeInt(PACKED);
                    out.writeLong(place.pack);
                    out.writeLong(place.offset);
                    out.writeInt(frame.length());
                } else {
                    out.writeInt(frame.length());
                    out.write(frame.array(), frame.offset(), frame.length());
                }
            }
        }
    }

    /** A start checks all that a snapshot links, so a pack goes once two thirds of it are no longer needed. */
    private void dropSparsePacks(List<byte[]> needed) throws IOException {
        Map<Long, Long> neededBytes = new HashMap<>();
        for (byte[] frame : needed) {
            Place place = places.get(frame);
            if (place != null) {
                neededBytes.merge(place.pack, (long) frame.length, Long::sum);
            }
        }
        for (Map.Entry<Long, Long> pack : Map.copyOf(packBytes).entrySet()) {
            if (neededBytes.getOrDefault(pack.getKey(), 0L) < pack.getValue() / 3) {
                Files.delete(packs.resolve(PACK + pack.getKey()));
                packBytes.remove(pack.getKey());
            }
        }
        places.values().removeIf(place -> !packBytes.containsKey(place.pack));
    }

    private void pack(List<byte[]> frames) throws IOException {
        if (frames.isEmpty()) {
            return;
        }
        long pack = nextPack++;
        long bytes = 0;
        try (OutputStream out = Files.newOutputStream(packs.resolve(PACK + pack))) {
            for (byte[] frame : frames) {
                out.write(frame);
                places.put(frame, new Place(pack, bytes));
                bytes += frame.length;
            }
        }
        packBytes.put(pack, bytes);
    }

    /** Returns the size of what was not packed. */
    static long read(Path folder, Consumer<Supplier<Bytes>> state) throws IOException {
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(folder.resolve(FILE))))) {
            state.accept(() -> {
                try {
                    return Bytes.of(readFrame(folder, in));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        return Files.size(folder.resolve(FILE));
    }

    private static byte[] readFrame(Path folder, DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length != PACKED) {
            byte[] frame = new byte[length];
            in.readFully(frame);
            return frame;
        }
        try (RandomAccessFile pack =
                new RandomAccessFile(folder.resolve(PACK + in.readLong()).toFile(), "r")) {
            pack.seek(in.readLong());
            byte[] frame = new byte[in.readInt()];
            pack.readFully(frame);
            return frame;
        }
    }
}
