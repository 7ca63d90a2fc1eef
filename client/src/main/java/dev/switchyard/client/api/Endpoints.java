package dev.switchyard.client.api;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster over HTTP.
 *
 * @param urls of one or more nodes, such as {@code http://127.0.0.1:7400}. A path, as of a proxy, comes before that of each call.
 * @param caFile the PEM certificates to trust; null for the JDK's own
 */
public record Endpoints(
        List<URI> urls, String token, @Nullable Path caFile) {
    public Endpoints {
        urls = List.copyOf(urls);
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("give the URL of at least one node");
        }
        for (URI url : urls) {
            if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
                throw new IllegalArgumentException("'" + url + "' is not a URL such as http://127.0.0.1:7400");
            }
        }
        token = token.strip();
        if (!token.matches("[!-~]+")) {
            throw new IllegalArgumentException("the token is empty, or holds characters that no token has");
        }
    }

    /** The same cluster through one node alone. */
    public Endpoints only(int node) {
        return new Endpoints(List.of(urls.get(node)), token, caFile);
    }

    public SSLContext sslContext() {
        try {
            if (caFile == null) {
                return SSLContext.getDefault();
            }
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            try (InputStream pem = Files.newInputStream(caFile)) {
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                    trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
                }
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("cannot read certificates from " + caFile + ": " + e, e);
        }
    }

    @Override
    public String toString() {
        return urls.toString(); // Never the token.
    }
}
