package dev.switchyard.storage.objects;

import dev.switchyard.core.archive.ArchiveException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The proxy through which a store is reached. AWS's client would read the settings for plain HTTP whatever the store's scheme, and does not
 * understand the usual forms of {@code NO_PROXY}.
 */
record HttpProxy(
        URI address, @Nullable String user, @Nullable String password) {
    private static final Pattern URL = Pattern.compile(
            "(?:(?<scheme>https?)://)?(?:(?<user>[^:/]*)(?::(?<password>.*))?@)?(?<address>[\\w.:\\[\\]-]+)/?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern SUBNET = Pattern.compile("(\\d{1,3}(?:\\.\\d{1,3}){3})/(\\d|[12]\\d|3[0-2])");
    private static final Pattern IPV4 = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}");
    private static final String LOOPBACK = "localhost|127.*|[::1]";

    /** The JVM's settings come before the variables. Release 0.6 read only those for plain HTTP, so they serve where there are no others. */
    static Optional<HttpProxy> of(URI store, S3Store.Environment environment) {
        String host = Objects.requireNonNullElse(store.getHost(), store.getAuthority())
                .toLowerCase(Locale.ROOT);
        if (isExempt(host, store.getPort(), environment)) {
            return Optional.empty();
        }
        return Stream.of(store.getScheme(), "http")
                .flatMap(scheme -> ofProperties(scheme, environment).or(() -> ofVariable(scheme, environment)).stream())
                .findFirst();
    }

    private static Optional<HttpProxy> ofProperties(String scheme, S3Store.Environment environment) {
        String port = property(scheme + ".proxyPort", environment).orElse(scheme.equals("https") ? "443" : "80");
        return property(scheme + ".proxyHost", environment)
                .map(host -> new HttpProxy(
                        parse(host + ":" + port, scheme + ".proxyHost").address,
                        property(scheme + ".proxyUser", environment).orElse(null),
                        property(scheme + ".proxyPassword", environment).orElse(null)));
    }

    private static Optional<HttpProxy> ofVariable(String scheme, S3Store.Environment environment) {
        String name = scheme.toUpperCase(Locale.ROOT) + "_PROXY";
        return variable(name, environment).map(url -> parse(url, name));
    }

    /** The message leaves the text out, since it may hold a password. */
    private static HttpProxy parse(String text, String setting) {
        Matcher url = URL.matcher(text);
        try {
            if (url.matches()) {
                String scheme =
                        Objects.requireNonNullElse(url.group("scheme"), "http").toLowerCase(Locale.ROOT);
                return new HttpProxy(
                        new URI(scheme + "://" + url.group("address")).parseServerAuthority(),
                        decoded(url.group("user")),
                        decoded(url.group("password")));
            }
        } catch (URISyntaxException | IllegalArgumentException malformed) {
            // As if it had not matched.
        }
        throw ArchiveException.lasting(setting + " must name a proxy, such as http://host:3128");
    }

    private static @Nullable String decoded(@Nullable String escaped) {
        return escaped == null ? null : URLDecoder.decode(escaped.replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    private static boolean isExempt(String host, int port, S3Store.Environment environment) {
        String patterns = property("http.nonProxyHosts", environment).orElse(LOOPBACK);
        return Pattern.compile("\\|")
                        .splitAsStream(patterns.toLowerCase(Locale.ROOT))
                        .anyMatch(pattern -> matches(pattern.strip(), host))
                || variable("NO_PROXY", environment).stream()
                        .flatMap(Pattern.compile("[,\\s]+")::splitAsStream)
                        .anyMatch(entry -> covers(entry.toLowerCase(Locale.ROOT), host, port));
    }

    private static boolean matches(String pattern, String host) {
        return host.matches(Pattern.quote(pattern).replace("*", "\\E.*\\Q"));
    }

    /** A name stands for its subdomains too. */
    private static boolean covers(String entry, String host, int port) {
        Matcher subnet = SUBNET.matcher(entry);
        if (subnet.matches()) {
            int freeBits = Integer.SIZE - Integer.parseInt(subnet.group(2));
            return IPV4.matcher(host).matches() && bitsOf(host) >> freeBits == bitsOf(subnet.group(1)) >> freeBits;
        }
        String name = entry.replaceFirst("^\\*?\\.", "").replaceFirst(":" + port + "$", "");
        return matches(name, host) || host.endsWith("." + name);
    }

    private static long bitsOf(String address) {
        return Pattern.compile("\\.")
                .splitAsStream(address)
                .mapToLong(Long::parseLong)
                .reduce(0, (high, low) -> high << 8 | low);
    }

    private static Optional<String> property(String name, S3Store.Environment environment) {
        return Optional.ofNullable(environment.get(name, name));
    }

    /** Either spelling is usual, and the one in lower case comes first, as in curl. */
    private static Optional<String> variable(String name, S3Store.Environment environment) {
        return property(name.toLowerCase(Locale.ROOT), environment).or(() -> property(name, environment));
    }
}
