package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSizesTest {
    @TempDir
    Path data;

    @Test
    void aGroupsFilesCountOnceWhereverTheyLieAndHoweverOftenTheyAreLinked() throws IOException {
        write("logs/partition-1/log/current/a", 1000);
        Path identities = write("identities/partition-1/b", 200);
        Files.createLink(write("logs/partition-1/snapshots/c", 30).resolveSibling("b"), identities);
        write("logs/ledger/a", 4);
        write("replies/a", 50_000);
        assertThat(ReplicaSizes.under(data.toFile()))
                .isEqualTo(Map.of(GroupId.partition(1), 1230L, GroupId.LEDGER, 4L));
    }

    private Path write(String name, int bytes) throws IOException {
        Files.createDirectories(data.resolve(name).getParent());
        return Files.write(data.resolve(name), new byte[bytes]);
    }
}
