package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.Driver;

/** Where a database is, as psql or JDBC spells it. It may hold a password, so it is never printed. */
public final class DatabaseUrl {
    private static final Pattern FORM =
            Pattern.compile("(?:jdbc:)?postgres(?:ql)?://(?:([^:@/]*)(?::([^/]*))?@)?([^/?@]+)/?([^?]*)(?:\\?(.*))?");

    private final String jdbcUrl;
    private final Properties properties;

    /** @param environment its {@code PG} variables stand in for what the URL leaves out */
    public DatabaseUrl(String url, Map<String, String> environment) {
        Matcher parts = FORM.matcher(url.strip());
        if (!parts.matches()) {
            throw Failure.wrongCall("the database must be a URL such as postgresql://USER@HOST:5432/NAME");
        }
        String port = environment.getOrDefault("PGPORT", "");
        String hosts = Stream.of(parts.group(3).split(",", -1))
                .map(host -> port.isEmpty() || host.matches(".*:\\d+") ? host : host + ":" + port)
                .collect(Collectors.joining(","));
        String name = parts.group(4).isEmpty()
                ? URLEncoder.encode(environment.getOrDefault("PGDATABASE", ""), UTF_8)
                : parts.group(4);
        jdbcUrl = "jdbc:postgresql://" + hosts + "/" + name;
        properties = settings(parts, environment).forDriver();
        if (Driver.parseURL(jdbcUrl, properties) == null) {
            throw Failure.wrongCall("the database URL has a wrong port or name");
        }
    }

    public Connection connect() throws SQLException {
        return Objects.requireNonNull(new Driver().connect(jdbcUrl, properties));
    }

    private static LibpqSettings settings(Matcher url, Map<String, String> environment) {
        LibpqSettings settings = new LibpqSettings(environment);
        if (url.group(1) != null) {
            settings.set("user", unescape(url.group(1)));
        }
        if (url.group(2) != null) {
            settings.set("password", unescape(url.group(2)));
        }
        boolean jdbc = url.group().startsWith("jdbc:"); // There, a plus stands for a space.
        for (String parameter : Objects.requireNonNullElse(url.group(5), "").split("&", -1)) {
            String[] pair = (jdbc ? parameter.replace('+', ' ') : parameter).split("=", 2);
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
