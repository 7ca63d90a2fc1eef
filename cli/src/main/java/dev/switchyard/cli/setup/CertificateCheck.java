package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Checks a node's folder at its start. It is apart from {@link Certificates}, whose library is slow to load. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** A node with another's certificate could join, and be given replicas, though no peer can call it. */
    static void require(Path nodeFolder, String host) throws IOException {
        for (String name : List.of(Certificates.CA, Certificates.NODE, Certificates.NODE_KEY)) {
            if (!Files.isReadable(nodeFolder.resolve(name))) {
                throw Failure.wrongCall(
                        "cannot read " + nodeFolder.resolve(name) + "; --certs names this node's own folder");
            }
        }
        Path file = nodeFolder.resolve(Certificates.NODE);
        try (InputStream pem = Files.newInputStream(file)) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            certificate.checkValidity();
            List<String> names = Objects.<Collection<List<?>>>requireNonNullElse(
                            certificate.getSubjectAlternativeNames(), List.of())
                    .stream()
                    .map(name -> String.valueOf(name.get(1)))
                    .toList();
            String wildcard = host.replaceFirst("^[^.]+", "*");
            if (names.stream().noneMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard))) {
                throw Failure.wrongCall(file + " is for " + names + ", not for " + host);
            }
        } catch (CertificateException e) {
            throw Failure.refused(
                    file + " is not valid (" + e.getMessage() + "); `switchyard certs --renew` makes a new one");
        }
    }
}
