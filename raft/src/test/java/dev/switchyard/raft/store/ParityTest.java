package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityTest {
    private static final int PAGE = 4096;
    private static final int STRIPE = 1 << 20;

    @TempDir
    Path snapshot;

    private final Random random = new Random(1);
    private Path file;

    @ParameterizedTest
    @ValueSource(ints = {1, PAGE - 1, PAGE, PAGE + 1, STRIPE, STRIPE + 7, 2_500_000})
    void oneBadPageInEachStripeIsMended(int size) throws IOException {
        byte[] sound = write(size);
        for (int round = 0; round < 5; round++) {
            byte[] damaged = sound.clone();
            for (int start = 0; start < size; start += STRIPE) {
                int end = Math.min(size, start + STRIPE);
                spoilPageAt(damaged, round == 0 ? end - 1 : random.nextInt(start, end));
            }
            Files.write(file, damaged);

            assertThat(new Parity(snapshot, "f").mend()).isTrue();
            assertThat(file).hasBinaryContent(sound);
        }
    }

    @Test
    void aFileThatIsSoundOrPastMendingIsLeftAsItIs() throws IOException {
        byte[] bytes = write(10 * PAGE);
        assertThat(new Parity(snapshot, "f").mend()).isFalse();

        spoilPageAt(bytes, 0);
        spoilPageAt(bytes, 5 * PAGE);
        Files.write(file, bytes);

        assertThat(new Parity(snapshot, "f").mend()).isFalse();
        assertThat(file).hasBinaryContent(bytes);
        assertThat(new Parity(snapshot, "missing").mend()).isFalse();
    }

    private byte[] write(int size) throws IOException {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        file = Files.write(Files.createDirectory(Snapshots.filesIn(snapshot)).resolve("f"), bytes);
        assertThat(new Parity(snapshot, "f").write()).isEqualTo(Manifest.Part.of(file));
        return bytes;
    }

    private void spoilPageAt(byte[] bytes, int offset) {
        int from = offset / PAGE * PAGE;
        for (int i = from; i < Math.min(bytes.length, from + PAGE); i++) {
            bytes[i] ^= (byte) random.nextInt(1, 256);
        }
    }
}
