package dev.switchyard.connectors.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It needs {@code setfacl} and {@code getfacl}. */
class DraftFileTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "chmod 600 invoice; setfacl -m u:61001:r invoice",
                "chmod 644 invoice; setfacl -m u:61001:-,g:61002:rw invoice",
                "chmod 640 invoice; setfacl -d -m u:61001:r .",
                "chmod 640 invoice; setfacl -m u:61002:r invoice; setfacl -d -m u:61001:r ."
            })
    void aDraftHasTheAclOfTheFileThatItReplaces(String setUp) throws Exception {
        shell("touch invoice; " + setUp);

        DraftFile.create(folder.resolve("draft"), folder.resolve("invoice")).close();

        assertThat(shell("getfacl -cn draft")).isEqualTo(shell("getfacl -cn invoice"));
    }

    @Test
    void aNewFileTakesItsFoldersDefault() throws Exception {
        shell("setfacl -d -m u:61001:r .");

        DraftFile.create(folder.resolve("draft"), folder.resolve("invoice")).close();

        assertThat(shell("getfacl -cn draft")).contains("user:61001:r--");
    }

    @Test
    void anotherGroupGetsOnlyWhatEveryoneHadAndNamedReadersStay() throws Exception {
        shell("touch invoice; chmod 660 invoice; setfacl -m u:61001:r invoice");

        Objects.requireNonNull(Acl.of(folder.resolve("invoice")))
                .withGroupAsOthers()
                .giveTo(Files.createFile(folder.resolve("draft")));

        assertThat(shell("getfacl -cn draft").strip().lines())
                .containsExactly("user::rw-", "user:61001:r--", "group::---", "mask::rw-", "other::---");
    }

    private String shell(String command) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder("sh", "-ec", command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
        assertThat(shell.waitFor()).as(said).isZero();
        return said;
    }
}
