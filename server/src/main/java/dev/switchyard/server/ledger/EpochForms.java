package dev.switchyard.server.ledger;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Every read of a window carries its epoch, and nearly all carry one of a few. So each is encoded and decoded once. */
final class EpochForms {
    private static final int MOST_KEPT = 64;
    private static final Map<Epoch, Bytes> ENCODED = new ConcurrentHashMap<>();
    private static final Map<ByteBuffer, Epoch> DECODED = new ConcurrentHashMap<>();

    private EpochForms() {}

    static Bytes encode(Epoch epoch) {
        return kept(ENCODED, epoch, Json::encode);
    }

    static Epoch decode(Bytes json) {
        return kept(DECODED, ByteBuffer.wrap(json.copy()), key -> Json.decode(json, Epoch.class));
    }

    private static <K, V> V kept(Map<K, V> known, K key, Function<K, V> make) {
        if (known.size() > MOST_KEPT) {
            known.clear();
        }
        return known.computeIfAbsent(key, make);
    }
}
