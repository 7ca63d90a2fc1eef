package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.spill.Run;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The chunks of a commit whose last is still to come. They wait in files, since a commit may be larger than the heap. */
final class StagedCommit {
    private final RowSpace space;
    private final List<Run> chunks = new ArrayList<>();
    private int partition;
    private long attempt;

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

    void add(Commit chunk) {
        Encoder out = new Encoder(chunk.bytes());
        chunk.write(out);
        keep(space.stash(out.bytes()), chunk);
    }

    private void keep(Run stored, Commit chunk) {
        chunks.add(stored);
        partition = chunk.partition();
        attempt = chunk.attempt();
    }

    Source<Commit> chunks() {
        return Source.<Run>of(chunks).map(StagedCommit::load);
    }

    private static Commit load(Run stored) {
        return Commit.read(
                new Decoder(Objects.requireNonNull(stored.everyPage().next()).rows()));
    }

    void discard() {
        chunks.forEach(Run::delete);
    }

    void write(Encoder out) {
        out.putList(chunks, stored -> {
            if (space.hasRowsInline()) {
                load(stored).write(out);
            } else {
                stored.write(out);
            }
        });
    }

    static StagedCommit read(Decoder in, RowSpace space) {
        StagedCommit staged = new StagedCommit(space);
        for (int left = in.getInt(); left > 0; left--) {
            if (space.hasRowsInline()) {
                staged.add(Commit.read(in));
            } else {
                Run stored = Run.read(in, space.files());
                staged.keep(stored, load(stored));
            }
        }
        return staged;
    }
}
