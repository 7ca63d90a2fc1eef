package dev.switchyard.raft.message;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Describes a snapshot.
 *
 * @param configuration the log entry of the group's configuration as of {@code last}
 */
public record Manifest(Position last, byte[] configuration, List<Part> files) {
    public record Part(String name, long size, long crc32c) {
        private static final long UNREAD = -1;

        public Part {
            if (name.isEmpty() || name.contains("/") || name.equals("..") || name.equals(".")) {
                throw new IllegalArgumentException("'" + name + "' is not a plain file name");
            }
        }

        /** For a file with checksums of its own. Only its size is checked here. */
        public static Part unread(Path file) throws IOException {
            return new Part(file.getFileName().toString(), Files.size(file), UNREAD);
        }

        public boolean matches(long otherSize, long otherCrc32c) {
            return size == otherSize && (crc32c == UNREAD || crc32c == otherCrc32c);
        }

        public static Part of(String name, Bytes contents) {
            CRC32C crc = new CRC32C();
            crc.update(contents.array(), contents.offset(), contents.length());
            return new Part(name, contents.length(), crc.getValue());
        }

        public static Part of(Path file) throws IOException {
            CRC32C crc = new CRC32C();
            byte[] buffer = new byte[256 * 1024];
            long size = 0;
            try (InputStream input = Files.newInputStream(file)) {
                for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                    crc.update(buffer, 0, count);
                    size += count;
                }
            }
            return new Part(file.getFileName().toString(), size, crc.getValue());
        }

        /** Throws a {@link DamageException} if the folder's file is not of this size. */
        public void checkSizeIn(Path folder) throws IOException {
            if (Files.size(folder.resolve(name)) != size) {
                throw new DamageException(name + " has the wrong length");
            }
        }

        public void checkIn(Path folder) throws IOException {
            checkSizeIn(folder);
            if (crc32c != UNREAD && !equals(of(folder.resolve(name)))) {
                throw new DamageException(name + " fails its checksum");
            }
        }
    }

    public LogEntryProto configurationEntry() {
        return Wire.decode(LogEntryProto.parser(), Bytes.of(configuration));
    }
}
