package dev.switchyard.server.control;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.raft.Disk;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the view. It is kept on disk, so that the node finds its peers while control has no leader. */
final class ViewCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ViewCopy.class);

    private final Path file;
    private final Executor disk;
    private final View.Writer writer = new View.Writer();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> known = new CompletableFuture<>();
    private final AtomicBoolean unsaved = new AtomicBoolean();
    private final Object writing = new Object();
    private volatile View view;
    private volatile boolean saveFailed;

    ViewCopy(Charter charter, Path file, Executor disk) {
        this.file = file;
        this.disk = disk;
        view = new View(Config.founding(charter), Roster.founding(charter), Timeline.EMPTY);
        try {
            if (Files.exists(file)) {
                view = view.updated(Methods.open(Bytes.of(Files.readAllBytes(file))));
                known.complete(null);
            }
        } catch (IOException | MalformedException e) {
            LOG.warn("Cannot read {}, so it will be fetched from other nodes: {}", file, e.toString());
        }
    }

    Executor disk() {
        return disk;
    }

    View get() {
        return view;
    }

    /** Completes once the copy is more than a guess from the charter. */
    CompletableFuture<Void> known() {
        return known;
    }

    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Takes an update from a node that knows. */
    synchronized void update(Decoder in) {
        View before = view;
        view = before.updated(in);
        if (!known.isDone()
                || saveFailed
                || view.config().revision() != before.config().revision()
                || view.roster().revision() != before.roster().revision()) {
            confirm();
        }
        if (view.isAheadOf(before.position())) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Returns once the copy is saved, since until control has a leader no other node could give it back. */
    void confirmFounding() throws IOException {
        write();
        known.complete(null);
    }

    private void confirm() {
        if (!unsaved.getAndSet(true)) {
            disk.execute(this::save);
        }
        known.complete(null);
    }

    CompletableFuture<Bytes> serve(Bytes request) {
        if (!known.isDone()) {
            throw new RpcException(RpcException.Kind.FAILED, "this node has yet to hear from the cluster");
        }
        return CompletableFuture.completedFuture(writer.update(view, Methods.unpack(request, View.Position.class))
                .bytes());
    }

    private void save() {
        unsaved.set(false);
        try {
            write();
            saveFailed = false;
        } catch (IOException e) {
            if (!saveFailed) {
                LOG.warn("Cannot save {}, and will try again: {}", file, e.toString());
            }
            saveFailed = true;
        }
    }

    private void write() throws IOException {
        // A founding may write while a peek's update is being saved.
        synchronized (writing) {
            View saved = new View(view.config(), view.roster(), Timeline.EMPTY);
            Disk.replace(file, writer.update(saved, View.Position.NOTHING).bytes());
        }
    }
}
