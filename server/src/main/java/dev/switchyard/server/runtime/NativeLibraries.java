package dev.switchyard.server.runtime;

import dev.switchyard.storage.Folders;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Unpacks and loads RocksDB's and BoringSSL's code at a node's start, from a folder that is not mounted noexec. */
public final class NativeLibraries {
    private NativeLibraries() {}

    public static void load(Path data, boolean tls) throws IOException {
        Path own = data.resolve("native");
        Folders.delete(own); // A node that was killed here has left 17 MB.
        List<String> obstacles = new ArrayList<>();
        Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
        for (Path parent : List.of(own, temporary)) {
            try {
                loadUnder(parent.equals(own) ? Files.createDirectory(own) : parent, tls);
                return;
            } catch (IOException | UnsatisfiedLinkError e) {
                obstacles.add((parent.equals(own) ? data : parent) + " (" + e.getMessage() + ")");
            } finally {
                Folders.delete(own);
            }
        }
        throw new IOException("cannot load native libraries from " + String.join(" or ", obstacles)
                + "; mount one without noexec, or name another folder: SWITCHYARD_JAVA_OPTS=-Djava.io.tmpdir=DIR");
    }

    /** A library that is loaded needs its file no longer. */
    private static void loadUnder(Path parent, boolean tls) throws IOException {
        Path folder = Files.createTempDirectory(parent, "switchyard-native-");
        try {
            requireExecutable(folder);
            NativeLibraryLoader.getInstance()
                    .loadLibrary(folder.toAbsolutePath().toString());
            RocksDB.loadLibrary();
            if (tls) {
                System.setProperty(
                        "io.netty.native.workdir", folder.toAbsolutePath().toString());
                OpenSsl.ensureAvailability();
            }
        } finally {
            Folders.delete(folder);
        }
    }

    /** Netty tries only once, so the folder is tested first. */
    private static void requireExecutable(Path folder) throws IOException {
        Path probe = Files.createFile(
                folder.resolve("probe"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (!Files.isExecutable(probe)) {
            throw new IOException("mounted noexec");
        }
    }
}
