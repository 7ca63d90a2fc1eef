package dev.switchyard.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The files in {@code golden}. */
public final class Golden {
    static final Path FOLDER = Path.of("golden");
    static final boolean WRITING = Boolean.getBoolean("golden.write");
    static final String ADVICE = "A format has changed. If a release has it, put the change behind a cluster version"
            + " (docs/architecture.md). Then run scripts/write-golden-formats";

    private Golden() {}

    public static void check(String name, List<String> lines) throws IOException {
        Path file = FOLDER.resolve(name);
        if (WRITING) {
            Files.write(file, lines);
        }
        List<String> golden = Files.readAllLines(file);
        assertThat(Stream.concat(only("was ", golden, lines), only("is  ", lines, golden)))
                .as(ADVICE)
                .isEmpty();
    }

    private static Stream<String> only(String mark, List<String> lines, List<String> others) {
        Set<String> shared = Set.copyOf(others);
        return lines.stream().filter(line -> !shared.contains(line)).map(line -> mark + line + "\n");
    }
}
