package dev.switchyard.core.archive;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The archive cannot be used. The message names the object and the cause, and never a key to the store. */
public final class ArchiveException extends RuntimeException {
    private enum Kind {
        PASSING,
        UNREACHABLE,
        LASTING
    }

    private final Kind kind;
    private final @Nullable String key;

    private ArchiveException(String message, Kind kind, @Nullable String key) {
        super(message, null, false, false);
        this.kind = kind;
        this.key = key;
    }

    /** The store is busy or has gone away, and nothing suggests a wrong setting. So waiting should help. */
    public static ArchiveException passing(String message) {
        return new ArchiveException(message, Kind.PASSING, null);
    }

    /** Trying again may help. */
    public static ArchiveException unreachable(String message) {
        return new ArchiveException(message, Kind.UNREACHABLE, null);
    }

    /** It needs an operator. */
    public static ArchiveException lasting(String message) {
        return new ArchiveException(message, Kind.LASTING, null);
    }

    public static ArchiveException missing(ObjectStore store, String key) {
        return lasting("the archive lacks " + store.locate(key));
    }

    public static ArchiveException changed(ObjectStore store, String key) {
        return new ArchiveException(store.locate(key) + " is not what was archived", Kind.LASTING, key);
    }

    /** The object that is not what was archived, if that is the cause. */
    public Optional<String> changedKey() {
        return Optional.ofNullable(key);
    }

    public boolean isLasting() {
        return kind == Kind.LASTING;
    }

    public boolean isPassing() {
        return kind == Kind.PASSING;
    }
}
