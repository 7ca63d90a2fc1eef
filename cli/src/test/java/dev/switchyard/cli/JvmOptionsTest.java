package dev.switchyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    @Test
    void everyPackageAndClassThatTheCompilerIsToldOfExists() throws IOException {
        String options = Files.readString(Path.of("src/main/resources/node-jvm-17.options"))
                + Files.readString(Path.of("../packaging/one-core-jvm.options"));
        List<String> names = Pattern.compile("dev\\.switchyard[\\w.]+")
                .matcher(options)
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(names)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(getClass()
                                .getResource("/" + name.replace('.', '/') + (name.endsWith(".") ? "" : ".class")))
                        .as(name)
                        .isNotNull());
    }
}
