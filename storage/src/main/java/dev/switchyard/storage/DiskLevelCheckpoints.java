package dev.switchyard.storage;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.spill.RowsGoneException;
import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A folder for each bucket, with a file for each checkpoint: compressed blocks with their lengths. Its name has the checksum, so
 * that an empty one takes no block of the disk. Nothing is
 * synced, and a failure costs only time, since a read can always fold the ledger's rows again.
 */
public final class DiskLevelCheckpoints implements LevelCheckpoints {
    /** An export of a month leaves up to five. */
    private static final int MOST_OF_A_SCOPE = 8;

    private static final Pattern NAME = Pattern.compile("[a-z0-9]+(_-?\\d{1,18}){4}");
    private static final int BUFFER_BYTES = 32 * 1024;

    private final Path folder;
    private final Path drafts;

    private record Name(Path file, long atS, Corrected corrected, long checksum) {
        static Name of(Path file) {
            String[] parts = file.getFileName().toString().split("_", -1);
            return new Name(
                    file,
                    Long.parseLong(parts[1]),
                    new Corrected(Long.parseLong(parts[2]), Long.parseLong(parts[3])),
                    Long.parseLong(parts[4]));
        }
    }

    public DiskLevelCheckpoints(Path folder) throws IOException {
        this.folder = folder;
        drafts = folder.resolve("drafts");
        Folders.delete(drafts);
    }

    @Override
    public @Nullable Stored find(Scope scope, long latestS, long mostBytes) {
        List<Name> candidates = list(scope).stream()
                .map(Name::of)
                .filter(name -> name.atS <= latestS)
                .sorted(Comparator.comparingLong(Name::atS)
                        .thenComparingLong(name -> name.corrected.position() + name.corrected.restatements())
                        .reversed())
                .toList();
        for (Name name : candidates) {
            File file = name.file.toFile();
            long bytes = file.length();
            if (bytes > mostBytes) {
                continue;
            }
            if (read(name, block -> {})) {
                file.setLastModified(System.currentTimeMillis());
                return new Stored(name.atS, name.corrected, bytes, visitor -> {
                    if (!read(name, block -> visitor.accept(inflated(block)))) {
                        throw new RowsGoneException("a checkpoint of levels was dropped during the read");
                    }
                });
            }
            file.delete();
        }
        return null;
    }

    /** Returns whether the file was there and whole. */
    private static boolean read(Name name, Consumer<byte[]> visitor) {
        CRC32C checksum = new CRC32C();
        try (DataInputStream in = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(name.file)), checksum))) {
            for (long left = Files.size(name.file); left > 0; ) {
                byte[] block = in.readNBytes(Math.max(0, in.readInt()));
                left -= Integer.BYTES + block.length;
                visitor.accept(block);
            }
            return checksum.getValue() == name.checksum;
        } catch (IOException | UncheckedIOException e) {
            return false;
        }
    }

    private static Bytes inflated(byte[] block) {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(block))) {
            return Bytes.of(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] deflated(Bytes block) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Deflater quickly = new Deflater(Deflater.BEST_SPEED);
        try (DeflaterOutputStream out = new DeflaterOutputStream(bytes, quickly)) {
            out.write(block.array(), block.offset(), block.length());
        } finally {
            quickly.end();
        }
        return bytes.toByteArray();
    }

    @Override
    public Writer create(Scope scope, long atS, Corrected corrected) {
        return new Draft(
                scope, prefixOf(scope) + atS + "_" + corrected.position() + "_" + corrected.restatements() + "_");
    }

    private final class Draft implements Writer {
        private final Scope scope;
        private final String name;
        private final Path file = drafts.resolve(UUID.randomUUID().toString());
        private final CRC32C checksum = new CRC32C();
        /** Null once it has failed. */
        private @Nullable DataOutputStream out;

        Draft(Scope scope, String name) {
            this.scope = scope;
            this.name = name;
            try {
                drafts.toFile().mkdirs();
                out = new DataOutputStream(new CheckedOutputStream(
                        new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES), checksum));
            } catch (IOException e) {
                out = null;
            }
        }

        @Override
        public void append(Bytes block) {
            try {
                if (out != null) {
                    byte[] stored = deflated(block);
                    out.writeInt(stored.length);
                    out.write(stored);
                }
            } catch (IOException e) {
                close();
            }
        }

        @Override
        public void finish() {
            if (out == null) {
                return;
            }
            try {

                out.close();
                folderOf(scope).toFile().mkdirs();
                dropLeastUsed(scope);
                Files.move(file, folderOf(scope).resolve(name + checksum.getValue()), StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                close();
            }
        }

        @Override
        public void close() {
            try (DataOutputStream open = out) {
                out = null;
            } catch (IOException expected) {
                // It is deleted anyway.
            }
            file.toFile().delete();
        }
    }

    private void dropLeastUsed(Scope scope) {
        list(scope).stream()
                .map(file -> Map.entry(file.toFile(), -file.toFile().lastModified()))
                .sorted(Map.Entry.comparingByValue())
                .skip(MOST_OF_A_SCOPE - 1)
                .forEach(old -> old.getKey().delete());
    }

    private List<Path> list(Scope scope) {
        String prefix = prefixOf(scope);
        String[] names = folderOf(scope)
                .toFile()
                .list((parent, name) ->
                        name.startsWith(prefix) && NAME.matcher(name).matches());
        return names == null
                ? List.of()
                : Arrays.stream(names).map(folderOf(scope)::resolve).toList();
    }

    private Path folderOf(Scope scope) {
        return folder.resolve(Integer.toString(scope.bucket()));
    }

    /** Tenants choose their names, so the hash must be one whose collisions nobody can find. */
    private static String prefixOf(Scope scope) {
        String tenant = scope.tenant();
        return (tenant == null ? "all" : Tokens.sha256(Bytes.utf8(tenant))) + "_";
    }
}
