package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerSnapshotTest {
    private final Random random = new Random(1);

    @TempDir
    Path root;

    @Test
    void aLargeFrameIsWrittenOnceUntilMostOfItsPackIsGoneAndEverySnapshotStaysWhole() throws IOException {
        LedgerSnapshot writer = new LedgerSnapshot(root.resolve("packs"));
        List<Bytes> first = List.of(frame(10), frame(100_000), frame(500_000));
        List<Bytes> second = new ArrayList<>(first);
        second.add(frame(70_000));
        List<Bytes> third = List.of(first.get(1), frame(0), second.get(3));
        List<List<Bytes>> all = List.of(first, second, third);

        for (int i = 0; i < all.size(); i++) {
            writer.write(Files.createDirectory(root.resolve("s" + i)), all.get(i));
        }

        assertThat(Files.isSameFile(root.resolve("s0/frames-0"), root.resolve("s1/frames-0")))
                .isTrue();
        assertThat(root.resolve("s1/frames-1")).hasSize(70_000);
        assertThat(root.resolve("s2").toFile().list()).containsExactlyInAnyOrder("state", "frames-1", "frames-2");
        assertThat(root.resolve("packs/frames-0")).doesNotExist();
        for (int i = 0; i < all.size(); i++) {
            List<Bytes> written = all.get(i);
            LedgerSnapshot.read(
                    root.resolve("s" + i),
                    frames -> written.forEach(
                            frame -> assertThat(frames.get().copy()).isEqualTo(frame.copy())));
        }
    }

    private Bytes frame(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Bytes.of(bytes);
    }
}
