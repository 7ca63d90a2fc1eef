package dev.switchyard.storage.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest extends ObjectStoreCases {
    @TempDir
    Path folder;

    @Override
    ObjectStore store() {
        return ObjectStores.open(folder.resolve("archive").toString());
    }

    @Test
    void aFolderThatHasGoneIsNotMadeAgainForASegment() {
        assertThatThrownBy(() -> store().create("logs/0", List.of())).isInstanceOf(ArchiveException.class);
        assertThat(folder).isEmptyDirectory();
    }
}
