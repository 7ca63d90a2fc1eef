package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import java.util.function.Predicate;

/** Values by key, in the unsigned order of the keys' bytes. One thread writes, and any may read what it has written. */
public interface SortedStore {
    /** The value must not be empty. */
    void put(byte[] key, Bytes value);

    /** Empty if there is none. */
    Bytes get(byte[] key);

    /** Shows the visitor the values of the keys in {@code [from, until)}, for as long as it returns true. */
    void scan(byte[] from, byte[] until, Predicate<Bytes> visitor);

    void delete(byte[] from, byte[] until);
}
