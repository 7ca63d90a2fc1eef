package dev.switchyard.core.level;

import dev.switchyard.protocol.Bytes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The levels that held at some boundaries of the largest windows, as earlier reads found them. They only save later reads
 * from going through all of history, so any may be lost. Any thread may call it.
 */
public interface LevelCheckpoints {
    /** @param tenant null for all in the bucket */
    record Scope(int bucket, @Nullable String tenant) {}

    /** @param blocks shows them to a visitor, or throws {@link dev.switchyard.core.spill.RowsGoneException} */
    record Stored(long atS, Corrected corrected, long bytes, Consumer<Consumer<Bytes>> blocks) {}

    /** One that is closed unfinished leaves nothing. */
    interface Writer extends AutoCloseable {
        void append(Bytes block);

        void finish();

        @Override
        void close();
    }

    /** The latest that is no later than this, and no larger. */
    @Nullable
    Stored find(Scope scope, long latestS, long mostBytes);

    Writer create(Scope scope, long atS, Corrected corrected);
}
