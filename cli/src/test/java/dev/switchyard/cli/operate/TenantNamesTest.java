package dev.switchyard.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenantNamesTest {
    @TempDir
    Path folder;

    @Test
    void aFileFromWindowsGivesTheSameNames() throws IOException {
        Path file = Files.writeString(folder.resolve("names"), "\uFEFFacme\r\n\r\nAcme, Inc. \r\n@home\r\nacme");

        assertThat(TenantNames.of(List.of("one", "@" + file, "@@two")))
                .containsExactly("one", "acme", "Acme, Inc.", "@home", "@two");
    }

    @Test
    void aFileThatIsMissingEmptyOrNotUtf8IsRefusedByName() throws IOException {
        Path file = folder.resolve("names");
        List<String> named = List.of("@" + file);

        assertThatThrownBy(() -> TenantNames.of(named)).hasMessageContainingAll("no file " + file, "@@");
        Files.writeString(file, "\n");
        assertThatThrownBy(() -> TenantNames.of(named)).hasMessage(file + " names no tenant");
        Files.writeString(file, "acme", UTF_16);
        assertThatThrownBy(() -> TenantNames.of(named)).hasMessage(file + " is not in UTF-8");
    }
}
