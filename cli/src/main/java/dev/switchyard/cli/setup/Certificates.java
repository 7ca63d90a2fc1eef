package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.leader.CertificateWarning;
import dev.switchyard.transport.CertificateFit;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A folder with a cluster's certificate authority, and a subfolder for each node with all that it needs for TLS. */
public final class Certificates {
    public static final Duration NODE_LIFETIME = Duration.ofDays(825);
    static final String CA = "ca.pem";
    static final String NODE = "node.pem";
    static final String NODE_KEY = "node.key";

    private static final String CA_KEY = "ca.key";
    private static final Duration CA_LIFETIME = Duration.ofDays(7300);
    /** A machine whose clock is behind must still accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final Path folder;

    public Certificates(Path folder) {
        this.folder = folder;
    }

    public Path caFile() {
        return folder.resolve(CA);
    }

    public Path folderOf(String node) {
        return folder.resolve(node);
    }

    public boolean has(String node) {
        return Files.exists(folderOf(node).resolve(NODE));
    }

    /** The hosts that the node's certificate is for; none if it has no certificate that can be read. */
    List<String> names(String node) throws IOException {
        try {
            return has(node) ? CertificateFit.names(CertificateCheck.read(folderOf(node))) : List.of();
        } catch (CertificateException damaged) {
            return List.of();
        }
    }

    /** Whether the node's certificate has ended, or ends so soon that {@code status} warns of it. */
    public boolean isDue(String node) throws IOException {
        Instant ends = read(folderOf(node).resolve(NODE), X509CertificateHolder.class)
                .getNotAfter()
                .toInstant();
        return ends.isBefore(Instant.now().plus(CertificateWarning.NOTICE));
    }

    /** Makes or replaces a node's key and certificate, and first the authority if there is none. */
    public void issue(String node, Collection<String> hosts, Duration lifetime) throws IOException {
        issue(node, hosts, Instant.now().minus(BACKDATING), lifetime);
    }

    void issue(String node, Collection<String> hosts, Instant validFrom, Duration lifetime) throws IOException {
        try {
            if (!Files.exists(caFile())) {
                createAuthority();
            }
            X509CertificateHolder authority = read(caFile(), X509CertificateHolder.class);
            PrivateKey signer =
                    new JcaPEMKeyConverter().getPrivateKey(read(folder.resolve(CA_KEY), PrivateKeyInfo.class));
            KeyPair keys = newKeys();
            X509v3CertificateBuilder certificate =
                    draft(authority.getSubject(), new X500Name("CN=" + node), keys.getPublic(), validFrom, lifetime);
            addNodeExtensions(certificate, authority, hosts);
            X509CertificateHolder signed = sign(certificate, signer);
            requireSignedBy(signed, authority);
            write(folderOf(node).resolve(CA), authority);
            write(folderOf(node).resolve(NODE_KEY), new JcaPKCS8Generator(keys.getPrivate(), null));
            write(folderOf(node).resolve(NODE), signed);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate: " + e.getMessage(), e);
        }
    }

    private void requireSignedBy(X509CertificateHolder certificate, X509CertificateHolder authority) {
        try {
            JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
            converter
                    .getCertificate(certificate)
                    .verify(converter.getCertificate(authority).getPublicKey());
        } catch (GeneralSecurityException e) {
            throw Failure.refused(folder.resolve(CA_KEY) + " is not the key of the first certificate in " + caFile());
        }
    }

    private void createAuthority() throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = newKeys();
        X500Name name = new X500Name("CN=Switchyard " + UUID.randomUUID());
        X509v3CertificateBuilder certificate = draft(
                        name, name, keys.getPublic(), Instant.now().minus(BACKDATING), CA_LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        write(folder.resolve(CA_KEY), new JcaPKCS8Generator(keys.getPrivate(), null));
        write(caFile(), sign(certificate, keys.getPrivate()));
    }

    private static void addNodeExtensions(
            X509v3CertificateBuilder certificate, X509CertificateHolder authority, Collection<String> hosts)
            throws IOException, GeneralSecurityException {
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        certificate
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()));
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, PublicKey key, Instant validFrom, Duration lifetime)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(validFrom),
                        Date.from(now.plus(lifetime)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    static X509CertificateHolder sign(X509v3CertificateBuilder certificate, PrivateKey key)
            throws OperatorCreationException {
        String algorithm = switch (key.getAlgorithm()) {
            case "EC", "ECDSA" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> key.getAlgorithm();
        };
        return certificate.build(new JcaContentSignerBuilder(algorithm).build(key));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object content = parser.readObject();
            if (!type.isInstance(content)) {
                throw Failure.refused(file + " is not what `switchyard certs` wrote there");
            }
            return type.cast(content);
        }
    }

    static void write(Path file, Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
            pem.writeObject(content);
        }
        PrivateFiles.write(file, text.toString());
    }
}
