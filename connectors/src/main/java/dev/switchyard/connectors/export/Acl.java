package dev.switchyard.connectors.export;

import com.sun.jna.Native;
import com.sun.jna.platform.linux.XAttr;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file's POSIX access list, as Linux stores it: a version of four bytes, and then entries of eight, each with a tag,
 * permissions and an id. While a file has one, the group bits of its mode are the list's mask, and not its group's rights.
 */
final class Acl {
    private static final String ATTRIBUTE = "system.posix_acl_access";
    private static final int MOST_BYTES = 64 * 1024;
    private static final int HEADER_BYTES = 4;
    private static final int ENTRY_BYTES = 8;
    private static final short GROUP = 0x04;
    private static final short OTHERS = 0x20;

    private final ByteBuffer stored;

    private Acl(byte[] stored) {
        this.stored = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Null if the mode says it all. */
    static @Nullable Acl of(Path file) throws IOException {
        byte[] stored = new byte[MOST_BYTES];
        int length = XAttr.INSTANCE
                .getxattr(file.toString(), ATTRIBUTE, stored, new XAttr.size_t(stored.length))
                .intValue();
        if (length < 0) {
            requireAbsent(file, "read");
            return null;
        }
        return new Acl(Arrays.copyOf(stored, length));
    }

    /** A new file has the default list of its folder. */
    static void removeFrom(Path file) throws IOException {
        if (of(file) != null && XAttr.INSTANCE.removexattr(file.toString(), ATTRIBUTE) < 0) {
            requireAbsent(file, "remove");
        }
    }

    /** For a file that must have another group, which then gets only what everyone had. */
    Acl withGroupAsOthers() {
        Acl changed = new Acl(stored.array().clone());
        changed.stored.putShort(permissionsAt(GROUP), stored.getShort(permissionsAt(OTHERS)));
        return changed;
    }

    /** It sets the file's mode too. */
    void giveTo(Path file) throws IOException {
        if (XAttr.INSTANCE.setxattr(file.toString(), ATTRIBUTE, stored.array(), new XAttr.size_t(stored.limit()), 0)
                < 0) {
            throw failure(file, "set", Native.getLastError());
        }
    }

    /** Every list has one entry for the group, and one for the others. */
    private int permissionsAt(short tag) {
        int at = HEADER_BYTES;
        while (stored.getShort(at) != tag) {
            at += ENTRY_BYTES;
        }
        return at + Short.BYTES;
    }

    private static void requireAbsent(Path file, String verb) throws IOException {
        int errno = Native.getLastError();
        if (errno != XAttr.ENODATA && errno != XAttr.ENOTSUP) {
            throw failure(file, verb, errno);
        }
    }

    private static IOException failure(Path file, String verb, int errno) {
        return new FileSystemException(file.toString(), null, "cannot " + verb + " its ACL (errno " + errno + ")");
    }
}
