package dev.switchyard.core.spill;

import dev.switchyard.protocol.Bytes;

/** Bytes on the heap that are read as a file. */
record HeapFile(long id, Bytes bytes, Runnable onDelete) implements RowFiles.Stored {
    /** The id of one that no {@link RowFiles} knows. */
    static final long UNLISTED = -1;

    static HeapFile unlisted(Bytes bytes) {
        return new HeapFile(UNLISTED, bytes, () -> {});
    }

    @Override
    public Bytes read(long offset, int length) {
        return new Bytes(bytes.array(), bytes.offset() + (int) offset, length);
    }

    @Override
    public void delete() {
        onDelete.run();
    }
}
