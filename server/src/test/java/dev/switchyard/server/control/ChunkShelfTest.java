package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkShelfTest {
    @Test
    void aChunkWithAFlippedBitIsNeitherServedNorPutInASnapshot(@TempDir Path root) throws IOException {
        ChunkShelf shelf = new ChunkShelf(root.resolve("chunks"));
        shelf.keepOnly(Set.of());
        shelf.put(new ControlEntry.JarChunk("abc", 0, 1), Bytes.utf8("PK0"));
        Path snapshot = Files.createDirectory(root.resolve("snapshot"));
        shelf.saveTo(snapshot);
        ChunkShelf restored = new ChunkShelf(Files.createDirectory(root.resolve("restored")));
        restored.loadFrom(snapshot);
        Path file = Disk.list(snapshot).get(0);
        shelf.check(file);
        assertThat(restored.get("abc", 0).copy()).asString().isEqualTo("PK0");

        Files.writeString(file, "PK1");

        assertThatThrownBy(() -> shelf.check(file)).isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> shelf.get("abc", 0)).isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> restored.get("abc", 0)).isInstanceOf(DamageException.class);
    }
}
