package dev.switchyard.transport;

import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node with a certificate for another host could join, and be given replicas, though no peer can call it. */
public final class CertificateFit {
    private CertificateFit() {}

    /** The host names and addresses that it is for, in their order. */
    public static List<String> names(X509Certificate certificate) throws CertificateParsingException {
        return Objects.<Collection<List<?>>>requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of())
                .stream()
                .map(name -> String.valueOf(name.get(1)))
                .toList();
    }

    /**
     * Completes "the certificate ...", or is null if it is for that host.
     *
     * @throws CertificateException if it has ended, or has yet to begin
     */
    public static @Nullable String mismatch(X509Certificate certificate, String host) throws CertificateException {
        certificate.checkValidity();
        List<String> names = names(certificate);
        String wildcard = host.replaceFirst("^[^.]+", "*");
        return names.stream().anyMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard))
                ? null
                : "is for " + names + ", not for " + host;
    }
}
