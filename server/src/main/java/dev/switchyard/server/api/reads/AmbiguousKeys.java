package dev.switchyard.server.api.reads;

import dev.switchyard.protocol.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys of levels that this node's reads have lately found ambiguous, for its log and the status. Any thread may call it. */
public final class AmbiguousKeys {
    private static final int MOST = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(AmbiguousKeys.class);
    private static final long SHOWN_MS = 3_600_000;
    private static final int MOST_IN_STATUS = 3;

    private final LongSupplier nowMs;
    private final Map<String, Long> foundAtMs = new LinkedHashMap<>();

    public AmbiguousKeys(LongSupplier nowMs) {
        this.nowMs = nowMs;
    }

    synchronized void note(String words) {
        if (foundAtMs.remove(words) == null) {
            LOG.warn("A level is ambiguous: {}", Json.MAPPER.getNodeFactory().textNode(words));
        }
        foundAtMs.put(words, nowMs.getAsLong());
        if (foundAtMs.size() > MOST) {
            foundAtMs.remove(foundAtMs.keySet().iterator().next());
        }
    }

    /** The newest, each as words that can follow the node's name. */
    public synchronized List<String> report() {
        foundAtMs.values().removeIf(atMs -> nowMs.getAsLong() - atMs > SHOWN_MS);
        return foundAtMs.keySet().stream()
                .skip(Math.max(0, foundAtMs.size() - MOST_IN_STATUS))
                .map(words -> "has read that " + words)
                .toList();
    }
}
