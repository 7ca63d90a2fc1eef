package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.Bytes;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What {@code v1} runs. Its jar is part of the charter, so that every node has it before the first window opens.
 *
 * @param jar null for the stock job
 */
@SuppressWarnings("ArrayRecordComponent") // JSON writes an array as base64. Compare by the hash.
public record FirstJob(@Nullable String jarSha256, Map<String, String> settings, byte @Nullable [] jar) {
    public static final FirstJob STOCK = new FirstJob(null, Map.of(), null);

    public static FirstJob of(byte @Nullable [] jar, Map<String, String> settings) {
        return new FirstJob(jar == null ? null : Tokens.sha256(Bytes.of(jar)), new TreeMap<>(settings), jar);
    }

    public boolean isSameAs(FirstJob other) {
        return Objects.equals(jarSha256, other.jarSha256) && settings.equals(other.settings);
    }
}
