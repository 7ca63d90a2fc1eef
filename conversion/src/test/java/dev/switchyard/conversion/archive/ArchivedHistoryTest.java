package dev.switchyard.conversion.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.MemoryStore;
import dev.switchyard.core.archive.Series;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchivedHistoryTest {
    private static final ArchiveOwner OWNER = new ArchiveOwner("one", 1);

    private final MemoryStore store = new MemoryStore();

    @BeforeEach
    void claim() {
        OWNER.claim(store);
    }

    @Test
    void aJarInColdStorageIsFoundAndADeletedOneIsNot() {
        Blobs jars = new ArchivedHistory(store, OWNER).jars;
        String jar = jars.put(Bytes.of(new byte[] {1}));
        store.cold.addAll(store.objects.keySet());
        assertThat(jars.has(jar)).isTrue();

        store.delete(jars.prefix() + jar);
        assertThat(jars.has(jar)).isFalse();
    }

    @Test
    void aHistoryWhoseFirstPageHasAgedOutIsNotGoneOnWith() {
        Series pages = new ArchivedHistory(store, OWNER).pages;
        pages.create(0, Json.encode(HistoryPage.NONE), List.of());
        pages.create(1, Json.encode(HistoryPage.NONE), List.of());
        assertThat(new HistoryArchiver(store, OWNER, null).throughS()).isZero();

        pages.delete(0);

        assertThatThrownBy(() -> new HistoryArchiver(store, OWNER, null)).hasMessageContaining("name an empty place");
    }
}
