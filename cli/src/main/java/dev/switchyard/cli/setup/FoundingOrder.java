package dev.switchyard.cli.setup;

import dev.switchyard.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The order to found a cluster, which is given once and used up. A charter and a command line outlast the cluster's disks, so neither holds it. */
public final class FoundingOrder {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingOrder.class);

    private FoundingOrder() {}

    public static void give(Path data) throws IOException {
        PrivateFiles.write(NodeConfig.foundingOrderIn(data), "");
    }

    /** For a founder that runs where the charter was made. */
    static void leaveBeside(Path charter) throws IOException {
        PrivateFiles.write(beside(charter), "");
    }

    /** Only the one node that deletes it has it. */
    static void take(Path charter, Path data) throws IOException {
        try {
            if (!Files.deleteIfExists(beside(charter))) {
                return;
            }
        } catch (IOException e) {
            LOG.warn("{} counts for nothing, since it cannot be used up: {}", beside(charter), e.toString());
            return;
        }
        give(data);
    }

    private static Path beside(Path charter) {
        return charter.resolveSibling(charter.getFileName() + ".found");
    }
}
