package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * Turns psql's parameters and environment into the JDBC driver's. The driver ignores what it does not know, which could
 * send a password in plain text, so a setting that cannot be honoured is refused.
 */
final class LibpqSettings {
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
            String shown = parameter.matches("[a-zA-Z_]{1,40}") ? " '" + parameter + "'" : "";
            throw Failure.wrongCall("the sink cannot honour the database URL's parameter" + shown + ": remove it");
        }
        properties.put(name, value);
    }

    ForDriver forDriver() {
        String target = properties.getProperty("targetServerType", "any");
        if (!WRITABLE.contains(target)) {
            throw Failure.wrongCall(
                    "target_session_attrs is '" + target + "', but the sink must write: use read-write");
        }
        properties.put("targetServerType", "primary");
        LibpqTlsFiles files = new LibpqTlsFiles(home.resolve(".postgresql"));
        files.trustServerAsPsqlWould(properties);
        String advice = files.presentClientAsPsqlWould(properties);
        return new ForDriver(properties, passwordFile, advice);
    }

    private static String variable(Map<String, String> environment, String name, String fallback) {
        String value = environment.getOrDefault(name, "");
        return value.isEmpty() ? fallback : value;
    }
}
