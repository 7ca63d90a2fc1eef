package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.spill.FileRun;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a commit whose last is still to come. Those for which the heap has no room wait in files.
 */
final class StagedCommit {
    /** It has one of the two. */
    private record Kept(@Nullable Chunk onHeap, @Nullable FileRun file) {
        Chunk chunk() {
            return onHeap != null
                    ? onHeap
                    : Chunk.of(Commit.read(new Decoder(Objects.requireNonNull(
                                    Objects.requireNonNull(file).everyPage().next())
                            .rows())));
        }
    }

    private final RowSpace space;
    private final List<Kept> chunks = new ArrayList<>();
    private int partition;
    private long attempt;
    private long heapBytes;

    StagedCommit(RowSpace space) {
        this.space = space;
    }

    int partition() {
        return partition;
    }

    boolean isOf(Commit chunk) {
        return chunk.attempt() == attempt;
    }

    int size() {
        return chunks.size();
    }

    void add(Chunk whole) {
        Commit chunk = whole.commit();
        // Its rows, and their grouped copy.
        long bytes = 2L * chunk.bytes();
        if (space.tryStage(bytes)) {
            heapBytes += bytes;
            keep(new Kept(whole, null), chunk);
        } else {
            Encoder out = new Encoder(chunk.bytes());
            chunk.write(out);
            keep(new Kept(null, space.stash(out.bytes())), chunk);
        }
    }

    private void keep(Kept kept, Commit chunk) {
        chunks.add(kept);
        partition = chunk.partition();
        attempt = chunk.attempt();
    }

    Source<Chunk> chunks() {
        return Source.<Kept>of(chunks).map(Kept::chunk);
    }

    void discard() {
        space.tryStage(-heapBytes);
        chunks.stream().map(Kept::file).filter(Objects::nonNull).forEach(FileRun::delete);
    }

    void write(Encoder out) {
        out.putList(chunks, kept -> {
            if (space.hasRowsInline()) {
                kept.chunk().commit().write(out);
            } else if (kept.file == null) {
                kept.chunk().commit().write(out.putBoolean(true));
            } else {
                kept.file.write(out.putBoolean(false));
            }
        });
    }

    static StagedCommit read(Decoder in, RowSpace space) {
        StagedCommit staged = new StagedCommit(space);
        for (int left = in.getInt(); left > 0; left--) {
            if (space.hasRowsInline() || in.getBoolean()) {
                staged.add(Chunk.of(Commit.read(in)));
            } else {
                Kept kept = new Kept(null, FileRun.read(in, space.files()));
                staged.keep(kept, kept.chunk().commit());
            }
        }
        return staged;
    }
}
