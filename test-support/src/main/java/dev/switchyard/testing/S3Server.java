package dev.switchyard.testing;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A real S3 server on loopback: MinIO, from the PATH. It has one empty bucket. */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "s3://usage";
    public static final String ACCESS_KEY = "test-access-key";
    public static final String SECRET_KEY = "test-secret-key";

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Path folder;
    private final int port;
    private @Nullable Process process;

    public S3Server(Path folder, int port) throws IOException, InterruptedException {
        this.folder = folder;
        this.port = port;
        Files.createDirectories(folder.resolve("data/usage"));
        start();
    }

    public static boolean isInstalled() {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1))
                .anyMatch(bin -> Files.isExecutable(Path.of(bin, "minio")));
    }

    /** AWS's system properties for a client that calls this server, and nothing else. */
    public Map<String, String> properties() {
        return Map.of(
                "aws.endpointUrlS3",
                "http://127.0.0.1:" + port,
                "aws.region",
                "us-east-1",
                "aws.accessKeyId",
                ACCESS_KEY,
                "aws.secretAccessKey",
                SECRET_KEY,
                "aws.disableEc2Metadata",
                "true");
    }

    public void start() throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                        "minio",
                        "server",
                        "--quiet",
                        "--address",
                        "127.0.0.1:" + port,
                        "--certs-dir",
                        folder.resolve("certs").toString(),
                        folder.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        Process started = builder.start();
        process = started;
        for (long untilNs = System.nanoTime() + PATIENCE.toNanos(); !isReady(); Thread.sleep(50)) {
            if (!started.isAlive() || System.nanoTime() - untilNs > 0) {
                kill();
                throw new IOException("MinIO did not start: " + Files.readString(folder.resolve("minio.log")));
            }
        }
    }

    private boolean isReady() {
        try {
            URI.create("http://127.0.0.1:" + port + "/minio/health/cluster")
                    .toURL()
                    .openStream()
                    .close();
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    public void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    @Override
    public void close() {
        kill();
    }
}
