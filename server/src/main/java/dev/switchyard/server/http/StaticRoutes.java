package dev.switchyard.server.http;

import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The console's files and the OpenAPI document. They hold nothing of the cluster, so they need no token. */
public final class StaticRoutes {
    private static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "Referrer-Policy",
            "no-referrer");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "json", Response.JSON);
    private static final List<String> FILES = List.of(
            "openapi.json",
            "console/index.html",
            "console/logo.svg",
            "console/console.css",
            "console/main.js",
            "console/chart.js",
            "console/trends.js",
            "console/periods.js",
            "console/api.js",
            "console/dom.js",
            "console/ramp.js",
            "console/windows.js",
            "console/health.js",
            "console/events.js",
            "console/records.js");

    private static final String CHART_JS = "/META-INF/resources/webjars/chart.js/4.5.1/dist/chart.umd.js";

    private StaticRoutes() {}

    public static List<Route> routes() {
        Stream<Route> own =
                FILES.stream().map(file -> route(file.equals("console/index.html") ? "/" : "/" + file, file));
        return Stream.concat(own, Stream.of(route("/console/chart.umd.js", CHART_JS)))
                .toList();
    }

    private static Route route(String path, String file) {
        try (InputStream in = Objects.requireNonNull(StaticRoutes.class.getResourceAsStream(file), file)) {
            String type = Objects.requireNonNull(TYPES.get(file.substring(file.lastIndexOf('.') + 1)));
            Response response = new Response(200, type, Bytes.of(in.readAllBytes()), HEADERS);
            return Route.get(path, Access.PUBLIC, request -> CompletableFuture.completedFuture(response));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
