package dev.switchyard.server.control;

import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Release;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The highest cluster version that this node has heard of. It is kept on disk, so that a wrong release opens no log. */
final class KnownVersion {
    private static final Logger LOG = LoggerFactory.getLogger(KnownVersion.class);

    private final Path file;
    private final Release release;
    private final Executor disk;
    private volatile OptionalInt version = OptionalInt.empty();

    /** Every release must be able to read it, so it may only gain fields. */
    record Saved(int clusterVersion, String release) {}

    /** @throws IOException if the folder is at a version that the release does not support */
    KnownVersion(Path file, Release release, Executor disk) throws IOException {
        this.file = file;
        this.release = release;
        this.disk = disk;
        try {
            if (Files.exists(file)) {
                open(Json.decode(Bytes.of(Files.readAllBytes(file)), Saved.class));
            }
        } catch (MalformedException e) {
            LOG.warn("{} is damaged, and is written again", file);
        }
    }

    private void open(Saved saved) throws IOException {
        if (!release.supports(saved.clusterVersion())) {
            if (release.number().equals(saved.release())) {
                throw new MalformedException("this release cannot have written that version");
            }
            throw new IOException(
                    "this is %s, but release %s left its data at cluster version %d; %s"
                            .formatted(
                                    release,
                                    saved.release(),
                                    saved.clusterVersion(),
                                    saved.clusterVersion() > release.newestVersion()
                                            ? "after `upgrade finalize` there is no way back, so start that release"
                                            : "upgrade one release at a time, and run `switchyard upgrade finalize` after each"));
        }
        version = OptionalInt.of(saved.clusterVersion());
    }

    /** Empty until the node has first heard from its cluster. */
    OptionalInt get() {
        return version;
    }

    synchronized void hear(Routing routing) {
        if (!routing.epochs().isEmpty() && routing.clusterVersion() > version.orElse(0)) {
            Saved saved = new Saved(routing.clusterVersion(), release.number());
            version = OptionalInt.of(saved.clusterVersion());
            disk.execute(() -> save(saved));
        }
    }

    private void save(Saved saved) {
        try {
            Disk.replace(file, Json.encode(saved));
        } catch (IOException e) {
            LOG.warn("Cannot save {}: {}", file, e.toString());
        }
    }
}
