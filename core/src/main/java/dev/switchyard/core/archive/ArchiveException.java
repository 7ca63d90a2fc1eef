package dev.switchyard.core.archive;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The archive cannot be used. The message names the object and the cause, and never a key to the store. */
public final class ArchiveException extends RuntimeException {
    private final boolean lasting;
    private final @Nullable String key;

    private ArchiveException(String message, boolean lasting, @Nullable String key) {
        super(message, null, false, false);
        this.lasting = lasting;
        this.key = key;
    }

    /** Trying again may help. */
    public static ArchiveException unreachable(String message) {
        return new ArchiveException(message, false, null);
    }

    /** It needs an operator. */
    public static ArchiveException lasting(String message) {
        return new ArchiveException(message, true, null);
    }

    public static ArchiveException missing(ObjectStore store, String key) {
        return lasting("the archive lacks " + store.locate(key));
    }

    public static ArchiveException changed(ObjectStore store, String key) {
        return new ArchiveException(store.locate(key) + " is not what was archived", true, key);
    }

    /** The object that is not what was archived, if that is the cause. */
    public Optional<String> changedKey() {
        return Optional.ofNullable(key);
    }

    public boolean isLasting() {
        return lasting;
    }
}
