package dev.switchyard.system.connect;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.protocol.Json;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real Prometheus on loopback, with the example alerts as they are. The test is skipped if none is installed. */
record Prometheus(String address) {
    private static final Path ALERTS =
            Path.of("../examples/prometheus/alerts.yml").toAbsolutePath();

    static Prometheus start(Children children, Path dir, Endpoints cluster) throws IOException {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "prometheus"))),
                "Prometheus is not installed (Debian: apt install prometheus)");
        List<String> targets = cluster.urls().stream()
                .map(url -> "'" + url.getAuthority() + "'")
                .toList();
        Path config = Files.writeString(dir.resolve("prometheus.yml"), """
                global: {scrape_interval: 2s, evaluation_interval: 1s}
                rule_files: ['%s']
                scrape_configs:
                  - job_name: metering
                    authorization: {credentials: '%s'}
                    static_configs: [{targets: %s}]
                """.formatted(ALERTS, cluster.token(), targets));
        String address = "127.0.0.1:" + Ports.freeRange(1);
        children.start(List.of(
                "prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + dir.resolve("prometheus"),
                "--web.listen-address=" + address));
        return new Prometheus(address);
    }

    /** Each alert's name, and its verdict if it has one. */
    List<String> firing() {
        List<String> alerts = new ArrayList<>();
        for (JsonNode series : query("ALERTS{alertstate='firing'}")) {
            JsonNode labels = series.get("metric");
            alerts.add((labels.get("alertname").asText() + " "
                            + labels.path("verdict").asText())
                    .strip());
        }
        return alerts;
    }

    /** Empty while Prometheus is starting. */
    JsonNode query(String expression) {
        URI uri = URI.create(
                "http://" + address + "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8));
        try (InputStream reply = uri.toURL().openStream()) {
            return Json.MAPPER.readTree(reply).at("/data/result");
        } catch (IOException e) {
            return Json.MAPPER.createArrayNode();
        }
    }
}
