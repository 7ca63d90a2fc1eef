package dev.switchyard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskLevelCheckpointsTest {
    private static final LevelCheckpoints.Scope ACME = new LevelCheckpoints.Scope(7, "acme/../*");

    @TempDir
    Path dir;

    @Test
    void aReadFindsTheLatestOfItsOwnScopeThatIsNotTooLateAlsoAfterARestart() throws IOException {
        List.of(100L, 200L, 300L).forEach(atS -> store(ACME, atS));
        store(new LevelCheckpoints.Scope(7, null), 250);
        assertThat(find(299)).isEqualTo("at 200");
        assertThat(find(99)).isNull();
    }

    @Test
    void oneThatAPowerCutHasShortenedAnywhereIsPassedOver() throws IOException {
        store(ACME, 100);
        for (int length = 0; length < 14; length++) {
            store(ACME, 200);
            Path file = files().stream()
                    .filter(each -> each.getFileName().toString().contains("_200_"))
                    .findAny()
                    .orElseThrow();
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
            assertThat(find(200)).isEqualTo("at 100");
        }
    }

    @Test
    void aScopeKeepsOnlyAFew() throws IOException {
        LongStream.rangeClosed(1, 20).forEach(atS -> store(ACME, atS));
        assertThat(files()).hasSize(8);
        assertThat(find(20)).isEqualTo("at 20");
    }

    @Test
    void aFolderThatCannotBeWrittenFailsNoRead() throws IOException {
        Files.createFile(dir.resolve("7"));
        store(ACME, 100);
        assertThat(find(100)).isNull();
    }

    private List<Path> files() throws IOException {
        return Folders.list(dir.resolve("7"), "");
    }

    private void store(LevelCheckpoints.Scope scope, long atS) {
        try (LevelCheckpoints.Writer writer = new DiskLevelCheckpoints(dir).create(scope, atS, new Corrected(5, 1))) {
            writer.append(Bytes.utf8("at "));
            writer.append(Bytes.utf8("" + atS));
            writer.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable String find(long latestS) throws IOException {
        LevelCheckpoints.Stored found = new DiskLevelCheckpoints(dir).find(ACME, latestS, Long.MAX_VALUE);
        if (found == null) {
            return null;
        }
        assertThat(found.corrected()).isEqualTo(new Corrected(5, 1));
        Encoder all = new Encoder();
        found.blocks().accept(all::putRaw);
        return new String(all.bytes().copy(), UTF_8);
    }
}
