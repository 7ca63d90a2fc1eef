package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualSyncTest {
    @TempDir
    Path folder;

    @Test
    void aFileIsLeftAsItWasAndNotMapped() throws IOException {
        byte[] bytes = new byte[2 * GradualSync.PIECE_BYTES + 17];
        new Random(1).nextBytes(bytes);
        Path file = Files.write(folder.resolve("segment"), bytes);

        new GradualSync(file).runWhile(() -> true);

        assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(file.toString());
        assertThat(Files.readAllBytes(file)).isEqualTo(bytes);
    }

    @Test
    void aFileThatWasForgottenMeanwhileDoesNotComeBack() {
        new GradualSync(folder.resolve("segment")).runWhile(() -> true);

        assertThat(folder).isEmptyDirectory();
    }
}
