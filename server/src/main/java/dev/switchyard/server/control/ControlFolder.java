package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.raft.Disk;
import dev.switchyard.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Control's files on a node: whose folder this is, its copy of the cluster's view, and jars. */
final class ControlFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ControlFolder.class);
    private static final int FORMAT = 1;

    private final Path root;
    private Owner owner;

    /** While {@code founding}, a start carries on with the founding replicas. */
    record Owner(
            int format,
            String clusterId,
            String node,
            boolean founding,
            @Nullable String checksum) {
        Owner(String clusterId, String node, boolean founding) {
            this(FORMAT, clusterId, node, founding, checksumOf(FORMAT, clusterId, node));
        }

        boolean damaged() {
            return checksum != null && !checksum.equals(checksumOf(format, clusterId, node));
        }

        private static String checksumOf(int format, String clusterId, String node) {
            return Tokens.hash(format + " " + clusterId + " " + node);
        }
    }

    /** Claims the folder, or refuses one that belongs to another cluster or node. */
    ControlFolder(NodeConfig config) throws IOException {
        root = rootIn(config.data());
        Disk.createFolder(jars());
        owner = new Owner(config.charter().clusterId(), config.self().name(), false);
        Owner found = Files.exists(ownerFile()) ? readOwner() : null;
        if (found == null) {
            Disk.replace(ownerFile(), Json.encode(owner));
            return;
        }
        if (found.format() != FORMAT) {
            throw new IOException(
                    config.data() + " has format " + found.format() + "; this release reads format " + FORMAT);
        }
        if (!found.clusterId().equals(owner.clusterId()) || !found.node().equals(owner.node())) {
            throw new IOException(
                    "%s belongs to %s of cluster %s, not to %s of cluster %s; give this node another folder"
                            .formatted(
                                    config.data(), found.node(), found.clusterId(), owner.node(), owner.clusterId()));
        }
        owner = found;
    }

    /** Null if the file is damaged. It only guards against a mix-up of folders, so that must not stop the node. */
    private @Nullable Owner readOwner() throws IOException {
        try {
            Owner found = Json.decode(Bytes.of(Files.readAllBytes(ownerFile())), Owner.class);
            if (!found.damaged()) {
                return found;
            }
        } catch (MalformedException e) {
            // Damaged in another way.
        }
        LOG.warn("{} is damaged, and is written again", ownerFile());
        return null;
    }

    boolean founding() {
        return owner.founding();
    }

    void founding(boolean founding) throws IOException {
        owner = new Owner(owner.clusterId(), owner.node(), founding);
        Disk.replace(ownerFile(), Json.encode(owner));
    }

    Path view() {
        return root.resolve("view");
    }

    Path version() {
        return root.resolve("version.json");
    }

    static Path declaredIn(Path data) {
        return rootIn(data).resolve("declared");
    }

    static Path tenureIn(Path data) {
        return rootIn(data).resolve("tenure");
    }

    private static Path rootIn(Path data) {
        return data.resolve("control");
    }

    Path charter() {
        return root.resolve("charter");
    }

    Path founder() {
        return root.resolve("founder");
    }

    Path witness() {
        return root.resolve("witness.json");
    }

    Path jars() {
        return root.resolve("jars");
    }

    Path chunks() {
        return root.resolve("chunks");
    }

    private Path ownerFile() {
        return root.resolve("owner.json");
    }
}
