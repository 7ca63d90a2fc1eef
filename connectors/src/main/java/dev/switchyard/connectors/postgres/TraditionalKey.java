package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.PKCS8Generator;
import org.bouncycastle.openssl.bc.BcPEMDecryptorProvider;
import org.bouncycastle.openssl.jcajce.JceOpenSSLPKCS8EncryptorBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.OutputEncryptor;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;
import org.postgresql.ssl.BaseX509KeyManager;
import org.postgresql.util.PSQLException;

/** A client key in OpenSSL's traditional form, or locked in PEM, which psql reads and the driver does not. */
final class TraditionalKey {
    private TraditionalKey() {}

    /** The driver takes only a file. So it gets a temporary one in PKCS #8, under a password that only this process has. */
    static void giveTo(Properties driver, Path key)
            throws IOException, OperatorCreationException, PKCSException, PSQLException {
        BaseX509KeyManager.validateKeyFilePermissions(key);
        PrivateKeyInfo plain = read(key, driver.getProperty("sslpassword", ""));
        String password = UUID.randomUUID().toString();
        OutputEncryptor encryptor = new JceOpenSSLPKCS8EncryptorBuilder(PKCS8Generator.PBE_SHA1_3DES)
                .setProvider(new BouncyCastleProvider())
                .setPassword(password.toCharArray())
                .build();
        Path converted = Files.createTempFile("switchyard-key", ".der");
        converted.toFile().deleteOnExit();
        Files.write(converted, new PKCS8Generator(plain, encryptor).generate().getContent());
        driver.put("sslkey", converted.toString());
        driver.put("sslpassword", password);
    }

    private static PrivateKeyInfo read(Path key, String password) throws IOException, PKCSException {
        try (PEMParser file = new PEMParser(Files.newBufferedReader(key, ISO_8859_1))) {
            for (Object part = file.readObject(); part != null; part = file.readObject()) {
                if (part instanceof PEMKeyPair plain) {
                    return plain.getPrivateKeyInfo();
                }
                if (part instanceof PEMEncryptedKeyPair locked) {
                    return locked.decryptKeyPair(new BcPEMDecryptorProvider(password.toCharArray()))
                            .getPrivateKeyInfo();
                }
                if (part instanceof PKCS8EncryptedPrivateKeyInfo locked) {
                    return locked.decryptPrivateKeyInfo(new JcePKCSPBEInputDecryptorProviderBuilder()
                            .setProvider(new BouncyCastleProvider())
                            .build(password.toCharArray()));
                }
            }
        }
        throw new IOException("it holds no key of a known form");
    }
}
