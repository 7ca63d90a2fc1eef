package dev.switchyard.system.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchyard.system.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs the Node.js clients in {@code system-tests/js}. A test is skipped if what it needs is not installed. */
public final class Script {
    private static final Path FOLDER = Path.of("js");

    private Script() {}

    public static Path program(String name) {
        Optional<Path> found = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(found.isPresent(), name + " is not on the PATH");
        return found.orElseThrow();
    }

    static Path node() {
        assumeTrue(Files.isDirectory(FOLDER.resolve("node_modules")), "run 'npm ci' in system-tests/js first");
        return program("node");
    }

    static void run(TestCluster cluster, Object... args) throws IOException, InterruptedException {
        List<String> command = Stream.concat(Stream.of(node()), Stream.of(args))
                .map(Object::toString)
                .toList();
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(FOLDER.toFile()).redirectErrorStream(true);
        builder.environment().put("SWITCHYARD_TOKEN", cluster.endpoints().token());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
