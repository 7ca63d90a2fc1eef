package dev.switchyard.core.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an archive holds of one group. Every object's name ends with its SHA-256, so any number of writers agree, and a reader can check
 * it. It keeps nothing in memory: what is there follows from the newest cut.
 *
 * <pre>
 * snapshots/INDEX-HASH           the list of a snapshot's files, and of their pieces
 * pieces/INDEX-HASH              a piece of a file, with the index of the snapshot that brought it
 * entries/FIRST-LAST-BYTES-HASH  a run of entries. Runs may overlap, since within a {@link Line} all replicas have the same.
 * </pre>
 */
public final class GroupArchive {
    /** Of a group that has had no snapshot. */
    public static final StoredSnapshot NO_SNAPSHOT =
            StoredSnapshot.newBuilder().setIndex(-1).build();

    private static final String SNAPSHOTS = "snapshots/";
    private static final String PIECES = "pieces/";
    private static final String ENTRIES = "entries/";
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(?:(\\d{1,18})-(\\d{1,9})-)?[0-9a-f]{64}");

    /** A replica's committed entries. */
    @FunctionalInterface
    public interface Entries {
        /** At least one, and no more once they have reached so many bytes. It throws if the first is trimmed. */
        List<Bytes> read(long fromIndex, long throughIndex, int maxBytes);
    }

    private record Stored(String key, long first, long last, int bytes) {}

    /**
     * A cut's entries in one object.
     *
     * @param first the index of the object's first entry, which may be before them
     * @param bytes of the object
     */
    public record Run(String key, long first, long fromIndex, long throughIndex, int bytes) {}

    private final ObjectStore store;
    private final String prefix;
    private final int objectBytes;

    /** @param objectBytes the size of a piece, and about that of a full run */
    GroupArchive(ObjectStore store, String prefix, int objectBytes) {
        this.store = store;
        this.prefix = prefix;
        this.objectBytes = objectBytes;
    }

    /**
     * Uploads what the base lacks of a later snapshot. It takes nothing from an older one, which may be expiring. So the result can
     * follow only that base in a cut.
     */
    public StoredSnapshot putSnapshot(StoredSnapshot base, LocalSnapshot local) {
        if (local.index() <= base.getIndex()) {
            return base;
        }
        // Also from a try that broke off.
        Set<String> present = keys(PIECES);
        List<StoredFile> earlier = reusableAfter(base).stream()
                .filter(file -> file.getPiecesList().stream().map(this::key).allMatch(present::contains))
                .toList();
        Map<String, StoredPiece> pieces = new HashMap<>();
        earlier.forEach(file -> file.getPiecesList().forEach(piece -> pieces.put(piece.getSha256(), piece)));

        SnapshotFiles.Builder all = SnapshotFiles.newBuilder();
        for (LocalSnapshot.File file : local.files()) {
            StoredFile.Builder stored =
                    all.addFilesBuilder().setName(file.name()).setMark(file.mark());
            earlier.stream()
                    .filter(old -> !file.mark().isEmpty() && old.getMark().equals(file.mark()))
                    .findAny()
                    .ifPresentOrElse(
                            same -> stored.addAllPieces(same.getPiecesList()),
                            () -> stored.addAllPieces(putFile(local.index(), file, pieces, present)));
        }
        Bytes list = Messages.bytes(all.build());
        StoredSnapshot snapshot = StoredSnapshot.newBuilder()
                .setIndex(local.index())
                .setSha256(Tokens.sha256(list))
                .build();
        store.create(key(snapshot), List.of(list));
        return snapshot;
    }

    /** With those of a later snapshot that no cut has taken. A long upload is out of date when it ends, and the next must be short. */
    private List<StoredFile> reusableAfter(StoredSnapshot base) {
        List<StoredFile> files = new ArrayList<>(base.equals(NO_SNAPSHOT) ? List.of() : filesIfSound(key(base)));
        Set<StoredPiece> kept =
                files.stream().flatMap(file -> file.getPiecesList().stream()).collect(Collectors.toSet());
        list(SNAPSHOTS).stream()
                .filter(later -> later.first > base.getIndex())
                .max(Comparator.comparingLong(Stored::first))
                .stream()
                .flatMap(later -> filesIfSound(later.key).stream())
                .filter(file -> file.getPiecesList().stream()
                        .allMatch(piece -> piece.getFirstIndex() > base.getIndex() || kept.contains(piece)))
                .forEach(files::add);
        return files;
    }

