package dev.switchyard.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS contexts from a folder that holds {@code ca.pem}, {@code node.pem} and {@code node.key} (PKCS#8). A node's own use
 * BoringSSL: the JDK's handshakes cost so much that a rush of connections takes all of a small machine. A client's need
 * no native library.
 */
public record Tls(Path folder) {
    /** For a port that takes any client. */
    public SslContext server() {
        return build(serving());
    }

    /** For a port that takes only clients with a certificate from the cluster's authority. */
    public SslContext mutualServer() {
        return build(serving().trustManager(file("ca.pem")).clientAuth(ClientAuth.REQUIRE));
    }

    /** For a client without a certificate. It needs only {@code ca.pem}. */
    public SslContext client() {
        return client(folder.resolve("ca.pem"));
    }

    /** For a client that trusts the authority in this file, or with null those that the JVM trusts. */
    public static SslContext client(@Nullable Path authority) {
        return build(verifying(authority == null ? null : authority.toFile()));
    }

    /** For a client that shows the node's certificate. */
    public SslContext mutualClient() {
        NodeIdentity own = identity();
        return build(verifying(file("ca.pem")).sslProvider(SslProvider.OPENSSL).keyManager(own.key(), own.chain()));
    }

    private SslContextBuilder serving() {
        NodeIdentity own = identity();
        return SslContextBuilder.forServer(own.key(), own.chain()).sslProvider(SslProvider.OPENSSL);
    }

    private NodeIdentity identity() {
        try {
            return NodeIdentity.read(folder);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static SslContextBuilder verifying(@Nullable File authority) {
        return SslContextBuilder.forClient().trustManager(authority).endpointIdentificationAlgorithm("HTTPS");
    }

    private File file(String name) {
        return folder.resolve(name).toFile();
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            // Netty passes the key through a store in memory. The default kind would hash a password 10,000 times.
            return builder.keyStoreType("JKS").protocols("TLSv1.3", "TLSv1.2").build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
