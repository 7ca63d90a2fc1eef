package dev.switchyard.server.ingest.refused;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An event's key is a tag, a hash of its tenant and a hash of its identity: short enough to be a cursor in a URL. */
final class RefusalKeys {
    private static final int EVENT_TAG = 1;
    private static final int HASH_BYTES = 16;

    static final int LENGTH = 1 + 2 * HASH_BYTES;

    private static final int TENANT_BITS = 13;
    private static final int IDENTITY_BITS = 23;

    static final int RANK_BITS = TENANT_BITS + IDENTITY_BITS;

    static final Comparator<byte[]> ORDER =
            Comparator.comparingLong(RefusalKeys::rank).thenComparing(Arrays::compareUnsigned);

    private final MessageDigest sha256 = sha256();

    /** The first bits of both hashes, which is all that an index holds of a key. A tenant's ranks are adjacent. */
    static long rank(byte[] key) {
        ByteBuffer hashes = ByteBuffer.wrap(key);
        long tenant = hashes.getLong(1) >>> (Long.SIZE - TENANT_BITS);
        return tenant << IDENTITY_BITS | hashes.getInt(1 + HASH_BYTES) >>> (Integer.SIZE - IDENTITY_BITS);
    }

    static long firstRank(byte[] prefix) {
        return rank(Arrays.copyOf(prefix, LENGTH));
    }

    static long lastRank(byte[] prefix) {
        byte[] last = Arrays.copyOf(prefix, LENGTH);
        Arrays.fill(last, prefix.length, LENGTH, (byte) -1);
        return rank(last);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    byte[] of(Refusal refusal) {
        if (refusal.isSettled()) {
            return refusal.event().copy();
        }
        if (refusal.asText()) {
            Map<String, String> attributes = refusal.attributes();
            return hashes(
                    Bytes.utf8(attributes.getOrDefault("subject", "")), identityOrText(attributes, refusal.event()));
        }
        return of(refusal.decoded());
    }

    byte[] of(EventReader event) {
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
