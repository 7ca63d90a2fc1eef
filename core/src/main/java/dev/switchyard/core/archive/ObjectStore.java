package dev.switchyard.core.archive;

import dev.switchyard.protocol.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bucket or a folder. Objects appear whole, and are never changed. Any thread may call it, and any call may throw an {@link ArchiveException}. */
public interface ObjectStore extends AutoCloseable {
    /** Returns once the object is durable; or false, with nothing changed, if the key is taken. */
    boolean create(String key, List<Bytes> parts);

    /** Fewer bytes if the object ends sooner; null if there is none. The length must not be 0. */
    @Nullable
    Bytes read(String key, long offset, int length);

    /** The names of the objects and folders directly under a prefix that ends with a slash. */
    List<String> list(String prefix);

    void delete(String key);

    /** Where an operator finds the object. */
    String locate(String key);

    @Override
    default void close() {}
}
