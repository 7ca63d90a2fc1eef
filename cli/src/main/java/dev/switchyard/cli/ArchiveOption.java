package dev.switchyard.cli;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.storage.objects.ObjectStores;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads {@code --archive} as people write it. */
public final class ArchiveOption {
    private ArchiveOption() {}

    /** A folder becomes an absolute path, since nodes run elsewhere. Picocli would quote a bad value, which may hold keys. */
    public static String url(String given) {
        String text = given.replaceFirst("(?i)^s3://", ArchiveUrl.S3).replaceFirst("^file:(//)?(?=/)", "");
        String url = text.isBlank() || text.matches("(?s)\\w+:.*|.*\\p{Cntrl}.*")
                ? text.replaceFirst("/+$", "")
                : Path.of(text).toAbsolutePath().normalize().toString();
        String objection = ArchiveUrl.objection(url);
        if (objection != null) {
            throw Failure.wrongCall(objection);
        }
        return url;
    }

    /** Before a cluster is founded on this machine, which could only warn of it. */
    public static void requireUnused(@Nullable String url) {
        if (url != null) {
            try (ObjectStore store = ObjectStores.open(url)) {
                ArchiveOwner.requireNone(store);
            } catch (ArchiveException e) {
                throw Failure.refused(String.valueOf(e.getMessage()));
            }
        }
    }
}
