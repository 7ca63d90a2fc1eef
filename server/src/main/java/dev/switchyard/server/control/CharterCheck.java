package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Disk;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from counting by another charter than its cluster's. One with data compares its charter with the one that it
 * first ran on. An empty one is compared by the nodes from which it learns of the cluster.
 */
final class CharterCheck {
    private static final Logger LOG = LoggerFactory.getLogger(CharterCheck.class);

    /** Of each part that decides a number, by its name in the file. How a part is summed must never change. */
    record Digests(Map<String, String> parts) {}

    private final Path file;
    private final Digests own;
    private final boolean stored;
    private volatile boolean passed;

    /** @throws IOException if the folder was written under another charter */
    CharterCheck(Charter charter, Path file) throws IOException {
        this.file = file;
        own = digestsOf(charter);
        Digests first = Disk.readRecord(file, Digests.class);
        if (first != null && !differences(first).isEmpty()) {
            throw new IOException("the charter's " + differences(first) + " changed since this node first ran."
                    + " A cluster keeps its charter for life, so put back the file that `init` wrote");
        }
        stored = first != null;
        passed = stored;
    }

    private static Digests digestsOf(Charter charter) {
        Settings settings = charter.settings();
        byte[] jar = charter.firstJob().jar();
        return new Digests(new TreeMap<>(Map.of(
                "format", digest(charter.format()),
                "fingerprint_key", digest(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow()),
                "settings",
                        digest(
                                settings.windowsS(),
                                settings.latenessS(),
                                settings.maxFutureS(),
                                settings.graceS(),
                                settings.partitions(),
                                settings.spread(),
                                settings.flushS(),
                                settings.ledgerShards(),
                                settings.logs(),
                                settings.stride()),
                "awaits_restore", digest(charter.awaitsRestore()),
                "first_job",
                        digest(
                                String.valueOf(charter.firstJob().jarSha256()),
                                jar == null ? "" : Tokens.sha256(Bytes.of(jar)),
                                new TreeMap<>(charter.firstJob().settings())))));
    }

    private static String digest(Object... values) {
        return Tokens.hash(Arrays.toString(values));
    }

    private String differences(Digests other) {
        return own.parts.entrySet().stream()
                .filter(part -> !part.getValue().equals(other.parts.getOrDefault(part.getKey(), part.getValue())))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(" and "));
    }

    boolean isPassed() {
        return passed;
    }

    /** Once the node has been told of the cluster, or if it has data from before this check. It blocks. */
    synchronized void pass() {
        passed = true;
        try {
            if (!stored) {
                Disk.writeRecord(file, own);
            }
        } catch (IOException e) {
            LOG.warn("Cannot save {} until the next start: {}", file, e.toString());
        }
    }

    /** The body of a call that asks about the cluster. Release 0.5 passes over what follows the value. */
    Bytes pack(Object value) {
        return Methods.pack(value, passed ? Bytes.EMPTY : Json.encode(own));
    }

    /** Serves such a call, unless it shows another charter. */
    RpcHandler guard(RpcHandler handler) {
        return body -> {
            Bytes shown = body.isEmpty() ? body : attachmentOf(body);
            String differences = shown.isEmpty() ? "" : differences(Json.decode(shown, Digests.class));
            if (!differences.isEmpty()) {
                throw new RpcException(
                        RpcException.Kind.DENIED,
                        "the two charters differ in " + differences
                                + ". Give every node the file that `init` wrote, unchanged");
            }
            return handler.handle(body);
        };
    }

    private static Bytes attachmentOf(Bytes body) {
        Decoder in = Methods.open(body);
        in.getBytes();
        return in.getRest();
    }
}
