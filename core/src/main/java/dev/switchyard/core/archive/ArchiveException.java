package dev.switchyard.core.archive;

/** The archive cannot be used. The message names the object and the cause, and never a key to the store. */
public final class ArchiveException extends RuntimeException {
    private final boolean lasting;

    private ArchiveException(String message, boolean lasting) {
        super(message, null, false, false);
        this.lasting = lasting;
    }

    /** Trying again may help. */
    public static ArchiveException unreachable(String message) {
        return new ArchiveException(message, false);
    }

    /** It needs an operator. */
    public static ArchiveException lasting(String message) {
        return new ArchiveException(message, true);
    }

    static ArchiveException missing(ObjectStore store, String key) {
        return lasting("the archive lacks " + store.locate(key));
    }

    static ArchiveException changed(ObjectStore store, String key) {
        return lasting(store.locate(key) + " is not what was archived");
    }

    public boolean isLasting() {
        return lasting;
    }
}
