package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Failure;
import java.util.List;
import java.util.Map;
import java.util.Properties;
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

    private final Properties properties = new Properties();

    LibpqSettings(Map<String, String> environment) {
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

    Properties forDriver() {
        String target = properties.getProperty("targetServerType", "any");
        if (!WRITABLE.contains(target)) {
            throw Failure.wrongCall(
                    "target_session_attrs is '" + target + "', but the sink must write: use read-write");
        }
        properties.put("targetServerType", "primary");
        String roots = properties.getProperty("sslrootcert");
        if ("system".equals(roots)) {
            properties.remove("sslrootcert");
            properties.put("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
            properties.put("sslmode", "verify-full");
        } else if (roots != null && "require".equals(properties.getProperty("sslmode"))) {
            properties.put("sslmode", "verify-ca"); // As in psql.
        }
        return properties;
    }
}
