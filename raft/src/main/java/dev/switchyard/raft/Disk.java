package dev.switchyard.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Json;
import java.io.File;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The steps that make a change to a folder survive a power cut. */
public final class Disk {
    /** Records are the same in both. Format 2 keeps release 0.1.0 away from a log that may be partly archived. */
    private static final int FORMAT = 2;

    private static final long MAX_RESERVE_BYTES = 2L << 30;

    private Disk() {}

    /** Work that may use the disk. */
    public interface Step {
        void run() throws IOException;
    }

    /** Forces a file's contents, or a folder's names, to the disk. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            sync(channel, true);
        }
    }

    /** Its failure is of a kind of its own, so that nobody takes it for one that can be waited out. */
    public static void sync(FileChannel file, boolean withAllMetadata) throws SyncFailedException {
        try {
            file.force(withAllMetadata);
        } catch (IOException e) {
            SyncFailedException failure = new SyncFailedException("cannot sync: " + e.getMessage());
            failure.initCause(e);
            throw failure;
        }
    }

    /** The free space below which a node refuses events, which keeps room for ticks, commits and commands. */
    public static long reserveBytes(File folder) {
        return Math.min(MAX_RESERVE_BYTES, folder.getTotalSpace() / 10);
    }

    /** The free space below which it keeps nothing that it can do without. */
    public static long roomyBytes(File folder) {
        return 2 * reserveBytes(folder);
    }

    public static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(parentOf(folder));
            Files.createDirectories(folder);
            sync(parentOf(folder));
        }
    }

    /** Atomically. The contents must already be on the disk. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(parentOf(to));
    }

    public static void replace(Path file, Bytes contents) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.write(draft, contents.copy());
        sync(draft);
        rename(draft, file);
    }

    /** Stores a value as one line of format and checksum, and one of JSON. */
    public static void writeRecord(Path file, Object value) throws IOException {
        String json = new String(Json.encode(value).copy(), UTF_8);
        replace(file, Bytes.of((headingOf(FORMAT, json) + "\n" + json).getBytes(UTF_8)));
    }

    /** Null if the file is missing or damaged. */
    public static <T> @Nullable T readRecord(Path file, Class<T> type) throws IOException {
        String[] lines;
        try {
            lines = new String(Files.readAllBytes(file), UTF_8).split("\n", 2);
        } catch (IOException e) {
            DamageException.require(e);
            return null;
        }
        for (int format = 1; lines.length == 2 && format < 100; format++) {
            if (lines[0].equals(headingOf(format, lines[1]))) {
                if (format > FORMAT) {
                    throw new IOException(file + " has format " + format + "; this release reads up to " + FORMAT);
                }
                return Json.decode(Bytes.of(lines[1].getBytes(UTF_8)), type);
            }
        }
        return null;
    }

    /** Writes a record again if it has an earlier format. */
    public static void upgradeRecord(Path file, Object value) throws IOException {
        if (!Files.readString(file).startsWith("format " + FORMAT + " ")) {
            writeRecord(file, value);
        }
    }

    private static String headingOf(int format, String json) {
        CRC32C crc = new CRC32C();
        crc.update((format + json).getBytes(UTF_8));
        return "format " + format + " crc32c " + crc.getValue();
    }

    /** Unlike {@link Files#exists}, it throws if it cannot tell, as for lack of permission. */
    public static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    public static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }

    public static void delete(Path path) throws IOException {
        FileUtils.deleteFully(path);
    }

    /** Deletes a folder in which another thread may still be making files. Once it is renamed, they fail. */
    public static void discard(Path folder) throws IOException {
        Path discarded = folder.resolveSibling("discarded");
        delete(discarded);
        if (!exists(folder)) {
            return;
        }
        try {
            Files.move(folder, discarded);
            delete(discarded);
        } catch (NoSuchFileException | DirectoryNotEmptyException absentOrJustChanged) {
            delete(discarded);
        }
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
