package dev.switchyard.core.control.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Tokens and jars are known by their SHA-256, in lower-case hex. */
public final class Tokens {
    public static final String PREFIX = "sy_";

    private Tokens() {}

    public static boolean looksLikeOne(String text) {
        return text.matches(PREFIX + "[0-9a-f]{48}");
    }

    public static String hash(String token) {
        return sha256(Bytes.of(token.getBytes(UTF_8)));
    }

    public static String sha256(Bytes bytes) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(bytes.array(), bytes.offset(), bytes.length());
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
