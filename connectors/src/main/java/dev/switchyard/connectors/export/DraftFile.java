package dev.switchyard.connectors.export;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the file that is to take another's place, for the same readers. */
final class DraftFile {
    private static final Set<StandardOpenOption> NEW = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);

    private DraftFile() {}

    static FileChannel create(Path draft, Path replaced) throws IOException {
        PosixFileAttributes old;
        try {
            old = Files.readAttributes(replaced, PosixFileAttributes.class);
        } catch (NoSuchFileException | UnsupportedOperationException e) {
            return FileChannel.open(draft, NEW);
        }
        FileChannel channel = FileChannel.open(
                draft, NEW, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            open(draft, old, Acl.of(replaced));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        return channel;
    }

    /** No step lets in anyone whom the old file kept out, since a reader that opens the draft now could read it later. */
    private static void open(Path draft, PosixFileAttributes old, @Nullable Acl acl) throws IOException {
        boolean sameGroup = trySet(draft, "group", old.group());
        if (acl != null) {
            (sameGroup ? acl : acl.withGroupAsOthers()).giveTo(draft);
        } else {
            Acl.removeFrom(draft);
            String mode = PosixFilePermissions.toString(old.permissions());
            String groupAsOthers = mode.substring(0, 3) + mode.substring(6).repeat(2);
            trySet(draft, "permissions", PosixFilePermissions.fromString(sameGroup ? mode : groupAsOthers));
        }
        trySet(draft, "owner", old.owner());
    }

    /** Only root can give a file away, and some mounts take none of these. */
    private static boolean trySet(Path file, String attribute, Object value) {
        try {
            Files.setAttribute(file, "posix:" + attribute, value, LinkOption.NOFOLLOW_LINKS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
