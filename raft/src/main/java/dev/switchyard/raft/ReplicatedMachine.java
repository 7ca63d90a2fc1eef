package dev.switchyard.raft;

import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's log drives. Calls come one at a time. A call that throws stops the process, unless it is a {@link #restore}
 * or an {@link #apply} and the disk {@link DiskRoom#ranOut}: then it is restored again once there is room.
 */
public interface ReplicatedMachine {
    /** Work that may block for long, on a thread of its own. */
    @FunctionalInterface
    interface Preparation {
        /**
         * @throws IOException which counts as a call of {@link Replica#damaged} if it shows damage. After any other, it
         *     is run again. A {@link java.nio.file.FileSystemException} can name the snapshot's file that has the damage.
         */
        void run() throws IOException;
    }

    /** Whether the machine notices damage in that file of a snapshot before it uses it. A start need not wait to check it. */
    default boolean checksOnRead(String fileName) {
        return false;
    }

    /**
     * Whether such a file is not even checked after the start, since there may be far too many. The machine then tells
     * {@link Replica#damaged} of what it meets.
     */
    default boolean checksOnlyOnRead(String fileName) {
        return false;
    }

    /**
     * Throws unless a file of a snapshot passes the checksums that it carries itself. It is called, on any thread and beside
     * all other calls, before a file enters a snapshot, when one arrives from a peer, and when a snapshot is checked.
     */
    default void check(Path file) throws IOException {}

    /**
     * Drops all state and starts again from a snapshot, whose files have passed their checksums, apart from those that it
     * {@link #checksOnRead}. It is the first call that uses state, and comes again when the leader sends a snapshot. The
     * files may be hard-linked but not changed.
     *
     * @param snapshot a folder that {@link Replica#trim} was given, or null with index -1 for the start of the log
     */
    void restore(@Nullable Path snapshot, long index) throws IOException;

    /**
     * Follows {@link #resume}, once it is known where the log ends. If no replica has the rest, other entries will get its
     * indexes. So a machine that has kept anything of later ones starts again from its snapshot, without that.
     *
     * @return whether it did, and so must be resumed again
     */
    default boolean dropBeyond(long lastIndex) throws IOException {
        return false;
    }

    /** Whether {@link #restore} can do without that file. If it is damaged, it then just leaves the snapshot. */
    default boolean canRemake(String fileName) {
        return false;
    }

    /** Whether the machine can run with damage in that file, and fail only what needs the damaged part. */
    default boolean bearsDamage(String fileName) {
        return false;
    }

    /** As {@link #restore}, with damage in files that it {@link #bearsDamage}, while no peer has a sound snapshot. */
    default void restoreDamaged(Path snapshot, long index) throws IOException {
        restore(snapshot, index);
    }

    /**
     * Follows {@link #restore}, and lets the machine skip the log up to one of its own bookmarks. If the log turns out not
     * to reach that one, the call comes again with fewer, and must then undo what the last one did.
     *
     * @param bookmarks those of {@link Replica#bookmark} that survive, oldest first
     * @return the index of the one that it goes on from, or -1 to go on from the snapshot
     */
    default long resume(List<Replica.Entry> bookmarks) {
        return -1;
    }

    /**
     * Follows {@link #resume}: what the machine must do before it can lead, but not before it can apply; null if nothing.
     * That runs beside all other calls, even a {@link #restore} or a {@link #close}.
     */
    default @Nullable Preparation preparation() {
        return null;
    }

    /** A committed entry, in log order. Indexes have gaps where the log holds entries of its own. */
    void apply(long index, Bytes entry);

    /** @param hint what was appended with the entry, or empty; the result must be the same without it */
    default void apply(long index, Bytes entry, Bytes hint) {
        apply(index, entry);
    }

    /**
     * The one thread on which the machine appends, if it has one. While it leads, {@link #apply} is then mostly called
     * there, which spares each entry two hand-offs. That thread may wait for the disk, but not for another call of this machine.
     */
    default @Nullable Executor loop() {
        return null;
    }

    /** True once this replica leads and can append; false when that ends. It may still believe so when deposed. */
    void leading(boolean leading);

    /**
     * Comes before a planned handover, and must not block. The handover waits a moment for the result, so that the machine
     * can finish what it has appended and begin nothing new.
     *
     * @param handover completes when the attempt has ended, in whatever way
     */
    default CompletableFuture<Void> drain(CompletableFuture<?> handover) {
        return CompletableFuture.completedFuture(null);
    }

    /** The last call. If {@code removed}, the replica has left its group or is being rebuilt: delete what it stored. */
    void close(boolean removed);
}
