package dev.switchyard.testing.disk;

/** What befalls a disk at one change: a creation, write, sync, truncation, rename, link, deletion or close. */
public enum Fault {
    /** The change fails, and has no effect. A sync that fails drops what it was to save, as Linux may. */
    REFUSED,
    /** The change is made, or some of it if it is a write, and is reported to have failed. */
    TORN,
    /** A write takes only some of its bytes, and says so. That is no failure. */
    SHORT,
    /** From then on, whatever needs a new block or name fails. A write may first fill the blocks that its file has. */
    FULL,
    /** From then on every sync fails for lack of room, and drops what it was to save, as on a network's file system. */
    FULL_AT_SYNC,
    /** From then on every change fails, so the files stay as a kill would leave them. */
    DEAD;

    boolean lasts() {
        return this == FULL || this == FULL_AT_SYNC || this == DEAD;
    }
}
