package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.Loops;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The late events that two nodes have just been given, by run. A large request has more of them than are copied at once,
 * and many senders send all of it again. Only by passing over these does each resend get further.
 */
final class RecentlyKept {
    private static final int MOST_RUNS = 8_192;
    /** Short, since a list may drop the events, and a later resend should put them back. */
    private static final long KEEP_MS = 120_000;

    private final Map<ByteBuffer, Long> keptAtMs = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<ByteBuffer, Long> eldest) {
            return size() > MOST_RUNS;
        }
    };

    /** Stands for the late events of one run, with their verdicts. */
    static final class Key {
        private final MessageDigest digest = RefusalKeys.sha256();

        void add(byte code, Bytes event) {
            digest.update(code);
            digest.update(event.array(), event.offset(), event.length());
        }

        ByteBuffer build() {
            return ByteBuffer.wrap(digest.digest());
        }
    }

    synchronized boolean has(ByteBuffer key) {
        Long atMs = keptAtMs.get(key);
        return atMs != null && Loops.nowMs() - atMs < KEEP_MS;
    }

    synchronized void add(ByteBuffer key) {
        keptAtMs.remove(key);
        keptAtMs.put(key, Loops.nowMs());
    }
}
