package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.transport.CertificateFit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** Checks a node's folder at its start. It is apart from {@link Certificates}, whose library is slow to load. */
final class CertificateCheck {
    private CertificateCheck() {}

    static void require(Path nodeFolder, String host) throws IOException {
        for (String name : List.of(Certificates.CA, Certificates.NODE, Certificates.NODE_KEY)) {
            if (!Files.isReadable(nodeFolder.resolve(name))) {
                throw Failure.wrongCall(
                        "cannot read " + nodeFolder.resolve(name) + "; --certs names this node's own folder");
            }
        }
        Path file = nodeFolder.resolve(Certificates.NODE);
        try {
            String mismatch = CertificateFit.mismatch(read(nodeFolder), host);
            if (mismatch != null) {
                throw Failure.wrongCall(file + " " + mismatch);
            }
        } catch (CertificateException e) {
            throw Failure.refused(
                    file + " is not valid (" + e.getMessage() + "); `switchyard certs --renew` makes a new one");
        }
    }

    static X509Certificate read(Path nodeFolder) throws IOException, CertificateException {
        try (InputStream pem = Files.newInputStream(nodeFolder.resolve(Certificates.NODE))) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
        }
    }
}
