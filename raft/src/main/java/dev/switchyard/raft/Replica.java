package dev.switchyard.raft;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** This node's copy of one group's log. Any thread may call it. */
public interface Replica {
    int MAX_ENTRY_BYTES = 4 * 1024 * 1024;

    /**
     * The most to gather in one array, where there is a choice. A node holds dozens of entries and requests at once, a slice keeps
     * all of its array, and one of 2 MiB takes a whole region of the heap.
     */
    int GATHERED_BYTES = (int) Math.min(MAX_ENTRY_BYTES, Runtime.getRuntime().maxMemory() / 256);

    int MAX_HINT_BYTES = 1024 * 1024;

    /**
     * Proposes an entry without blocking. Entries from one thread keep their order. The future completes once the entry
     * is committed. If it fails, the entry may or may not be committed later.
     */
    default CompletableFuture<Void> append(Bytes entry) {
        return append(entry, Bytes.EMPTY);
    }

    /** With a hint: bytes that save the replicas work. They travel with the entry, are never stored, and may be dropped. */
    CompletableFuture<Void> append(Bytes entry, Bytes hint);

    /**
     * Reads applied entries from an index on, about {@code maxBytes} of them and at least one if there is any. It may
     * block on the disk, and fails if the index has been trimmed.
     */
    List<Entry> read(long fromIndex, int maxBytes) throws IOException;

    record Entry(long index, Bytes bytes) {}

    /**
     * Makes a snapshot of the state as of an applied index, which may be long past, and drops the log up to it. The
     * writer fills an empty flat folder before this returns, on the calling thread. Checksums, fsync and the trim
     * itself follow in the background. It is ignored while the replica is loading, and for an index at or
     * before the current snapshot. A failure is logged, and shows in {@link #status} until a later one succeeds.
     */
    CompletableFuture<Void> trim(long index, SnapshotWriter writer);

    /**
     * As {@link #trim}, for a follower that is short of disk. At the index of the current snapshot, it takes that one's place
     * if it is smaller by enough to be worth restoring the machine, as it then does.
     */
    CompletableFuture<Void> shrinkSnapshot(long index, SnapshotWriter writer);

    /**
     * Says that the machine has met damage in one of its files, or a full disk. The replica checks its snapshot and restores again. If
     * the snapshot is damaged too, it first takes a peer's, and keeps its log meanwhile.
     */
    void damaged(String why);

    /**
     * From now on, entries that a trim drops can still be {@linkplain #read read} for so long, and leave the disk with the first
     * trim after that. A start, or a bookmark that is close behind the trim, may drop them sooner.
     */
    void keepTrimmedFor(Duration lag);

    @FunctionalInterface
    interface SnapshotWriter {
        void writeTo(Path folder) throws IOException;
    }

    /**
     * Notes, in the background, what the machine needs to go on after an applied index at this replica's next start. The
     * log before it stays readable, but a start no longer reads it. A bookmark may be lost at any time.
     *
     * @param wanted the indexes of the earlier bookmarks to keep
     */
    CompletableFuture<Void> bookmark(long index, Bytes state, Set<Long> wanted);

    /** Makes a bookmark outlast a power cut. It blocks. */
    void syncBookmark(long index) throws IOException;

    /**
     * Completes once a majority has shown that this replica still led after the call, so that no other has applied
     * more than it has. Its state is then a linearizable answer, as long as only leaders answer, from what they have applied.
     */
    CompletableFuture<Void> confirmLeading();

    /** On a follower: its word that it follows its leader now, for {@link #isConfirmedBy}. Empty if it has none to give. */
    Bytes vouch();

    /** As {@link #confirmLeading}, for a read that began before the voucher was made. It asks nobody, and may say no. */
    boolean isConfirmedBy(Bytes voucher);

    /** On the leader: moves the group to these three nodes, one of which may be new. Safe to repeat. */
    CompletableFuture<Void> moveTo(List<String> nodes);

    /** On the leader: hands leadership to the replica on that node. */
    CompletableFuture<Void> handOver(String node);

    /** Opens the rejoin gate without the missing peers, on the operator's word that this disk is current. */
    void declareCurrent();

    /**
     * Whether this replica or another lacks what was committed a second ago, as far as the last leader has said. A trim
     * would then cost that one a copy of the snapshot, or take time from its catching up. Cheap.
     */
    boolean hasMemberBehind();

    /** On the leader: whether a new entry could be committed only on a follower whose disk is into its reserve. Cheap. */
    boolean followersLackRoom();

    /** Cheap, and never blocks. */
    ReplicaStatus status();
}
