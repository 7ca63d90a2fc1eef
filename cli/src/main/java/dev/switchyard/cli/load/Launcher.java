package dev.switchyard.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operates a local cluster through some build's own command, so that any release can be given the same load. */
record Launcher(Path command, Path dir) {
    static Path ofThisBuild() {
        return Path.of(System.getProperty("switchyard.home", "."), "bin", "switchyard");
    }

    void run(Object... arguments) throws IOException, InterruptedException {
        List<String> line = Stream.of(Stream.of(command), Stream.of(arguments), Stream.of("--dir", dir))
                .flatMap(words -> words.map(String::valueOf))
                .toList();
        Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw Failure.refused("`" + String.join(" ", line) + "` failed: " + output.strip());
        }
    }
}
