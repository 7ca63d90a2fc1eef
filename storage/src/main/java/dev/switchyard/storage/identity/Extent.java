package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A small checked file that says what a folder's segments stand for.
 *
 * @param forgottenThrough the identities up to this log index are forgotten, and a replay must not add them again
 * @param segments how many a snapshot has. A cache, which may lose files, promises none.
 * @param forgottenThroughS no forgotten event has a later time
 * @param rememberedSinceS the identities that were accepted from this log time on are all there
 * @param upgradedAtS the log time at which an older release, which stored no times, had stopped
 */
record Extent(long forgottenThrough, long segments, long forgottenThroughS, long rememberedSinceS, long upgradedAtS) {
    static final String FILE_NAME = "identities";

    /** Stands for the times that an older release did not store, until they are {@link #dated}. */
    static final long UNKNOWN_S = Long.MAX_VALUE;

    /** Its segments, if it has any, may still be an older release's. */
    static final Extent WHOLE = new Extent(-1, 0, Long.MIN_VALUE, 0, UNKNOWN_S);

    private static final int FORMAT = 2;
    private static final int BYTES = Integer.BYTES + 6 * Long.BYTES + Checksums.BYTES;
    private static final int UNDATED_FORMAT = 1;
    private static final int UNDATED_BYTES = Integer.BYTES + 2 * Long.BYTES + Checksums.BYTES;

    static Extent read(Path folder) {
        Path file = folder.resolve(FILE_NAME);
        try {
            ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
            boolean undated = in.remaining() == UNDATED_BYTES;
            if (!(undated || in.remaining() == BYTES) || in.getInt() != (undated ? UNDATED_FORMAT : FORMAT)) {
                throw new DamageException("it is not in format " + UNDATED_FORMAT + " or " + FORMAT);
            }
            Checksums.check(in.array(), 0, in.limit(), Checksums.UNNUMBERED);
            long forgotten = in.getLong();
            long segments = in.getLong();
            if (!undated) {
                long forgottenS = in.getLong();
                in.getLong(); // Up to release 0.4, what had left memory.
                return new Extent(forgotten, segments, forgottenS, in.getLong(), in.getLong());
            }
            return forgotten < 0
                    ? WHOLE.forSnapshot(forgotten, segments)
                    : new Extent(forgotten, segments, UNKNOWN_S, UNKNOWN_S, UNKNOWN_S);
        } catch (IOException e) {
            throw DamagedFileException.of(file, e);
        }
    }

    /** In place: it needs no new space on a full disk, and ext4 flushes a file that is truncated or renamed over. */
    void write(Path folder) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(FORMAT).putLong(forgottenThrough).putLong(segments).putLong(forgottenThroughS);
        out.putLong(forgottenThrough).putLong(rememberedSinceS).putLong(upgradedAtS);
        Checksums.seal(out.array(), 0, BYTES, Checksums.UNNUMBERED);
        Files.write(folder.resolve(FILE_NAME), out.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    boolean isDated() {
        return upgradedAtS != UNKNOWN_S;
    }

    /** An older release forgot an identity only once both its time and its acceptance were lateness behind. */
    Extent dated(long logTimeS, long latenessS) {
        long boundS = logTimeS - latenessS;
        return new Extent(
                forgottenThrough,
                segments,
                forgottenThroughS == UNKNOWN_S ? boundS : forgottenThroughS,
                rememberedSinceS == UNKNOWN_S ? boundS : rememberedSinceS,
                logTimeS);
    }

    /** After the generations up to that one, which had no event later than that time, are forgotten. */
    Extent forgot(Segment.End end, long latestS) {
        return new Extent(
                end.index(),
                0,
                Math.max(forgottenThroughS, latestS),
                Math.max(rememberedSinceS, end.closedAtS()),
                upgradedAtS);
    }

    /** Without what it says of later log indexes. If those were forgotten, the log must give all of them again. */
    Extent through(long logIndex) {
        return forgottenThrough > logIndex ? WHOLE : this;
    }

    Extent forSnapshot(long logIndex, long count) {
        long forgotten = Math.min(forgottenThrough, logIndex);
        return new Extent(forgotten, count, forgottenThroughS, rememberedSinceS, upgradedAtS);
    }
}
