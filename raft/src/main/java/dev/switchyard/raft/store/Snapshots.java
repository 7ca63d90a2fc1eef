package dev.switchyard.raft.store;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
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
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
    private final SetAside aside;
    private final OwnChecks ownChecks;
    private volatile @Nullable Manifest latest;
    private volatile @Nullable PutOff putOff;
    private volatile @Nullable Flaw flaw;
    /** The file that a machine has last failed on, and the one that it has failed on twice. */
    private @Nullable Flaw blamed;

    private @Nullable Flaw condemned;
    private @Nullable Flaw pastParity;
    private volatile long lastReadNs = System.nanoTime() - READER_PATIENCE_NS;

    /** The files of one snapshot that {@link #load} did not read. A peer's snapshot is checked as it is copied. */
    private record PutOff(long index, Set<String> names) {}

    /** Damage in a file of one snapshot. */
    private record Flaw(long index, String file) {}

    /** See {@link dev.switchyard.raft.ReplicatedMachine#check}. */
    public interface OwnChecks {
        void check(Path file) throws IOException;

        /** See {@link dev.switchyard.raft.ReplicatedMachine#canRemake}. */
        default boolean canRemake(String fileName) {
            return false;
        }
    }

    public Snapshots(Path folder, SetAside aside, OwnChecks ownChecks) {
        this.folder = folder;
        this.aside = aside;
        this.ownChecks = ownChecks;
    }

    /** Finds the newest snapshot and checks it. One with a damaged file stays the latest: see {@link #damagedFile}. */
    public void load() throws IOException {
        load(name -> false);
    }

    /** The files that are named by the predicate need only be of the right size, until {@link #checkRest}. */
    public synchronized void load(Predicate<String> later) throws IOException {
        Disk.createFolder(folder);
        Manifest found = null;
        flaw = condemned;
        List<Path> candidates = new ArrayList<>(Disk.list(folder));
        Collections.reverse(candidates);
        for (Path candidate : candidates) {
            if (!candidate.getFileName().toString().matches("\\d+")) {
                Disk.discard(candidate);
            } else if (found == null) {
                found = Disk.readRecord(candidate.resolve(MANIFEST), Manifest.class);
                if (found == null) {
                    LOG.warn("{} is damaged; it will come from a peer", candidate);
                    aside.take(candidate);
                }
            }
        }
        latest = found;
        Set<String> names = found == null
                ? Set.of()
                : found.files().stream().map(Manifest.Part::name).filter(later).collect(Collectors.toSet());
        putOff = isIntact(last().index(), later) && !names.isEmpty() ? new PutOff(last().index(), names) : null;
    }

    /**
     * A damaged file of the latest snapshot, as far as they have been checked; null if none. Its manifest still
     * says where the log begins, so the log stays of use until a peer's snapshot can {@link #replace} it.
     */
    public @Nullable String damagedFile() {
        Flaw known = flaw;
        return known != null && known.index() >= last().index() ? known.file() : null;
    }

    /**
     * For a file in which the machine has met damage. If that happens again, a fresh start has not helped, so the snapshot's
     * file of that name counts as damaged, whatever its checksums say.
     */
    public synchronized void blame(String name) {
        Manifest manifest = latest;
        if (manifest != null
                && manifest.files().stream().anyMatch(part -> part.name().equals(name))) {
            Flaw suspected = new Flaw(manifest.last().index(), name);
            if (suspected.equals(blamed)) {
                condemn(name);
            }
            blamed = suspected;
        }
    }

    /** That file of the latest snapshot counts as damaged, whatever its checksums say. */
    public synchronized void condemn(String name) {
        condemned = new Flaw(last().index(), name);
        flaw = condemned;
    }

    /** Returns whether the {@link #damagedFile} has changed, so that it is worth another {@link #load}. */
    public synchronized boolean mendFromParity() throws IOException {
        String damaged = damagedFile();
        if (damaged == null || Objects.equals(flaw, pastParity)) {
            return false;
        }
        if (!new Parity(pathOf(last().index()), damaged).mend()) {
            pastParity = flaw;
            return false;
        }
        LOG.warn("Mended {} from its parity", filesOf(last().index()).resolve(damaged));
        blamed = null;
        condemned = null;
        return true;
    }

    /** Throws unless a file passes the checksums that it carries itself. */
    void check(Path file) throws IOException {
        ownChecks.check(file);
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
        Manifest manifest = latest;
        if (manifest == null || manifest.last().index() != index) {
            return true;
        }
        for (Manifest.Part part : manifest.files()) {
            if (damagedFile() == null) {
                inspect(index, part, sizeOnly.test(part.name()));
            }
        }
        return damagedFile() == null;
    }

    /** Reads one file of a snapshot, and notes if it is damaged. */
    public void inspect(long index, Manifest.Part part, boolean sizeOnly) throws IOException {
        IOException damage = damageIn(index, part, sizeOnly);
        if (damage != null && ownChecks.canRemake(part.name())) {
            leaveOut(index, part, damage);
        } else if (damage != null && index == last().index()) {
            LOG.warn(
                    "{} is damaged; it will come from a peer: {}",
                    filesOf(index).resolve(part.name()),
                    damage.toString());
            flaw = new Flaw(index, part.name());
        }
    }

    /** The stored manifest stays as it is, so this needs no room. The next start misses the file, and leaves it out too. */
    private synchronized void leaveOut(long index, Manifest.Part part, IOException damage) throws IOException {
        Manifest manifest = latest;
        if (manifest == null || manifest.last().index() != index) {
            return;
        }
        List<Manifest.Part> rest = new ArrayList<>(manifest.files());
        if (rest.remove(part)) {
            Path file = filesOf(index).resolve(part.name());
            LOG.warn("{} is damaged; the snapshot does without it: {}", file, damage.toString());
            Files.deleteIfExists(file);
            latest = new Manifest(manifest.last(), manifest.configuration(), rest);
        }
    }

    /** Whether all the files of the latest snapshot are intact, apart from those that the predicate names. */
    public boolean isIntactBut(Predicate<String> excused) throws IOException {
        Manifest manifest = Objects.requireNonNull(latest);
        for (Manifest.Part part : manifest.files()) {
            if (!excused.test(part.name()) && damageIn(manifest.last().index(), part, false) != null) {
                return false;
            }
        }
        return true;
    }

    private @Nullable IOException damageIn(long index, Manifest.Part part, boolean sizeOnly) throws IOException {
        try {
            if (sizeOnly) {
                part.checkSizeIn(filesOf(index));
            } else {
                part.checkIn(filesOf(index));
                check(filesOf(index).resolve(part.name()));
            }
            return null;
        } catch (IOException e) {
            DamageException.require(e);
            return e;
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

    /** Checks, sums and syncs a draft's files, except those that the latest snapshot links to as well. */
    public Manifest describe(Path draft, Position last, LogEntryProto configuration) throws IOException {
        Manifest before = latest;
        // By the file, since a machine may link one under a new name. Summing it again would vouch for later damage.
        Map<Object, Manifest.Part> known = new HashMap<>();
        if (before != null) {
            for (Manifest.Part part : before.files()) {
                known.put(keyOf(filesOf(before.last().index()).resolve(part.name())), part);
            }
        }
        List<Manifest.Part> parts = new ArrayList<>();
        for (Path file : Disk.list(filesIn(draft))) {
            Manifest.Part linked = known.get(keyOf(file));
            if (linked != null) {
                parts.add(new Manifest.Part(file.getFileName().toString(), linked.size(), linked.crc32c()));
                new Parity(draft, file.getFileName().toString())
                        .linkTo(new Parity(
                                pathOf(Objects.requireNonNull(before).last().index()), linked.name()));
            } else {
                Disk.sync(file);
                parts.add(new Parity(draft, file.getFileName().toString()).write());
                // After the sum is taken, so that it cannot vouch for damage.
                check(file);
            }
        }
        return new Manifest(last, configuration.toByteArray(), parts);
    }

    /** What all the names of one file have in common. */
    private static Object keyOf(Path file) throws IOException {
        try {
            return Objects.requireNonNullElse(
                    Files.readAttributes(file, BasicFileAttributes.class).fileKey(), file);
        } catch (NoSuchFileException absent) {
            return file;
        }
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
        long before = last().index();
        String damaged = damagedFile();
        boolean inherits = damaged != null
                && keyOf(filesOf(before).resolve(damaged))
                        .equals(keyOf(filesIn(draft).resolve(damaged)));
        finish(draft, manifest, replacesLog);
        Disk.rename(draft, pathOf(manifest.last().index()));
        flaw = damaged != null && inherits ? new Flaw(manifest.last().index(), damaged) : null;
        latest = manifest;
        if (inherits) {
            Disk.delete(pathOf(before));
        } else if (damaged != null) {
            aside.take(pathOf(before));
        }
    }

    private static void finish(Path draft, Manifest manifest, boolean replacesLog) throws IOException {
        if (replacesLog) {
            Disk.replace(draft.resolve(REPLACES_LOG), Bytes.EMPTY);
        }
        Disk.sync(filesIn(draft));
        Disk.writeRecord(draft.resolve(MANIFEST), manifest);
    }

    /**
     * Puts a snapshot that is no newer in the place of the latest, which is set aside. The log must reach back to it.
     *
     * @param manifest null if the log reaches back to its start, and so needs none
     */
    public synchronized void replace(Path draft, @Nullable Manifest manifest) throws IOException {
        if (manifest != null) {
            finish(draft, manifest, false);
        }
        for (Path snapshot : Disk.list(folder)) {
            if (snapshot.compareTo(pathOf(last().index())) <= 0) {
                aside.take(snapshot);
            }
        }
        if (manifest != null) {
            Disk.rename(draft, pathOf(manifest.last().index()));
        }
        latest = manifest;
        flaw = null;
        blamed = null;
        condemned = null;
        putOff = null;
    }

    /** The second half of installing a leader's snapshot, which a crash may have put off. */
    public void dropReplacedLog(ReplicaFolder replica) throws IOException {
        Path snapshot = pathOf(last().index());
        if (Disk.exists(snapshot.resolve(REPLACES_LOG))) {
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
            if (snapshot.compareTo(newest) < 0 && damagedFile() == null) {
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
