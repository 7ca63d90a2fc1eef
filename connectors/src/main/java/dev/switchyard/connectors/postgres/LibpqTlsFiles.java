package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchyard.cli.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.sql.SQLException;
import java.util.Properties;
import java.util.regex.Pattern;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.pkcs.PKCSException;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDBC driver the certificates that psql would use. By itself it looks for other names, in another home folder,
 * and checks no server under {@code sslmode=require}.
 *
 * @param folder {@code ~/.postgresql}
 */
record LibpqTlsFiles(Path folder) {
    /** The driver reads a key in PEM only if it is plain PKCS #8. */
    private static final Pattern OTHER_PEM = Pattern.compile("BEGIN \\w+ PRIVATE KEY");

    void trustServerAsPsqlWould(Properties driver) {
        if ("system".equals(driver.getProperty("sslrootcert"))) {
            driver.remove("sslrootcert");
            driver.put("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
            driver.put("sslmode", "verify-full");
            return;
        }
        useIfPresent(driver, "sslrootcert", "root.crt");
        if (driver.containsKey("sslrootcert") && "require".equals(driver.getProperty("sslmode"))) {
            driver.put("sslmode", "verify-ca");
        }
        Path revoked = folder.resolve("root.crl");
        if (driver.getProperty("sslmode", "").startsWith("verify") && Files.exists(revoked)) {
            throw Failure.wrongCall("the sink cannot check the server against " + revoked
                    + ": run it with a HOME that has no such file");
        }
    }

    /** Returns what to do about a key that cannot be read, should the login fail; null if there is none. */
    @Nullable
    String presentClientAsPsqlWould(Properties driver) {
        useIfPresent(driver, "sslcert", "postgresql.crt");
        useIfPresent(driver, "sslkey", "postgresql.pk8");
        Path key = Path.of(
                driver.getProperty("sslkey", folder.resolve("postgresql.key").toString()));
        if (!driver.containsKey("sslcert")) {
            return null;
        }
        try (InputStream certificate = Files.newInputStream(Path.of(driver.getProperty("sslcert")))) {
            if (OTHER_PEM.matcher(Files.readString(key, ISO_8859_1)).find()) {
                return convert(driver, key);
            }
            driver.put("sslkey", key.toString());
            String algorithm = CertificateFactory.getInstance("X.509")
                    .generateCertificate(certificate)
                    .getPublicKey()
                    .getAlgorithm();
            driver.putIfAbsent("pemKeyAlgorithm", algorithm);
        } catch (IOException | CertificateException unreadable) {
            // The driver says so, if the server asks for a certificate.
        }
        return null;
    }

    private static @Nullable String convert(Properties driver, Path key) {
        try {
            TraditionalKey.giveTo(driver, key);
            return null;
        } catch (IOException | OperatorCreationException | PKCSException | SQLException e) {
            return "The sink cannot read the key " + key + ": " + e.getMessage();
        }
    }

    private void useIfPresent(Properties driver, String property, String name) {
        if (Files.exists(folder.resolve(name))) {
            driver.putIfAbsent(property, folder.resolve(name).toString());
        }
    }
}
