package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.server.runtime.Boot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeClockTest {
    private static final long NOW_MS = 1_799_314_000_000L;

    @TempDir
    Path root;

    @Test
    void aWitnessWhoseFileHasChangedVouchesForNothing() throws IOException {
        open().hear(new ClockNews(NOW_MS, ClockNews.Basis.CLOCKS, null));
        assertThat(open().witnessedMs()).isBetween(NOW_MS, NOW_MS + 600_000);

        Files.writeString(file(), Files.readString(file()).replace("\":17", "\":19"));

        assertThat(open().witnessedMs()).isNull();
    }

    @Test
    void anEarlierReleasesWitnessIsRead() throws IOException {
        Files.writeString(
                file(), "{\"boot\":\"%s\",\"booted_at_ms\":%d}".formatted(Boot.ID, NOW_MS - Boot.elapsedMs()));

        assertThat(open().witnessedMs()).isBetween(NOW_MS, NOW_MS + 600_000);
    }

    private NodeClock open() {
        return new NodeClock(file(), () -> NOW_MS, Runnable::run);
    }

    private Path file() {
        return root.resolve("witness.json");
    }
}
