package dev.switchyard.server.audit;

import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.SpilledWindows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.partition.FeedThread;
import dev.switchyard.server.partition.Recomputation;
import dev.switchyard.server.partition.Replay;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The rows of one log's sweep, on their way to a file and then in it. Any thread may call it. */
public final class SweptRows implements Recomputation.Gatherer, AutoCloseable {
    private final SpilledWindows.Writer writer;
    private volatile BooleanSupplier hasRoom = () -> true;
    private volatile @Nullable SpilledWindows finished;
    private volatile long readS;
    private boolean isClosed;

    SweptRows(Replay replay, RowFiles files) {
        writer = new SpilledWindows.Writer(replay.scope().window(), replay.grainS(), files);
    }

    /** @param spanS the log time that is read for them */
    void comeThrough(FeedThread loop, long spanS) {
        hasRoom = loop::hasRoom;
        readS = spanS;
    }

    @Override
    public boolean hasRoom() {
        return hasRoom.getAsBoolean();
    }

    @Override
    public synchronized boolean add(long windowStartS, Bytes rows) {
        if (!isClosed) {
            writer.add(windowStartS, rows);
        }
        return true;
    }

    @Override
    public synchronized Bytes result() {
        if (!isClosed) {
            finished = writer.finish();
            writer.close();
        }
        return Bytes.EMPTY;
    }

    SpilledWindows finished() {
        return Objects.requireNonNull(finished);
    }

    long readS() {
        return readS;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        writer.close();
        if (finished != null) {
            finished().close();
        }
    }
}
