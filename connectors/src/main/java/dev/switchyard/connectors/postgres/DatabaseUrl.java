package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;

/** Where a database is, as psql or JDBC spells it. It may hold a password, so it is never printed. */
public final class DatabaseUrl {
    private static final Pattern FORM =
            Pattern.compile("(?:jdbc:)?postgres(?:ql)?://(?:([^:@/]*)(?::([^/]*))?@)?([^/?@]+)/?([^?]*)(?:\\?(.*))?");

    private static final Pattern HOST = Pattern.compile("(?:\\[[^\\]]*]|[^:]*)(?::\\d{1,5})?");

    /** One for each host. Given several at once, the driver finds no line of the password file for them. */
    private final List<String> jdbcUrls;

    private final LibpqSettings asked;
    private LibpqSettings.ForDriver settings;

    /** @param environment its {@code PG} variables stand in for what the URL leaves out */
    public DatabaseUrl(String url, Map<String, String> environment) {
        Matcher parts = FORM.matcher(url.strip());
        if (!parts.matches()) {
            throw Failure.wrongCall("the database must be a URL such as postgresql://USER@HOST:5432/NAME");
        }
        // The driver logs a host or a name that it cannot read, and that may be part of a password.
        if (!Stream.of(parts.group(3).split(",", -1)).allMatch(HOST.asMatchPredicate())
                || parts.group(4).contains("@")
                || parts.group(4).contains("/")) {
            throw Failure.wrongCall(
                    "the database URL has a wrong host, port or name. In a password or a name, write / as %2F, ? as %3F and @ as %40");
        }
        String port = environment.getOrDefault("PGPORT", "");
        String name = parts.group(4).isEmpty()
                ? URLEncoder.encode(environment.getOrDefault("PGDATABASE", ""), UTF_8)
                : isJdbc(parts) ? parts.group(4) : parts.group(4).replace("+", "%2B");
        jdbcUrls = Stream.of(parts.group(3).split(",", -1))
                .map(host -> port.isEmpty() || host.matches(".*:\\d+") ? host : host + ":" + port)
                .map(host -> "jdbc:postgresql://" + host + "/" + name)
                .toList();
        asked = settings(parts, environment);
        settings = asked.forDriver();
        if (jdbcUrls.stream().anyMatch(each -> Driver.parseURL(each, settings.properties()) == null)) {
            throw Failure.wrongCall("the database URL has a wrong port or name");
        }
    }

    /** Whether it would log in to a server that nothing has checked, because nobody chose otherwise. */
    boolean trustsAnyServerByDefault() {
        return !settings.properties().containsKey("sslmode")
                && !settings.properties().containsKey("ssl")
                && !jdbcUrls.stream().allMatch(url -> url.matches(".*//(localhost|127\\.0\\.0\\.1|\\[::1])[:/].*"));
    }

    public Connection connect() throws SQLException {
        String key = settings.properties().getProperty("sslkey");
        if (key != null && Files.notExists(Path.of(key))) {
            settings = asked.forDriver(); // A converted key does not outlast the cleaning of the temporary folder.
        }
        System.setProperty("org.postgresql.pgpassfile", settings.passwordFile());
        Properties properties = new Properties();
        properties.putAll(settings.properties());
        // The other ways to log in prove that the sink has the password, and do not hand it over.
        boolean withheld = trustsAnyServerByDefault() && properties.putIfAbsent("requireAuth", "!password") == null;
        StringJoiner said = new StringJoiner("\n");
        SQLException last = null;
        for (String url : jdbcUrls) {
            try {
                return LoginLimit.connect(url, properties);
            } catch (SQLException e) {
                said.add(e.getMessage());
                last = e;
            }
        }
        if (withheld) {
            said.add(
                    "A server that asks for the password itself gets it only once you set sslmode, best to verify-full.");
        }
        if (settings.advice() != null) {
            said.add(settings.advice());
        }
        throw new SQLException(said.toString(), Objects.requireNonNull(last).getSQLState(), last);
    }

    /** There, a plus stands for a space. */
    private static boolean isJdbc(Matcher url) {
        return url.group().startsWith("jdbc:");
    }

    private static LibpqSettings settings(Matcher url, Map<String, String> environment) {
        LibpqSettings settings = new LibpqSettings(environment);
        if (url.group(1) != null && !url.group(1).isEmpty()) {
            settings.set("user", unescape(url.group(1)));
        }
        if (url.group(2) != null && !url.group(2).isEmpty()) {
            settings.set("password", unescape(url.group(2)));
        }
        for (String parameter : Objects.requireNonNullElse(url.group(5), "").split("&", -1)) {
            String[] pair = (isJdbc(url) ? parameter.replace('+', ' ') : parameter).split("=", 2);
            if (!parameter.isEmpty()) {
                settings.set(pair[0], pair.length == 1 ? "" : unescape(pair[1]));
            }
        }
        return settings;
    }

    private static String unescape(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall("the database URL has a % that starts no escape: write it as %25");
        }
    }
}
