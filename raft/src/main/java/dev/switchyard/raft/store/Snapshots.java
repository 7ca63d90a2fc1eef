package dev.switchyard.raft.store;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's snapshots: {@code INDEX/manifest} and {@code INDEX/files/}. One appears by a single rename of a draft. */
public final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long READER_PATIENCE_NS = TimeUnit.SECONDS.toNanos(20);
    private static final String MANIFEST = "manifest";
    private static final String REPLACES_LOG = "replaces-log";

    private final Path folder;
    private volatile @Nullable Manifest latest;
    private volatile @Nullable PutOff putOff;
    private volatile @Nullable Path condemned;
    private volatile long lastReadNs = System.nanoTime() - READER_PATIENCE_NS;

    /** The files of one snapshot that {@link #load} did not read. A peer's snapshot is checked as it is copied. */
    private record PutOff(long index, Set<String> names) {}

    public Snapshots(Path folder) {
        this.folder = folder;
    }

    /** Finds the newest snapshot that passes its checksums, and deletes all else. */
    public void load() throws IOException {
        load(name -> false);
    }

    /** The files that are named by the predicate need only be of the right size, until {@link #checkRest}. */
    public synchronized void load(Predicate<String> later) throws IOException {
        Disk.createFolder(folder);
        latest = null;
        Path damaged = condemned;
        condemned = null;
        List<Path> candidates = new ArrayList<>(Disk.list(folder));
        Collections.reverse(candidates);
        for (Path candidate : candidates) {
            if (latest == null && candidate.getFileName().toString().matches("\\d+")) {
                latest = damaged != null && damaged.startsWith(candidate) ? null : verified(candidate, later);
                if (latest != null) {
                    continue;
                }
                LOG.warn("{} is damaged; it will come from a peer", candidate);
            }
            Disk.discard(candidate);
        }
        Manifest found = latest;
        Set<String> names = found == null
                ? Set.of()
                : found.files().stream().map(Manifest.Part::name).filter(later).collect(Collectors.toSet());
        putOff = names.isEmpty() ? null : new PutOff(last().index(), names);
    }

    private static @Nullable Manifest verified(Path snapshot, Predicate<String> sizeOnly) throws IOException {
        Manifest manifest = Disk.readRecord(snapshot.resolve(MANIFEST), Manifest.class);
        if (manifest != null) {
            for (Manifest.Part part : manifest.files()) {
                if (!(sizeOnly.test(part.name())
                        ? part.fitsIn(filesIn(snapshot))
                        : part.isIntactIn(filesIn(snapshot)))) {
                    return null;
                }
            }
        }
        return manifest;
    }

    /** Has the next {@link #load} drop the snapshot with this file, which was damaged before its checksum was taken. */
    public void condemn(Path file) {
        condemned = file;
    }

    public boolean isUnchecked() {
        return putOff != null;
    }

    /** Whether the files that {@link #load} passed over are intact. It blocks, but holds no lock. */
    public boolean checkRest() throws IOException {
        return checkRest(name -> false);
    }

    public boolean checkRest(Predicate<String> sizeOnly) throws IOException {
        PutOff rest = putOff;
        if (rest != null
                && !isIntact(rest.index(), sizeOnly.or(name -> !rest.names().contains(name)))) {
            return false;
        }
        putOff = null;
        return true;
    }

    /** One that has been replaced counts as intact, since it may be half deleted. */
    public boolean isIntact(long index) throws IOException {
        return isIntact(index, name -> false);
    }

    private boolean isIntact(long index, Predicate<String> sizeOnly) throws IOException {
        try {
            return !Files.exists(pathOf(index)) || verified(pathOf(index), sizeOnly) != null || index < last().index();
        } catch (NoSuchFileException deleted) {
            return index < last().index();
        }
    }

    @Nullable
    public Manifest latest() {
        return latest;
    }

    public Position last() {
        Manifest manifest = latest;
        return manifest == null ? Position.START : manifest.last();
    }

    public Path filesOf(long index) {
        return filesIn(pathOf(index));
    }

    public static Path filesIn(Path snapshot) {
        return snapshot.resolve("files");
    }

    private Path pathOf(long index) {
        return folder.resolve(String.format(Locale.ROOT, "%020d", index));
    }

    public Path newDraft() throws IOException {
        Path draft = Files.createTempDirectory(folder, "draft-");
        Files.createDirectory(filesIn(draft));
        return draft;
    }

    /** Makes the first snapshot of a group that is founded with one. */
    public void plant(ReplicaHost.Seed seed, List<ReplicaId> members) throws IOException {
        Disk.createFolder(folder);
        Path draft = newDraft();
        seed.writer().writeTo(filesIn(draft));
        List<Manifest.Part> parts = new ArrayList<>();
        for (Path file : Disk.list(filesIn(draft))) {
            Disk.sync(file);
            parts.add(
                    seed.checksItself().test(file.getFileName().toString())
                            ? Manifest.Part.unread(file)
                            : Manifest.Part.of(file));
        }
        Position last = new Position(1, seed.index());
        RaftConfigurationProto.Builder peers = RaftConfigurationProto.newBuilder();
        members.forEach(member -> peers.addPeers(member.toPeer().getRaftPeerProto()));
        LogEntryProto configuration = LogEntryProto.newBuilder()
                .setTerm(last.term())
                .setIndex(last.index())
                .setConfigurationEntry(peers)
                .build();
        publish(draft, new Manifest(last, configuration.toByteArray(), parts), false);
    }

    /** Checksums and syncs a draft's files, except those that the latest snapshot links to as well. */
    public Manifest describe(Path draft, Position last, LogEntryProto configuration) throws IOException {
        Manifest before = latest;
        Map<String, Manifest.Part> known = new HashMap<>();
        if (before != null) {
            before.files().forEach(part -> known.put(part.name(), part));
        }
        List<Manifest.Part> parts = new ArrayList<>();
        for (Path file : Disk.list(filesIn(draft))) {
            Manifest.Part part = known.get(file.getFileName().toString());
            if (before == null
                    || part == null
                    || !Files.isSameFile(file, filesOf(before.last().index()).resolve(part.name()))) {
                Disk.sync(file);
                part = Manifest.Part.of(file);
            }
            parts.add(part);
        }
        return new Manifest(last, configuration.toByteArray(), parts);
    }

    /**
     * Makes a draft, whose files are synced, the latest snapshot.
     *
     * @param replacesLog whether the log must go before the replica runs again: see {@link #dropReplacedLog}
     */
    public synchronized void publish(Path draft, Manifest manifest, boolean replacesLog) throws IOException {
        if (manifest.last().index() <= last().index()) {
            Disk.delete(draft);
            return;
        }
        if (replacesLog) {
            Disk.replace(draft.resolve(REPLACES_LOG), Bytes.EMPTY);
        }
        Disk.sync(filesIn(draft));
        Disk.writeRecord(draft.resolve(MANIFEST), manifest);
        Disk.rename(draft, pathOf(manifest.last().index()));
        latest = manifest;
    }

    /** The second half of installing a leader's snapshot, which a crash may have put off. */
    public void dropReplacedLog(ReplicaFolder replica) throws IOException {
        Path snapshot = pathOf(last().index());
        if (Files.exists(snapshot.resolve(REPLACES_LOG))) {
            new LogFolder(replica.segments()).dropEntries();
            Disk.delete(replica.archive());
            Disk.sync(replica.path());
            Files.delete(snapshot.resolve(REPLACES_LOG));
            Disk.sync(snapshot);
        }
    }

    /** While a peer copies a snapshot, that one and the log after it must stay, or the peer might never catch up. */
    public boolean isBeingCopied() {
        return System.nanoTime() - lastReadNs < READER_PATIENCE_NS;
    }

    public synchronized void deleteOlder() throws IOException {
        Path newest = pathOf(last().index());
        for (Path snapshot : Disk.list(folder)) {
            if (snapshot.compareTo(newest) < 0) {
                Disk.delete(snapshot);
            }
        }
    }

    public Bytes readChunk(long index, String name, long offset) throws IOException {
        lastReadNs = System.nanoTime();
        Path file = filesOf(index).resolve(new Manifest.Part(name, 0, 0).name());
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
            ByteBuffer chunk = ByteBuffer.allocate((int) Math.max(0, Math.min(CHUNK_BYTES, channel.size() - offset)));
            return new Bytes(chunk.array(), 0, Math.max(0, channel.read(chunk, offset)));
        }
    }
}
