package dev.switchyard.cli;

import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a cluster. */
public final class Connection {
    private static final int MAX_NODES_ASKED = 16;

    /** An overloaded node is slow to shake hands. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(6);

    @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a cluster that `up` made.")
    private @Nullable Path dir;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "One node or more; the token is in SWITCHYARD_TOKEN. Default: SWITCHYARD_URL.")
    private List<String> urls = new ArrayList<>();

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:SWITCHYARD_CA}",
            description = "The cluster's ca.pem, for https URLs. Default: SWITCHYARD_CA.")
    private @Nullable Path caFile;

    /** Whether an option names a cluster. The environment does not count. */
    public boolean isGiven() {
        return dir != null || !urls.isEmpty();
    }

    public Endpoints endpoint() {
        if (dir == null) {
            return remote();
        }
        if (!urls.isEmpty()) {
            throw Failure.wrongCall("give --dir or --url, not both");
        }
        return LocalCluster.open(dir).endpoint();
    }

    public ClusterApi api() {
        return client(() -> new ClusterApi(endpoint()));
    }

    /** A client for each of the first few nodes, which are enough to find one that works. */
    public List<ClusterApi> eachNode() {
        Endpoints all = endpoint();
        return IntStream.range(0, Math.min(all.urls().size(), MAX_NODES_ASKED))
                .mapToObj(node -> client(() -> new ClusterApi(all.only(node), CONNECT_TIMEOUT)))
                .toList();
    }

    private static ClusterApi client(Supplier<ClusterApi> make) {
        try {
            return make.get();
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }

    private Endpoints remote() {
        List<String> given = urls.isEmpty()
                ? List.of(environment("SWITCHYARD_URL", "name a cluster with --dir DIR or --url URL")
                        .split(","))
                : urls;
        List<URI> nodes = given.stream().map(Connection::parseUrl).toList();
        String token = environment("SWITCHYARD_TOKEN", "--url needs a token in the variable SWITCHYARD_TOKEN");
        if (!token.matches("\\p{Graph}+")) {
            throw Failure.wrongCall("SWITCHYARD_TOKEN must hold the token alone, with no spaces");
        }
        if (caFile == null || caFile.toString().isEmpty()) {
            return new Endpoints(nodes, token, null);
        }
        if (!Files.isRegularFile(caFile) || !Files.isReadable(caFile)) {
            throw Failure.wrongCall("cannot read the certificate " + caFile);
        }
        return new Endpoints(nodes, token, caFile);
    }

    private static String environment(String name, String ifAbsent) {
        String value = System.getenv().getOrDefault(name, "").strip();
        if (value.isEmpty()) {
            throw Failure.wrongCall(ifAbsent);
        }
        return value;
    }

    private static URI parseUrl(String text) {
        String url = text.strip().replaceFirst("/+$", "");
        if (!url.matches("(?i)https?://([a-z0-9.-]+|\\[[0-9a-f:.]+])(:\\d{1,5})?")) {
            throw Failure.wrongCall("'" + text + "' is not a URL such as https://node-1.example.com:7400");
        }
        return URI.create(url);
    }
}
