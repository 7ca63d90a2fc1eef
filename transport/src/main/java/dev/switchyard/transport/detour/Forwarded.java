package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.time.Duration;

/** A call on its way through a third node. */
public record Forwarded(String address, int method, Duration timeout, Bytes body) {
    /** On both ports: answered at once, with nothing. */
    public static final int PING = 250;

    /** On both ports: makes this call, and gives its reply or its failure. */
    public static final int FORWARD = 251;

    /** On the peer port: serves this call as the client port would. */
    public static final int DELIVER = 252;

    private static final int FORMAT = 1;
    private static final long MOST_TIMEOUT_MS = Duration.ofDays(1).toMillis();

    /** The body is not copied. */
    public static Bytes[] encode(String address, int method, Duration timeout, Bytes... body) {
        Bytes[] parts = new Bytes[1 + body.length];
        parts[0] = new Encoder()
                .putByte(FORMAT)
                .putString(address)
                .putVarint(method)
                .putVarint(timeout.toMillis())
                .bytes();
        System.arraycopy(body, 0, parts, 1, body.length);
        return parts;
    }

    public static Forwarded decode(Bytes request) {
        Decoder in = new Decoder(request).expectFormat(FORMAT, "a forwarded call");
        return new Forwarded(
                in.getString(),
                in.getInt(),
                Duration.ofMillis(Math.max(0, Math.min(MOST_TIMEOUT_MS, in.getVarint()))),
                in.getRest());
    }
}
