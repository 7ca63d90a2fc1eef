package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Parts a block's rows by a number, as {@link RowSorter} takes them. */
public final class RowGroups {
    private final @Nullable Encoder[] byGroup;

    public RowGroups(int groups) {
        byGroup = new Encoder[groups];
    }

    public void split(Bytes block, ToIntFunction<RowReader> groupOf, ObjIntConsumer<Bytes> receiver) {
        BitSet used = new BitSet();
        for (RowReader row = new RowReader(block); row.next(); ) {
            int group = groupOf.applyAsInt(row);
            used.set(group);
            row.copyTo(of(group));
        }
        used.stream().forEach(group -> {
            receiver.accept(of(group).bytes(), group);
            byGroup[group] = null;
        });
    }

    private Encoder of(int group) {
        Encoder rows = byGroup[group];
        if (rows == null) {
            rows = new Encoder();
            byGroup[group] = rows;
        }
        return rows;
    }
}
