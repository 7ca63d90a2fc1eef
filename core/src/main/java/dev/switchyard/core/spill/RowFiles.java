package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;

/** Where rows go that are not kept on the heap. Any thread may call it. A file is written once. */
public interface RowFiles {
    interface Draft {
        void append(Bytes bytes);

        Stored finish();
    }

    interface Stored {
        long id();

        /** @throws RowsGoneException if the file was deleted a while ago */
        Bytes read(long offset, int length);

        /** Reads that are under way may go on. */
        void delete();
    }

    Draft create();

    /** Files that are deleted from now on stay readable, until some thread runs the result. */
    default Runnable pin() {
        return () -> {};
    }

    /** A file of the snapshot that is being read, by the id that it had then. */
    Stored open(long id);
}
