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
    void everyPackageThatTheCompilerIsToldOfExists() throws IOException {
        String options = Files.readString(Path.of("src/main/resources/node-jvm-17.options"));
        List<String> packages = Pattern.compile("dev\\.switchyard[a-z.]+")
                .matcher(options)
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(packages)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(getClass().getResource("/" + name.replace('.', '/')))
                        .as(name)
                        .isNotNull());
    }
}
