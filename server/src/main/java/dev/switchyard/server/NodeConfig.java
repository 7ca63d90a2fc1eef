package dev.switchyard.server;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one node is started.
 *
 * @param self its name and advertised address; a node that control does not know joins the cluster
 * @param bindHost the interface to listen on
 * @param seeds peer addresses to ask, besides the founders'
 * @param found whether to take part in a founding, if no founder has ever been in the cluster
 * @param tlsFolder holds {@code ca.pem}, {@code node.pem} and {@code node.key}; null without TLS
 * @param clockOffset added to the wall clock, for skew tests
 */
public record NodeConfig(
        Charter charter,
        Member self,
        String bindHost,
        List<String> seeds,
        Path data,
        boolean found,
        @Nullable Path tlsFolder,
        Duration clockOffset) {
    /** As a node of a restored cluster runs. */
    public NodeConfig with(Charter restored) {
        return new NodeConfig(restored, self, bindHost, seeds, data, found, tlsFolder, clockOffset);
    }

    /** The empty file by which an operator lets the founders found, once. It lies with the data, so that a wiped disk lacks it. */
    public static Path foundingOrderIn(Path data) {
        return data.resolve("found");
    }
}
