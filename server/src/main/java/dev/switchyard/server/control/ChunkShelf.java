package dev.switchyard.server.control;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The jars' chunks on a replica of control, a file each. The log and the snapshot are what make them durable. */
final class ChunkShelf {
    private static final String SUFFIX = ".chunk";

    private final Path folder;
    /** By file name. A chunk's file has no checksum of its own, and its name fixes its contents. */
    private final Map<String, Manifest.Part> sums = new ConcurrentHashMap<>();

    ChunkShelf(Path folder) {
        this.folder = folder;
    }

    void put(ControlEntry.JarChunk chunk, Bytes bytes) throws IOException {
        Path file = file(chunk.sha256(), chunk.index());
        // A snapshot may share the old file.
        Files.deleteIfExists(file);
        Files.write(file, bytes.copy());
        sums.put(nameOf(file), Manifest.Part.of(nameOf(file), bytes));
    }

    Bytes get(String sha256, int index) throws IOException {
        Path file = file(sha256, index);
        Bytes bytes = Bytes.of(Files.readAllBytes(file));
        requireKnown(Manifest.Part.of(nameOf(file), bytes));
        return bytes;
    }

    /** Throws if a snapshot's file is a chunk that differs from the one that was put here. Any thread may call it. */
    void check(Path file) throws IOException {
        if (sums.containsKey(nameOf(file))) {
            requireKnown(Manifest.Part.of(file));
        }
    }

    private void requireKnown(Manifest.Part found) throws DamageException {
        if (!found.equals(sums.getOrDefault(found.name(), found))) {
            throw new DamageException(found.name() + " fails its checksum");
        }
    }

    private static String nameOf(Path file) {
        return file.getFileName().toString();
    }

    void keepOnly(Set<String> jars) throws IOException {
        for (Path chunk : chunksIn(Files.createDirectories(folder))) {
            if (jars.stream().noneMatch(chunk.getFileName().toString()::startsWith)) {
                Files.delete(chunk);
                sums.remove(nameOf(chunk));
            }
        }
    }

    void saveTo(Path snapshot) throws IOException {
        link(folder, snapshot);
    }

    void loadFrom(Path snapshot) throws IOException {
        link(snapshot, folder);
        for (Path chunk : chunksIn(folder)) {
            sums.put(nameOf(chunk), Manifest.Part.of(chunk));
        }
    }

    private Path file(String sha256, int index) {
        return folder.resolve(sha256 + "-" + index + SUFFIX);
    }

    private static void link(Path from, Path to) throws IOException {
        for (Path chunk : chunksIn(from)) {
            Files.createLink(to.resolve(chunk.getFileName()), chunk);
        }
    }

    private static List<Path> chunksIn(Path folder) throws IOException {
        return Disk.list(folder).stream()
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }
}
