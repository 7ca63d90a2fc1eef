package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityModelTest {
    @TempDir
    Path root;

    private final Queue<Runnable> background = new ArrayDeque<>();
    private @Nullable Path snapshot;
    private long snapshotIndex = -1;
    private final Allowance[] allowances = {Model.UNLIMITED, Model.ALL_ON_DISK};

    /** Two replicas share snapshots, so that one also starts from files that the other cut differently. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void answersMatchASetThroughRestartsSnapshotsAndDamage(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Model model = new Model(seed);
        DiskIdentityStore[] replicas = {open(0), open(1)};
        for (int step = 0; step < 400; step++) {
            int size = random.nextInt(60) == 0 ? 70_000 : random.nextInt(3) * random.nextInt(300);
            Model.Entry entry =
                    model.append(random.nextInt(3) == 0 ? 0 : size, random.nextBoolean(), 10 + random.nextInt(9));
            Arrays.stream(replicas).forEach(store -> Model.apply(entry, store));
            int replica = random.nextInt(2);
            switch (random.nextInt(16)) {
                case 0, 1, 2 -> runBackground();
                case 3 -> snapshot(replicas[replica], model, random);
                case 4, 5 -> {
                    replicas[replica].close();
                    damageCache(replica, random);
                    replicas[replica] = restart(replica, model);
                }
                case 6 -> model.check(replicas[replica]);
                case 7 -> allowances[replica] = anyAllowance(entry.served(), random);
                default -> {}
            }
        }
        for (DiskIdentityStore store : replicas) {
            model.check(store);
            store.close();
        }
    }

    private static Allowance anyAllowance(long nowS, SplittableRandom random) {
        var memory = new MemoryShare(1L << random.nextInt(20), 0, random.nextInt(20));
        return new Allowance(random.nextInt(300), nowS + random.nextInt(60), memory);
    }

    private DiskIdentityStore open(int replica) throws IOException {
        return DiskIdentityStore.open(
                root.resolve("replica" + replica),
                snapshot,
                snapshotIndex,
                Model.host(() -> allowances[replica], background::add));
    }

    /** As a node does: it replays, loads and checks, and starts again if that finds damage. */
    private DiskIdentityStore restart(int replica, Model model) throws IOException {
        for (int damaged = 0; ; damaged++) {
            DiskIdentityStore store = open(replica);
            model.replay(snapshotIndex, store);
            try {
                store.load(Runnable::run);
                try (IdentitySnapshot files = store.snapshot(model.lastClosed())) {
                    writeChecked(files, Files.createTempDirectory(root, "draft"));
                }
                model.check(store);
                return store;
            } catch (DamagedFileException e) {
                assertThat(damaged).as("each damaged file is met once").isLessThan(2);
                store.discard(e);
                store.close();
            }
        }
    }

    private void runBackground() {
        while (!background.isEmpty()) {
            background.remove().run();
        }
    }

    private void snapshot(DiskIdentityStore store, Model model, SplittableRandom random) throws IOException {
        List<Model.Entry> points = model.log.stream()
                .filter(entry -> entry.closes() && entry.index() > snapshotIndex)
                .toList();
        if (!points.isEmpty()) {
            snapshotIndex = points.get(random.nextInt(points.size())).index();
            snapshot = Files.createDirectory(root.resolve("snapshot" + snapshotIndex));
            try (IdentitySnapshot files = store.snapshot(snapshotIndex)) {
                writeChecked(files, snapshot);
            }
        }
    }

    private void writeChecked(IdentitySnapshot files, Path folder) throws IOException {
        files.writeTo(folder);
        for (Path file : Folders.list(folder, "")) {
            DiskIdentityStore.check(file, root);
        }
    }

    /** Replaces files instead of changing them, since a snapshot may share them. */
    private void damageCache(int replica, SplittableRandom random) throws IOException {
        List<Path> files = Folders.list(root.resolve("replica" + replica), "");
        for (int n = random.nextInt(3); n > 0 && !files.isEmpty(); n--) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            Files.deleteIfExists(file);
            if (bytes.length == 0) {
                continue;
            }
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(4)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at);
                case 1 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 2 -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
                default -> {
                    continue;
                }
            }
            Files.write(file, bytes);
            // Damage in an old file is met only by the load.
            if (at % 2 == 0) {
                Files.setLastModifiedTime(file, FileTime.fromMillis(0));
            }
        }
    }
}
