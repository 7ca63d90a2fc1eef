package dev.switchyard.server.ingest.refused;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An event's key is a tag, a hash of its tenant and a hash of its identity: short enough to be a cursor in a URL. */
final class RefusalKeys {
    private static final int EVENT_TAG = 1;
    private static final int HASH_BYTES = 16;

    static final int LENGTH = 1 + 2 * HASH_BYTES;

    private final MessageDigest sha256 = sha256();

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    byte[] of(Refusal refusal) {
        if (refusal.asText()) {
            Map<String, String> attributes = refusal.attributes();
            return hashes(
                    Bytes.utf8(attributes.getOrDefault("subject", "")), identityOrText(attributes, refusal.event()));
        }
        EventReader event = refusal.decoded();
        return hashes(event.tenantBytes(), new Bytes(event.array(), event.keyOffset(), event.identityLength()));
    }

    /** An event that lacks part of its identity is told from others by all its text. */
    private static Bytes identityOrText(Map<String, String> attributes, Bytes text) {
        List<Bytes> names = Stream.of("subject", "type", "source", "id")
                .map(name -> Bytes.utf8(attributes.getOrDefault(name, "")))
                .toList();
        if (names.stream().anyMatch(Bytes::isEmpty)) {
            return text;
        }
        Encoder identity = new Encoder();
        names.subList(0, 3).forEach(identity::putBytes);
        Bytes id = names.get(3);
        EventFormat.writeId(identity, id.array(), id.offset(), id.length());
        return identity.bytes();
    }

    /** What the keys of one tenant, or of all, start with. */
    byte[] prefix(@Nullable String tenant) {
        return tenant == null ? hashes() : hashes(Bytes.of(tenant.getBytes(UTF_8)));
    }

    private byte[] hashes(Bytes... parts) {
        Encoder key = new Encoder().putByte(EVENT_TAG);
        for (Bytes part : parts) {
            sha256.update(part.array(), part.offset(), part.length());
            key.putRaw(sha256.digest(), 0, HASH_BYTES);
        }
        return key.bytes().copy();
    }
}
