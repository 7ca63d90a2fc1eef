package dev.switchyard.storage.identity;

import static org.agrona.UnsafeAccess.UNSAFE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Takes a new file from the page cache to the disk a piece at a time. All replicas write one at the same tick, and synced
 * at once, those would hold up the logs' syncs, and so acks. It promises nothing: it only leaves a real sync little to do.
 * See journal/entry-cost.md.
 */
final class GradualSync {
    static final int PIECE_BYTES = 1 << 20;
    private static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The next files come five seconds after these, so a node that has many first hurries, and then gives up. */
    private static final long RESTS_FOR_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long LASTS_FOR_NS = TimeUnit.MILLISECONDS.toNanos(4_500);

    private final Path file;
    private final long writtenNs = System.nanoTime();

    GradualSync(Path file) {
        this.file = file;
    }

    /** @throws UncheckedIOException if the disk failed to take a piece. No later sync would report that again. */
    void runWhile(BooleanSupplier wanted) {
        MappedByteBuffer pages; // Java has no other way to sync a part of a file.
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            pages = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
        } catch (IOException leftToTheRealSync) {
            return;
        }
        try {
            for (int at = 0; at < pages.limit() && ageNs() < LASTS_FOR_NS && wanted.getAsBoolean(); at += PIECE_BYTES) {
                if (ageNs() < RESTS_FOR_NS) {
                    LockSupport.parkNanos(REST_NS);
                }
                pages.force(at, Math.min(PIECE_BYTES, pages.limit() - at));
            }
        } finally {
            UNSAFE.invokeCleaner(pages); // Or a file that is deleted would keep its room until a collection.
        }
    }

    private long ageNs() {
        return System.nanoTime() - writtenNs;
    }
}
