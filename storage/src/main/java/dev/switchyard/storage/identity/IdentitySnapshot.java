package dev.switchyard.storage.identity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that make up a store's part of a snapshot. They may be thousands, so any thread may use it. Until it is
 * closed, the store deletes no file.
 */
public final class IdentitySnapshot implements AutoCloseable {
    private final List<Segment> segments;
    private final List<Path> indexes;
    private final Extent extent;
    private final SegmentWriter writer;

    IdentitySnapshot(List<Segment> segments, List<Path> indexes, Extent extent, SegmentWriter writer) {
        this.segments = segments;
        this.indexes = indexes;
        this.extent = extent;
        this.writer = writer;
        writer.hold();
    }

    /** Hard-links the files, without syncing them. */
    public void writeTo(Path flatFolder) throws IOException {
        writer.flush();
        for (Segment segment : segments) {
            segment.linkInto(flatFolder);
        }
        for (Path file : indexes) {
            Files.createLink(flatFolder.resolve(file.getFileName()), file);
        }
        extent.write(flatFolder);
    }

    /** Reads the identities at that place, or at the next that has any; null if there are no more. */
    public @Nullable IdentityPage page(IdentityPage.Place from) throws IOException {
        writer.flush();
        return IdentityPage.read(segments, from);
    }

    @Override
    public void close() {
        writer.release();
    }
}
