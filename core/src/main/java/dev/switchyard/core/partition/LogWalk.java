package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.protocol.Settings;

/** Reads a log for its events alone. Unlike a worker, it meets a parked event where it was accepted. */
public final class LogWalk {
    private final LogReader reader;

    public LogWalk(Settings settings, Checkpoint from) {
        reader = new LogReader(settings, from.withoutParked(), () -> 0);
    }

    /** Returns false if the entry is void. */
    public boolean read(long index, PartitionEntry entry, LoggedEvents listener) {
        long loggedS = reader.timeS();
        boolean valid = reader.read(index, entry, new LogReader.Listener() {
            @Override
            public void events(BlockReader events, boolean wereParked) {
                if (!wereParked) {
                    listener.events(loggedS, false, events);
                }
            }

            @Override
            public void backfilled(long serial, BlockReader events) {
                listener.events(loggedS, true, events);
            }
        });
        if (valid && entry instanceof PartitionEntry.Batch batch) {
            batch.parked().forEach(run -> listener.events(loggedS, false, BlockReader.alone(run.events())));
        }
        return valid;
    }

    public long index() {
        return reader.index();
    }

    public long timeS() {
        return reader.timeS();
    }

    /** See {@link Checkpoint#served}. */
    public long served() {
        return reader.served();
    }

    /** Another walk can go on from it, if the last entry had a tick that {@linkplain Settings#flushesBetween flushes}. */
    public Checkpoint checkpoint() {
        return reader.checkpoint();
    }
}
