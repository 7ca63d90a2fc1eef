package dev.switchyard.server.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.restore.LostArchive;
import dev.switchyard.core.restore.NodeRestore;
import dev.switchyard.core.restore.NodeRestore.Stage;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.runtime.BootFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a node keeps of a restore: the plan, how far it has come, and its groups until they take the place of its data. */
public final class RestoreFolder {
    /** Of an empty cluster's data, all that a restored one could take for its own. */
    private static final Pattern REPLACED =
            Pattern.compile("logs|identities|refusals|sealed(-\\d+)?|level-checkpoints");

    /** It lets log time cross an outage of any length without an operator. */
    private static final String WITNESS = "witness.json";

    private record Stored(byte[] restore) {}

    private final NodeConfig founded;
    private final Path root;

    public RestoreFolder(NodeConfig founded) {
        this.founded = founded;
        root = founded.data().resolve("restore");
    }

    NodeConfig founded() {
        return founded;
    }

    /** Call it before anything opens the node's data. It finishes a swap that has begun, and returns what the node is to run with. */
    public NodeConfig open() throws IOException {
        NodeRestore state = read();
        if (state == null || state.getStageValue() < Stage.CLEARING_VALUE) {
            return founded;
        }
        if (state.getStage() == Stage.CLEARING) {
            clear();
            write(state.getPlan(), Stage.MOVING);
        }
        if (state.getStage() != Stage.RESTORED) {
            if (Disk.exists(replicas())) {
                Disk.rename(replicas(), founded.data().resolve("logs"));
            }
            write(state.getPlan(), Stage.RESTORED);
            Disk.delete(downloads());
        }
        return founded.with(Heir.of(state.getPlan(), founded.charter()).charter());
    }

    /** Null unless the node has the restored data. */
    @Nullable
    Heir heir() throws IOException {
        NodeRestore state = read();
        return state != null && state.getStage() == Stage.RESTORED ? Heir.of(state.getPlan(), founded.charter()) : null;
    }

    /** Those of the clusters that this node's was restored from, the latest first. */
    public List<LostArchive> lostArchives() throws IOException {
        Heir heir = heir();
        return heir == null
                ? List.of()
                : Revival.archivesBehind(heir.plan().getCut(), heir.plan().getUrl());
    }

    private void clear() throws IOException {
        for (Path old : Disk.list(founded.data())) {
            if (REPLACED.matcher(old.getFileName().toString()).matches()) {
                Disk.delete(old);
            }
        }
        Path control = founded.data().resolve("control");
        for (Path old : Disk.exists(control) ? Disk.list(control) : List.<Path>of()) {
            if (!old.endsWith(WITNESS)) {
                Disk.delete(old);
            }
        }
        Disk.createFolder(control);
        Disk.sync(control);
        Disk.sync(founded.data());
        // The empty replicas' promises.
        Path promises =
                BootFolder.open(founded.charter().clusterId(), founded.self().name(), founded.data());
        if (promises != null) {
            Disk.delete(promises);
        }
    }

    /** Null if no restore has reached this node. A damaged record counts as none, and the node then hears of the plan from its peers. */
    synchronized @Nullable NodeRestore read() throws IOException {
        Stored stored = Disk.readRecord(root.resolve("state"), Stored.class);
        return stored == null ? null : Messages.parse(NodeRestore.parser(), Bytes.of(stored.restore));
    }

    synchronized void write(RestorePlan plan, Stage stage) throws IOException {
        Disk.createFolder(root);
        Disk.writeRecord(
                root.resolve("state"),
                new Stored(NodeRestore.newBuilder()
                        .setPlan(plan)
                        .setStage(stage)
                        .build()
                        .toByteArray()));
    }

    /** Drops what was downloaded for another plan. No download may be running. */
    synchronized void begin(RestorePlan plan) throws IOException {
        NodeRestore state = read();
        if (state == null || !state.getPlan().equals(plan)) {
            Disk.delete(downloads());
            write(plan, Stage.DOWNLOADING);
        }
    }

    Path downloads() {
        return root.resolve("downloads");
    }

    Path replicas() {
        return downloads().resolve("logs");
    }
}
