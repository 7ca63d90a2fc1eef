package dev.switchyard.simulator.node;

import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.RealFiles;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.DiskIdentityStore;
import dev.switchyard.storage.identity.IdentitySnapshot;
import dev.switchyard.storage.identity.MemoryShare;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link DiskIdentityStore} on real files, with its background work in simulated time. */
final class RealIdentityDisk implements IdentityDisk {
    private record Folder(Path path) implements Saved {}

    private final Machine machine;
    private final RealFiles files;
    private final Path folder;
    private final DiskIdentityStore.Host host;
    private final Queue<Runnable> background = new ArrayDeque<>();
    private @Nullable DiskIdentityStore store;

    RealIdentityDisk(Machine machine, Settings settings, RealFiles files, LongSupplier inheritedThroughS) {
        this.machine = machine;
        this.files = files;
        folder = files.newFolder();
        // Replicas differ in their room, so they forget and index at different times.
        Allowance allowance = new Allowance(
                settings.latenessS() + MemoryIdentities.longerS(machine.world),
                Allowance.FOR_EVER_S,
                machine.world.oneOf(List.of(new MemoryShare(1000, 12, 2), new MemoryShare(20, 3, 0))));
        host = new DiskIdentityStore.Host(
                settings,
                () -> allowance,
                inheritedThroughS,
                this::later,
                this::later,
                damage -> {
                    throw damage;
                },
                () -> 0);
        files.beforeDeleting(this::close);
    }

    private void later(Runnable task) {
        background.add(task);
        machine.after(machine.world.hopMs(), () -> {
            if (background.remove(task)) {
                task.run();
            }
        });
    }

    @Override
    public IdentityStore open(@Nullable Saved snapshot, long index, boolean cached) {
        close();
        try {
            if (!cached) {
                Folders.delete(folder);
            } else if (machine.world.chance(0.5)) {
                loseOneFile();
            }
            store = DiskIdentityStore.open(folder, snapshot == null ? null : ((Folder) snapshot).path, index, host);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        store.load(Runnable::run);
        return store;
    }

    /** As a power cut may. The log must fill the gap. */
    private void loseOneFile() throws IOException {
        List<Path> written = Folders.list(folder, "ids-");
        if (!written.isEmpty()) {
            Files.delete(machine.world.oneOf(written));
        }
    }

    @Override
    public Saved save(long throughIndex) {
        Path into = files.newFolder();
        try (IdentitySnapshot snapshot = Objects.requireNonNull(store).snapshot(throughIndex)) {
            snapshot.writeTo(into);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Folder(into);
    }

    private void close() {
        if (store != null) {
            store.close();
        }
        // A job that is under way frees the store's memory as it ends.
        while (!background.isEmpty()) {
            background.remove().run();
        }
    }
}
