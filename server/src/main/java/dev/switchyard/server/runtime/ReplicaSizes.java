package dev.switchyard.server.runtime;

import dev.switchyard.protocol.GroupId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a copy of each replica in a data folder would take. Each part of a node keeps a group's files in a folder of its name. */
final class ReplicaSizes {
    private ReplicaSizes() {}

    static Map<GroupId, Long> under(File data) {
        // Snapshots are hard links to live files, so each file is counted once.
        Map<GroupId, Map<Object, Long>> files = new HashMap<>();
        for (File part : childrenOf(data)) {
            addIfGroup(part, files);
            childrenOf(part).forEach(folder -> addIfGroup(folder, files));
        }
        Map<GroupId, Long> sizes = new HashMap<>();
        files.forEach((group, own) ->
                sizes.put(group, own.values().stream().mapToLong(bytes -> bytes).sum()));
        return sizes;
    }

    private static void addIfGroup(File folder, Map<GroupId, Map<Object, Long>> files) {
        if (folder.isDirectory() && folder.getName().matches(GroupId.NAME_PATTERN)) {
            add(folder.toPath(), files.computeIfAbsent(GroupId.parse(folder.getName()), first -> new HashMap<>()));
        }
    }

    private static void add(Path path, Map<Object, Long> files) {
        try {
            BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
            if (file.isDirectory()) {
                childrenOf(path.toFile()).forEach(child -> add(child.toPath(), files));
            } else {
                files.put(Objects.requireNonNullElse(file.fileKey(), path), file.size());
            }
        } catch (IOException deletedMeanwhile) {
            // It takes no room.
        }
    }

    private static List<File> childrenOf(File folder) {
        File[] children = folder.listFiles();
        return children == null ? List.of() : List.of(children);
    }
}
