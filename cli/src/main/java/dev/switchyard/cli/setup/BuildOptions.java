package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.worker.MeterDefinitions;
import dev.switchyard.job.Job;
import dev.switchyard.server.control.ControlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The code and settings of a job version. */
public final class BuildOptions {
    private static final String SERVICE_FILE = "META-INF/services/" + Job.class.getName();
    private static final long MAX_METERS_BYTES = 1 << 20;

    @Option(names = "--jar", paramLabel = "FILE", description = "The job's jar.")
    private @Nullable Path jar;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for the job. May be repeated.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--meters",
            paramLabel = "FILE",
            description = "A JSON list of meter definitions for the stock job.")
    private @Nullable Path meters;

    public Map<String, String> settings() {
        Map<String, String> all = new LinkedHashMap<>(settings);
        if (meters != null && (jar != null || all.put(MeterDefinitions.SETTING, readMeters(meters)) != null)) {
            throw Failure.wrongCall("--meters goes with neither --jar nor --set meters=");
        }
        return all;
    }

    private static String readMeters(Path file) {
        try {
            if (!Files.isRegularFile(file) || Files.size(file) > MAX_METERS_BYTES) {
                throw Failure.wrongCall(file + " is not a file of at most 1 MiB");
            }
            return MeterDefinitions.normalized(Files.readString(file).replaceFirst("^\uFEFF", ""));
        } catch (IOException e) {
            throw Failure.wrongCall(file + " cannot be read as UTF-8: " + e);
        } catch (IllegalArgumentException e) {
            throw Failure.wrongCall(file + ": " + e.getMessage());
        }
    }

    public boolean isEmpty() {
        return jar == null && meters == null && settings.isEmpty();
    }

    /** Null if no jar was given. */
    public byte @Nullable [] jar() throws IOException {
        return jar == null ? null : read(jar);
    }

    private static byte[] read(Path jar) throws IOException {
        if (Files.size(jar) > ControlClient.MAX_JAR_BYTES) {
            throw Failure.wrongCall(jar + " is larger than " + (ControlClient.MAX_JAR_BYTES >> 20) + " MiB");
        }
        if (!Files.isRegularFile(jar)) {
            throw Failure.wrongCall(jar + " is not a file");
        }
        try (JarFile content = new JarFile(jar.toFile())) {
            if (content.getEntry(SERVICE_FILE) == null) {
                throw Failure.wrongCall(jar + " names no job: it needs the file " + SERVICE_FILE);
            }
        } catch (ZipException e) {
            throw Failure.wrongCall(jar + " is not a jar");
        }
        return Files.readAllBytes(jar);
    }
}
