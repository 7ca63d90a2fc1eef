package dev.switchyard.server.worker;

import dev.switchyard.protocol.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The types of which this node's workers have lately had an event that no {@code where} takes. Any thread may call it. */
final class UnmatchedEvents {
    private static final Logger LOG = LoggerFactory.getLogger(UnmatchedEvents.class);
    private static final long SHOWN_MS = 24 * 3_600_000;
    private static final long LOG_EVERY_MS = 60_000;
    private static final int MOST_IN_STATUS = 3;

    private record Sighting(String words, long atMs, long loggedAtMs) {}

    private final LongSupplier nowMs;
    /** Oldest first. Only a type with a definition can be here, so they are few. */
    private final Map<String, Sighting> byType = new LinkedHashMap<>();

    UnmatchedEvents(LongSupplier nowMs) {
        this.nowMs = nowMs;
    }

    synchronized void note(String build, String type, String example) {
        if (build.equals(SideWorkers.TRIAL_ID)) {
            return; // It bills nothing, and may yet be refused.
        }
        String words = ("events of the type '%s' that no 'where' of build %s takes, so they are not billed, such as %s."
                        + " Define a meter for them and restate their windows, or add \"otherwise\": \"ignore\" to"
                        + " that type's definitions")
                .formatted(type, build, example);
        long atMs = nowMs.getAsLong();
        Sighting last = byType.remove(type);
        long loggedAtMs = last == null || atMs - last.loggedAtMs >= LOG_EVERY_MS ? log(words, atMs) : last.loggedAtMs;
        byType.put(type, new Sighting(words, atMs, loggedAtMs));
    }

    private static long log(String words, long atMs) {
        LOG.warn("There are {}", Json.MAPPER.getNodeFactory().textNode(words));
        return atMs;
    }

    /** The newest, each as words that can follow the node's name. */
    synchronized List<String> report() {
        byType.values().removeIf(seen -> nowMs.getAsLong() - seen.atMs > SHOWN_MS);
        return byType.values().stream()
                .skip(Math.max(0, byType.size() - MOST_IN_STATUS))
                .map(seen -> "has had " + seen.words)
                .toList();
    }
}
