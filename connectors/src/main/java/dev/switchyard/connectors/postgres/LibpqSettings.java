package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns psql's parameters and environment into the JDBC driver's. The driver ignores what it does not know, which could
 * send a password in plain text, so a setting that cannot be honoured is refused.
 */
final class LibpqSettings {
    private static final Logger LOG = LoggerFactory.getLogger(LibpqSettings.class);

    private record Setting(String variable, String parameter, String driver) {}

    private static final List<Setting> HONOURED = List.of(
            new Setting("PGUSER", "user", "user"),
            new Setting("PGPASSWORD", "password", "password"),
            new Setting("PGOPTIONS", "options", "options"),
            new Setting("PGAPPNAME", "application_name", "ApplicationName"),
            new Setting("PGCONNECT_TIMEOUT", "connect_timeout", "connectTimeout"),
            new Setting("PGSSLMODE", "sslmode", "sslmode"),
            new Setting("PGSSLROOTCERT", "sslrootcert", "sslrootcert"),
            new Setting("PGSSLCERT", "sslcert", "sslcert"),
            new Setting("PGSSLKEY", "sslkey", "sslkey"),
            new Setting("PGSSLNEGOTIATION", "sslnegotiation", "sslNegotiation"),
            new Setting("PGCHANNELBINDING", "channel_binding", "channelBinding"),
            new Setting("PGREQUIREAUTH", "require_auth", "requireAuth"),
            new Setting("PGGSSENCMODE", "gssencmode", "gssEncMode"),
            new Setting("PGKRBSRVNAME", "krbsrvname", "kerberosServerName"),
            new Setting("PGTARGETSESSIONATTRS", "target_session_attrs", "targetServerType"));
    /** These would change which server is reached, or how far it is trusted. */
    private static final List<String> REFUSED_VARIABLES = List.of(
            "PGSERVICE",
            "PGHOSTADDR",
            "PGREQUIRESSL",
            "PGREQUIREPEER",
            "PGSSLCRL",
            "PGSSLCRLDIR",
            "PGSSLCERTMODE",
            "PGSSLMINPROTOCOLVERSION");

    private static final List<String> WRITABLE = List.of("any", "read-write", "primary", "master", "preferPrimary");

    private static final List<String> MAY_BE_PLAIN = List.of("disable", "allow", "prefer");

    private final Properties properties = new Properties();
    private final Path home;
    private String passwordFile;

    /**
     * @param passwordFile the driver takes it only from the process's settings
     * @param advice what to add to the message if the login fails
     */
    record ForDriver(
            Properties properties,
            String passwordFile,
            @Nullable String advice) {}

    LibpqSettings(Map<String, String> environment) {
        // Java's own idea of it ignores HOME, and is "?" for a container's user.
        home = Path.of(variable(environment, "HOME", System.getProperty("user.home")));
        passwordFile =
                variable(environment, "PGPASSFILE", home.resolve(".pgpass").toString());
        properties.put("prepareThreshold", "0"); // A named statement would stay on a pooler's shared connection.
        properties.put("ApplicationName", "switchyard");
        properties.put("socketTimeout", "600"); // Seconds. By default a vanished server is awaited for ever.
        for (String variable : REFUSED_VARIABLES) {
            if (!environment.getOrDefault(variable, "").isEmpty()) {
                throw Failure.wrongCall("the sink cannot honour " + variable + ": unset it");
            }
        }
        for (Setting setting : HONOURED) {
            String value = environment.getOrDefault(setting.variable(), "");
            if (!value.isEmpty()) {
                properties.put(setting.driver(), value);
            }
        }
    }

    /** Takes a parameter in psql's spelling or the driver's, in place of the environment's. */
    void set(String parameter, String value) {
        if (parameter.equals("passfile")) {
            passwordFile = value;
            return;
        }
        if (parameter.equals("ssl")
                && !value.equals("false")
                && MAY_BE_PLAIN.contains(properties.getProperty("sslmode", ""))) {
            properties.put("sslmode", "require");
        }
        String name = HONOURED.stream()
                .filter(setting -> setting.parameter().equals(parameter))
                .map(Setting::driver)
                .findFirst()
                .orElse(parameter);
        if (PGProperty.forName(name) == null) {
            // Anything else may be part of a password that was not escaped.
            String shown = parameter.matches("[a-zA-Z_]{1,40}") && !value.contains("@") ? " '" + parameter + "'" : "";
            throw Failure.wrongCall("the sink cannot honour the database URL's parameter" + shown + ": remove it");
        }
        properties.put(name, value);
    }

    /** It reads the files as they are now. */
    ForDriver forDriver() {
        String target = properties.getProperty("targetServerType", "any");
        if (!WRITABLE.contains(target)) {
            throw Failure.wrongCall(
                    "target_session_attrs is '" + target + "', but the sink must write: use read-write");
        }
        properties.put("targetServerType", "primary");
        Properties driver = new Properties();
        driver.putAll(properties);
        LibpqTlsFiles files = new LibpqTlsFiles(home.resolve(".postgresql"));
        files.trustServerAsPsqlWould(driver);
        String advice = files.presentClientAsPsqlWould(driver);
        return new ForDriver(driver, othersHaveAccess(Path.of(passwordFile)) ? "/dev/null" : passwordFile, advice);
    }

    /** Then psql ignores it. */
    private static boolean othersHaveAccess(Path passwords) {
        try {
            if (!Files.isRegularFile(passwords)
                    || PosixFilePermissions.toString(Files.getPosixFilePermissions(passwords))
                            .endsWith("------")) {
                return false;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOG.warn("The password file {} is ignored, since others have access to it: run chmod 600 on it", passwords);
        return true;
    }

    private static String variable(Map<String, String> environment, String name, String fallback) {
        String value = environment.getOrDefault(name, "");
        return value.isEmpty() ? fallback : value;
    }
}
