package dev.switchyard.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.testing.disk.Fault;
import dev.switchyard.testing.disk.FaultyDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
    @TempDir
    Path folder;

    @Test
    void aNewFolderOnAFullDiskIsMadeOnceThereIsRoom() throws Exception {
        FaultyDisk disk = new FaultyDisk(folder);
        disk.plan(Fault.FULL, 0);
        FutureTask<Boolean> start = new FutureTask<>(() -> {
            DiskRoom.await(disk.root().resolve("data"));
            return true;
        });
        new Thread(start).start();
        while (disk.refusals() < 2 && !start.isDone()) {
            Thread.sleep(10);
        }
        assertThat(start).isNotDone();

        disk.mend();
        start.get();
        assertThat(folder.resolve("data")).isEmptyDirectory();
    }

    @Test
    void aBrokenDiskIsNotWaitedFor() {
        FaultyDisk disk = new FaultyDisk(folder);
        disk.plan(Fault.DEAD, 0);
        assertThatThrownBy(() -> DiskRoom.await(disk.root().resolve("data"))).isInstanceOf(IOException.class);
    }
}