    /** A list that the store has lost or changed only costs an upload. */
    private List<StoredFile> filesIfSound(String key) {
        return StateArchive.unlessDamaged(() -> filesAt(key)).orElse(List.of());
    }

    private List<StoredPiece> putFile(
            long index, LocalSnapshot.File file, Map<String, StoredPiece> known, Set<String> present) {
        List<StoredPiece> pieces = new ArrayList<>();
        for (long offset = 0; offset < file.length(); offset += objectBytes) {
            Bytes bytes = file.read(offset, (int) Math.min(objectBytes, file.length() - offset));
            pieces.add(known.computeIfAbsent(Tokens.sha256(bytes), sha256 -> {
                StoredPiece piece = StoredPiece.newBuilder()
                        .setFirstIndex(index)
                        .setSha256(sha256)
                        .setLength(bytes.length())
                        .build();
                if (!present.contains(key(piece))) {
                    store.create(key(piece), List.of(bytes));
                }
                return piece;
            }));
        }
        return pieces;
    }

    /** Returns once the archive has the entries after one index and through another. */
    public void putEntries(long afterIndex, long throughIndex, Entries log) {
        NavigableMap<Long, Stored> present = null;
        for (long next = afterIndex + 1; next <= throughIndex; ) {
            Stored there = present == null ? null : furthestWith(next, present);
            if (there != null) {
                next = there.last + 1;
                continue;
            }
            List<Bytes> entries = log.read(next, throughIndex, objectBytes);
            if (present == null && next + entries.size() <= throughIndex) {
                present = runs(); // Only a backlog is worth that request: a try may have broken off.
                there = furthestWith(next, present);
            }
            next = 1 + (there != null ? there.last : putRun(next, entries));
        }
    }

    private long putRun(long first, List<Bytes> entries) {
        EntryRun.Builder run = EntryRun.newBuilder();
        entries.forEach(entry -> run.addEntries(Messages.wrap(entry)));
        Bytes bytes = Messages.bytes(run.build());
        long last = first + entries.size() - 1;
        store.create(
                prefix + ENTRIES + first + "-" + last + "-" + bytes.length() + "-" + Tokens.sha256(bytes),
                List.of(bytes));
        return last;
    }

    /** Empty for {@link #NO_SNAPSHOT}. */
    public List<StoredFile> files(StoredSnapshot snapshot) {
        return snapshot.equals(NO_SNAPSHOT) ? List.of() : filesAt(key(snapshot));
    }

    private List<StoredFile> filesAt(String key) {
        return Messages.parse(SnapshotFiles.parser(), get(key)).getFilesList();
    }

    public Bytes read(StoredPiece piece) {
        return get(key(piece));
    }

    public List<Bytes> read(Run run) {
        return Messages.parse(EntryRun.parser(), get(run.key))
                .getEntriesList()
                .subList((int) (run.fromIndex - run.first), (int) (run.throughIndex + 1 - run.first))
                .stream()
                .map(Messages::bytes)
                .toList();
    }

    /** The entries of the cut after its snapshot, in order. They can be read in any. */
    public List<Run> runsOf(GroupCut cut) {
        List<Run> runs = runsUpToGap(cut);
        long next = indexAfter(runs, cut);
        if (next <= cut.getIndex()) {
            throw ArchiveException.missing(store, prefix + ENTRIES + next + "-*");
        }
        return runs;
    }

    /** The first entry of the cut that no object has. */
    OptionalLong firstGap(GroupCut cut) {
        long next = indexAfter(runsUpToGap(cut), cut);
        return next <= cut.getIndex() ? OptionalLong.of(next) : OptionalLong.empty();
    }

