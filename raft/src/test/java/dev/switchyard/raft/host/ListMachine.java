package dev.switchyard.raft.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.SnapshotDamageException;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.Salvageable;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps every entry's text, and the calls that it got. */
final class ListMachine implements Salvageable {
    static final String FILE = "entries";
    static final String LOOP = "machine-loop";
    private static final int BULK_BYTES = 2_500_000;

    final Replica replica;
    private final Hindrances hindrances;
    private final NavigableMap<Long, String> entries = new TreeMap<>();
    private final ExecutorService loop = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory(LOOP, true));
    private final Set<Long> bookmarks = new HashSet<>();
    private List<String> restored = List.of();
    final List<Bytes> hints = new CopyOnWriteArrayList<>();
    volatile int applied;
    volatile long logEndedAt = Long.MAX_VALUE;
    volatile boolean leading;
    volatile boolean removed;

    /** What a test can hold a node's machines up with, across its restarts. */
    static final class Hindrances {
        volatile @Nullable Preparation preparation;
        volatile CompletableFuture<Void> applying = CompletableFuture.completedFuture(null);
        volatile Runnable onRestore = () -> {};
        volatile Runnable onApply = () -> {};
        volatile Set<String> checkedOnRead = Set.of();
        /** Whether a snapshot's bulk, which is all zeros, is checked as if it had a checksum of its own. */
        volatile boolean checksBulk;

        volatile boolean hasLoop = true;
        volatile byte bulkByte;
        volatile boolean needsSoundBulk;
        volatile boolean bearsDamage;
        volatile boolean remakesBulk;
        volatile boolean salvages;
        volatile boolean refusedSalvage;
    }

    ListMachine(Replica replica, Hindrances hindrances) {
        this.replica = replica;
        this.hindrances = hindrances;
    }

    @Override
    public boolean checksOnRead(String fileName) {
        return hindrances.checkedOnRead.contains(fileName);
    }

    /** It starts again once, as a machine does that has kept too much. */
    @Override
    public boolean dropBeyond(long lastIndex) {
        boolean first = logEndedAt == Long.MAX_VALUE;
        logEndedAt = lastIndex;
        return first;
    }

    @Override
    public boolean bearsDamage(String fileName) {
        return hindrances.bearsDamage && fileName.equals("bulk");
    }

    @Override
    public boolean canRemake(String fileName) {
        return hindrances.remakesBulk && fileName.equals("bulk");
    }

    @Override
    public boolean canSalvage(long index) {
        hindrances.refusedSalvage |= !hindrances.salvages;
        return hindrances.salvages;
    }

    /** A sound bulk is all zeros, so a bit is good wherever either has none. */
    @Override
    public void salvage(Path own, Path peers, Path into) throws IOException {
        byte[] bulk = Files.readAllBytes(own.resolve("bulk"));
        byte[] theirs = Files.readAllBytes(peers.resolve("bulk"));
        for (int i = 0; i < bulk.length; i++) {
            bulk[i] &= theirs[i];
        }
        Files.write(into.resolve("bulk"), bulk);
        Files.createLink(into.resolve(FILE), own.resolve(FILE));
    }

    @Override
    public void check(Path file) throws IOException {
        if (hindrances.checksBulk
                && file.endsWith("bulk")
                && !Arrays.equals(Files.readAllBytes(file), new byte[BULK_BYTES])) {
            throw new DamageException(file + " fails its own checksum");
        }
    }

    @Override
    public @Nullable Preparation preparation() {
        return hindrances.preparation;
    }

    /** An entry is its text, a newline, and padding. */
    static Bytes entry(String text, int padding) {
        byte[] head = (text + "\n").getBytes(UTF_8);
        return Bytes.of(Arrays.copyOf(head, head.length + padding));
    }

    static String textOf(Bytes entry) {
        String head = new String(entry.array(), entry.offset(), Math.min(64, entry.length()), UTF_8);
        return head.substring(0, head.indexOf('\n'));
    }

    @Override
    public void apply(long index, Bytes entry, Bytes hint) {
        if (!hint.isEmpty()) {
            hints.add(hint);
        }
        apply(index, entry);
    }

    @Override
    public synchronized void restore(Path snapshot, long index) throws IOException {
        hindrances.onRestore.run();
        if (hindrances.needsSoundBulk && snapshot != null && Files.readAllBytes(snapshot.resolve("bulk"))[0] != 0) {
            throw new SnapshotDamageException(snapshot.resolve("bulk"), "does not fit");
        }
        restored = snapshot == null ? List.of() : Files.readAllLines(snapshot.resolve(FILE));
    }

    @Override
    public synchronized long resume(List<Replica.Entry> stored) {
        Replica.Entry newest = stored.isEmpty() ? null : stored.get(stored.size() - 1);
        entries.clear();
        for (String line : newest == null
                ? restored
                : new String(newest.bytes().copy(), UTF_8).lines().toList()) {
            entries.put(Long.parseLong(line.substring(0, line.indexOf(' '))), line.substring(line.indexOf(' ') + 1));
        }
        return newest == null ? -1 : newest.index();
    }

    @Override
    public void apply(long index, Bytes entry) {
        hindrances.applying.join();
        hindrances.onApply.run();
        add(index, entry);
    }

    private synchronized void add(long index, Bytes entry) {
        assertThat(entries.tailMap(index)).as("entries come once and in order").isEmpty();
        if (textOf(entry).equals("poison")) {
            throw new IllegalStateException("poisoned");
        }
        entries.put(index, textOf(entry));
        applied++;
    }

    @Override
    public @Nullable Executor loop() {
        return hindrances.hasLoop ? loop : null;
    }

    @Override
    public void leading(boolean now) {
        assertThat(now).isNotEqualTo(leading);
        leading = now;
    }

    @Override
    public void close(boolean wasRemoved) {
        removed = wasRemoved;
    }

    synchronized List<String> texts() {
        return List.copyOf(entries.values());
    }

    /** The texts in the replica's log, which must not be trimmed. */
    List<String> readBack() throws IOException {
        List<String> read = new ArrayList<>();
        for (var batch = replica.read(0, 500_000);
                !batch.isEmpty();
                batch = replica.read(batch.get(batch.size() - 1).index() + 1, 500_000)) {
            batch.forEach(entry -> read.add(textOf(entry.bytes())));
        }
        return read;
    }

    private List<String> linesThrough(long index) {
        return entries.headMap(index, true).entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .toList();
    }

    synchronized CompletableFuture<Void> bookmark() {
        long index = entries.lastKey();
        bookmarks.add(index);
        Bytes state = Bytes.of(String.join("\n", linesThrough(index)).getBytes(UTF_8));
        return replica.bookmark(index, state, Set.copyOf(bookmarks));
    }

    /** Trims all but the last few entries. */
    synchronized CompletableFuture<Void> trimKeeping(int count) {
        long index = List.copyOf(entries.keySet()).get(entries.size() - 1 - count);
        List<String> lines = linesThrough(index);
        return replica.trim(index, folder -> {
            Files.write(folder.resolve(FILE), lines);
            byte[] bulk = new byte[BULK_BYTES];
            bulk[0] = hindrances.bulkByte;
            Files.write(folder.resolve("bulk"), bulk);
            Files.createFile(folder.resolve("empty"));
        });
    }
}
