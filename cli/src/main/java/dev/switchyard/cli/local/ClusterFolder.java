package dev.switchyard.cli.local;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.setup.Certificates;
import dev.switchyard.cli.setup.CharterFile;
import dev.switchyard.cli.setup.Members;
import dev.switchyard.cli.setup.PrivateFiles;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files of a local cluster. All but the nodes' data lie outside the data folders, which may be wiped. */
final class ClusterFolder {
    private static final int FORMAT = 1;
    /** A file lock keeps other processes out, but not other threads. */
    private static final Map<Path, Lock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private final Path dir;

    /** The content of {@code cluster.json}. */
    record Description(int format, String token, @Nullable String ca, List<NodeEntry> processes) {}

    /** The pid is that of its last start, or null before its first. */
    record NodeEntry(String name, @Nullable Long pid, String data, URI url, String log) {}

    interface Change {
        void run() throws IOException;
    }

    ClusterFolder(Path dir) {
        this.dir = dir;
    }

    Path dir() {
        return dir;
    }

    Path data(String node) {
        return dir.resolve(node);
    }

    Path log(String node) {
        return dir.resolve(node + ".log");
    }

    Path charterFile() {
        return dir.resolve("charter.json");
    }

    Certificates certificates() {
        return new Certificates(dir.resolve("certs"));
    }

    Charter charter() throws IOException {
        return CharterFile.read(charterFile());
    }

    /** Until it is founded, nobody has been given the token, so the nodes hold nothing of value. */
    boolean founded() {
        return Files.exists(descriptionFile());
    }

    Description description() throws IOException {
        if (!founded()) {
            throw Failure.wrongCall(dir + " holds no cluster; `switchyard up --dir " + dir + "` makes one");
        }
        Description description = PrivateFiles.readJson(descriptionFile(), Description.class);
        if (description.format() > FORMAT) {
            throw Failure.refused(descriptionFile() + " was made by a newer release of switchyard");
        }
        return description;
    }

    /** Writes {@code cluster.json}, which also ends a founding. */
    void describe(String token, boolean tls, List<Member> members, Map<String, Long> pids) throws IOException {
        List<NodeEntry> entries = members.stream()
                .map(member -> new NodeEntry(
                        member.name(),
                        pids.get(member.name()),
                        data(member.name()).toString(),
                        Members.url(member, tls),
                        log(member.name()).toString()))
                .toList();
        String ca = tls ? certificates().caFile().toString() : null;
        PrivateFiles.writeJson(descriptionFile(), new Description(FORMAT, token, ca, entries));
        Files.deleteIfExists(foundingMark());
    }

    /** Clears away what an unfinished founding left, and refuses to touch anything else. */
    void beginFounding(List<Member> members) throws IOException {
        if (Files.exists(foundingMark())) {
            for (String node : Files.readAllLines(foundingMark())) {
                Folders.delete(data(node));
                Files.deleteIfExists(log(node));
            }
            Files.deleteIfExists(charterFile());
        }
        List<Path> needed = new ArrayList<>(List.of(charterFile()));
        members.forEach(member -> needed.add(data(member.name())));
        for (Path path : needed) {
            if (Files.exists(path)) {
                throw Failure.refused(path + " exists, but " + descriptionFile()
                        + " does not. Put that file back, or choose another folder for a new cluster");
            }
        }
        PrivateFiles.write(foundingMark(), members.stream().map(Member::name).collect(Collectors.joining("\n")));
    }

    /** Runs a change while no other process or thread makes one. */
    void locked(Change change) throws IOException {
        Lock threads = THREAD_LOCKS.computeIfAbsent(dir, unused -> new ReentrantLock());
        threads.lock();
        try (FileChannel file =
                        FileChannel.open(dir.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock unused = file.lock()) {
            change.run();
        } finally {
            threads.unlock();
        }
    }

    private Path descriptionFile() {
        return dir.resolve("cluster.json");
    }

    private Path foundingMark() {
        return dir.resolve(".founding");
    }
}