    private static long indexAfter(List<Run> runs, GroupCut cut) {
        return 1 + (runs.isEmpty() ? cut.getSnapshot().getIndex() : runs.get(runs.size() - 1).throughIndex);
    }

    private List<Run> runsUpToGap(GroupCut cut) {
        NavigableMap<Long, Stored> all = runs();
        List<Run> runs = new ArrayList<>();
        for (long next = indexAfter(runs, cut); next <= cut.getIndex(); next = indexAfter(runs, cut)) {
            Stored run = furthestWith(next, all);
            if (run == null) {
                break;
            }
            runs.add(new Run(run.key, run.first, next, Math.min(run.last, cut.getIndex()), run.bytes));
        }
        return runs;
    }

    /** By their first entries, and without those that lie within another. */
    private NavigableMap<Long, Stored> runs() {
        NavigableMap<Long, Stored> runs = new TreeMap<>();
        list(ENTRIES).stream()
                .sorted(Comparator.comparingLong(Stored::first).thenComparing(Stored::key))
                .forEachOrdered(run -> {
                    if (runs.isEmpty() || run.last > runs.lastEntry().getValue().last) {
                        runs.put(run.first, run);
                    }
                });
        return runs;
    }

    private static @Nullable Stored furthestWith(long index, NavigableMap<Long, Stored> runs) {
        Map.Entry<Long, Stored> run = runs.floorEntry(index);
        return run != null && index <= run.getValue().last ? run.getValue() : null;
    }

    /** The keys of all that the cut needs. It throws if one is missing, but reads only the list of files. */
    public Set<String> keysOf(GroupCut cut) {
        Set<String> needed = keysOf(cut.getSnapshot());
        Set<String> present = keys(PIECES);
        for (String key : needed) {
            if (key.startsWith(prefix + PIECES) && !present.contains(key)) {
                throw ArchiveException.missing(store, key);
            }
        }
        runsOf(cut).forEach(run -> needed.add(run.key));
        return needed;
    }

    private Set<String> keysOf(StoredSnapshot snapshot) {
        Set<String> keys = new TreeSet<>(Set.of(key(snapshot)));
        files(snapshot).forEach(file -> file.getPiecesList().forEach(piece -> keys.add(key(piece))));
        return keys;
    }

    /** Deletes what neither that snapshot needs, nor any that follows it. What is on its way has a later index, so it stays. */
    void expireBefore(StoredSnapshot oldest) {
        Set<String> needed = keysOf(oldest);
        objects()
                .filter(object -> object.last <= oldest.getIndex() && !needed.contains(object.key))
                .forEach(object -> store.delete(object.key));
    }

    void expireAll() {
        objects().forEach(object -> store.delete(object.key));
    }

    private Stream<Stored> objects() {
        return Stream.of(SNAPSHOTS, PIECES, ENTRIES).flatMap(folder -> list(folder).stream());
    }

    private Set<String> keys(String folder) {
        return list(folder).stream().map(Stored::key).collect(Collectors.toSet());
    }

    private List<Stored> list(String folder) {
        return store.list(prefix + folder).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Stored(
                        prefix + folder + name.group(),
                        Long.parseLong(name.group(1)),
                        Long.parseLong(Objects.requireNonNullElse(name.group(2), name.group(1))),
                        Integer.parseInt(Objects.requireNonNullElse(name.group(3), "0"))))
                .toList();
    }

    private Bytes get(String key) {
        Bytes bytes = store.read(key, 0, Integer.MAX_VALUE);
        if (bytes == null) {
            throw ArchiveException.missing(store, key);
        }
        if (!key.endsWith(Tokens.sha256(bytes))) {
            throw ArchiveException.changed(store, key);
        }
        return bytes;
    }

    private String key(StoredSnapshot snapshot) {
        return prefix + SNAPSHOTS + snapshot.getIndex() + "-" + snapshot.getSha256();
    }

    private String key(StoredPiece piece) {
        return prefix + PIECES + piece.getFirstIndex() + "-" + piece.getSha256();
    }
}
