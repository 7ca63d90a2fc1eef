package dev.switchyard.server.inbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoversTest {
    @Test
    void aSnapshotHasTheFilesThatAreStillNeededAndThatItsLogLacks(@TempDir Path dir) throws IOException {
        Leftovers first = new Leftovers(dir.resolve("first"));
        first.add(entries(8, 9));
        first.add(entries(10, 12));
        first.add(entries(13, 100));
        first.add(entries(101, 102));
        Path snapshot = Files.createDirectory(dir.resolve("snapshot"));

        first.keepIn(snapshot, 12, 100);

        assertThat(dir.resolve("first").toFile().list()).hasSize(3);
        first.delete();
        Leftovers second = new Leftovers(dir.resolve("second"));
        List<Long> recalled = new ArrayList<>();
        second.restore(snapshot, (index, entry) -> recalled.add(index));
        assertThat(recalled).containsExactly(10L, 12L, 13L, 100L);
        List<Bytes> found = new ArrayList<>();
        second.read(List.of(12L, 13L, 100L, 101L), found);
        assertThat(found).map(Bytes::copy).map(bytes -> (int) bytes[0]).containsExactly(12, 13, 100);
    }

    @Test
    void aFlippedBitIsNeverDelivered(@TempDir Path dir) throws IOException {
        Leftovers leftovers = new Leftovers(dir);
        leftovers.add(entries(7));
        byte[] file = Files.readAllBytes(dir.resolve("left-7"));
        file[4] ^= 1;
        Files.write(dir.resolve("left-7"), file);

        assertThatThrownBy(() -> leftovers.read(List.of(7L), new ArrayList<>())).isInstanceOf(Leftovers.Damage.class);
    }

    private static NavigableMap<Long, Bytes> entries(long... indexes) {
        NavigableMap<Long, Bytes> entries = new TreeMap<>();
        for (long index : indexes) {
            entries.put(index, Bytes.of(new byte[] {(byte) index}));
        }
        return entries;
    }
}
