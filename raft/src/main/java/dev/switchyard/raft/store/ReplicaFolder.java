package dev.switchyard.raft.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One group's folder on this node: who its replica is, its log and snapshots, and a tombstone if one has left. */
public record ReplicaFolder(Path path, GroupId group) {
    private static final Pattern TERM_AND_VOTE = Pattern.compile(
            "(?s)(?=.*(^|\n)term=(?<term>\\d{1,18})\n)(?=.*(^|\n)votedFor=)(?!.*\\\\u)[\\s\\p{Graph}]*");

    /** @param members the configuration to assume until the log gives one; empty for an invited replica */
    public record Identity(ReplicaId id, List<ReplicaId> members) {}

    @Nullable
    public Identity identity() throws IOException {
        return Disk.readRecord(path.resolve("identity"), Identity.class);
    }

    @Nullable
    public Report tombstone() throws IOException {
        return Disk.readRecord(path.resolve("tombstone"), Report.class);
    }

    private record Incarnations(Map<String, Long> latest) {}

    /** The latest that it has heard of for each peer. A file that is missing or damaged says nothing. */
    public Map<String, Long> incarnations() throws IOException {
        Incarnations stored = Disk.readRecord(path.resolve("incarnations"), Incarnations.class);
        return stored == null ? Map.of() : stored.latest();
    }

    public void storeIncarnations(Map<String, Long> latest) throws IOException {
        Disk.writeRecord(path.resolve("incarnations"), new Incarnations(latest));
    }

    /** Starts a replica. The identity comes last, so that a crash leaves either a whole replica or none. */
    public void create(Identity identity, Disk.Step fill) throws IOException {
        Disk.createFolder(path);
        deleteData();
        fill.run();
        Disk.writeRecord(path.resolve("identity"), identity);
    }

    /** Starts a replica that belongs behind the gate. If only its identity was lost, it keeps its log, which may be the last copy. */
    public void rebuild(Identity identity, Position committed) throws IOException {
        if (Disk.exists(storage())) {
            CommitMark mark = new CommitMark(commitMark());
            mark.load();
            mark.begin(committed);
            Disk.writeRecord(path.resolve("identity"), identity);
        } else {
            create(identity, () -> new CommitMark(commitMark()).begin(committed));
        }
    }

    /** Also a damaged one. */
    public boolean hasIdentityFile() throws IOException {
        return Disk.exists(path.resolve("identity"));
    }

    /** An earlier release would take the log's archived part for lost, and so drop the rest. */
    public void barEarlierReleases(Identity identity) throws IOException {
        Disk.upgradeRecord(path.resolve("identity"), identity);
    }

    public void bury(Report successors) throws IOException {
        Disk.writeRecord(path.resolve("tombstone"), successors);
        deleteReplica();
    }

    /** Finishes a {@link #bury} that a crash may have cut short. It needs no room. */
    public void deleteReplica() throws IOException {
        Files.deleteIfExists(path.resolve("identity"));
        Disk.sync(path);
        deleteData();
    }

    private void deleteData() throws IOException {
        deleteEntries();
        Files.deleteIfExists(commitMark());
    }

    /** Leaves a replica that has to be filled again, behind the gate. */
    public void deleteEntries() throws IOException {
        for (Path folder : List.of(
                storage(),
                snapshots(),
                archive(),
                bookmarks(),
                refill(),
                setAside().folder())) {
            Disk.discard(folder);
        }
    }

    /** Exists while a run has not yet checked its snapshot. Damage may have ended that run, so the next one checks first. */
    public Path uncheckedMark() {
        return path.resolve("unchecked");
    }

    public SetAside setAside() {
        return new SetAside(path.resolve("set-aside"));
    }

    /** Holds entries that are on their way back into the log. */
    public Path refill() {
        return path.resolve("refill");
    }

    public Path commitMark() {
        return path.resolve("committed");
    }

    public Path archive() {
        return path.resolve("archive");
    }

    public Path bookmarks() {
        return path.resolve("bookmarks");
    }

    public Path snapshots() {
        return path.resolve("snapshots");
    }

    /** Ratis's storage directory. */
    public Path storage() {
        return path.resolve("log");
    }

    public Path segments() {
        return storage().resolve(Wire.uuidOf(group).toString()).resolve("current");
    }

    /** In Ratis's format. Its own way to write the file leaves an empty one in its place if the write fails. */
    public void storeVote(long term, String votedFor) throws IOException {
        Disk.replace(termAndVote(), Bytes.of(("term=" + term + "\nvotedFor=" + votedFor + "\n").getBytes(UTF_8)));
    }

    private Path termAndVote() {
        return segments().resolve("raft-meta");
    }

    /** -1 if the file of its term and vote is missing or damaged. */
    public long storedTerm() throws IOException {
        String stored = "";
        try {
            stored = new String(Files.readAllBytes(termAndVote()), UTF_8);
        } catch (IOException e) {
            DamageException.require(e);
        }
        Matcher sound = TERM_AND_VOTE.matcher(stored);
        return sound.matches() ? Long.parseLong(sound.group("term")) : -1;
    }

    /** Sets the two files that Ratis keeps beside the log, neither of which has a checksum. */
    public void prepare(Bookmarks.@Nullable Bookmark start) throws IOException {
        if (storedTerm() < 0) {
            // The gate makes a forgotten term or vote harmless.
            storeVote(start == null ? 0 : start.last().term(), "");
        }
        Path configuration = segments().resolve("raft-meta.conf");
        if (start == null) {
            Files.deleteIfExists(configuration);
        } else {
            Disk.replace(configuration, Wire.encode(start.configuration()));
        }
    }
}
