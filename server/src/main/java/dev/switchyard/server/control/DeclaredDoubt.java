package dev.switchyard.server.control;

import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Disk;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.ledger.LedgerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has the ledger record that {@code declare-current} was given a disk that nothing vouches for. The ledger may itself be waiting for
 * that command, so a file keeps the doubt until then.
 */
public final class DeclaredDoubt {
    private final Path folder;
    private final Settings settings;
    private final ClusterLink link;
    private final LedgerClient ledger;
    private final Clock wall;
    private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);

    public DeclaredDoubt(NodeConfig config, ClusterLink link, LedgerClient ledger, Clock wall) {
        folder = ControlFolder.declaredIn(config.data());
        settings = config.charter().settings();
        this.link = link;
        this.ledger = ledger;
        this.wall = wall;
    }

    /** Before any gate opens. Blocks. */
    static void raise(Path data) throws IOException {
        Path folder = ControlFolder.declaredIn(data);
        Disk.createFolder(folder);
        Files.createTempFile(folder, "", "");
        Disk.sync(folder);
    }

    /** Call it often, also while no tick comes. What fails is then tried again. */
    public synchronized void recordSoon() {
        if (recording.isDone() && link.isInTouch()) {
            recording = CompletableFuture.runAsync(this::record);
        }
    }

    private void record() {
        try {
            for (Path raised : Disk.exists(folder) ? Disk.list(folder) : List.<Path>of()) {
                Timeline present = link.timeline();
                if (present.routing().clusterVersion() >= ClusterVersion.SECOND) {
                    // Log time may still be that of the old disk.
                    long nowS = Math.max(present.timeS(), wall.instant().getEpochSecond());
                    ledger.giveUp(Flaw.ofDeclaredDisk(nowS, settings)).join();
                }
                Files.delete(raised);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
