package dev.switchyard.server.control;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.raft.Disk;
import dev.switchyard.transport.GroupCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Sends jars to control, a chunk at a time, and keeps checked copies of those that this node's workers run. */
final class Jars {
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(20);

    private final Path folder;
    private final FirstJob first;
    private final GroupCaller caller;
    private final Executor disk;
    private final Map<String, CompletableFuture<Path>> fetching = new ConcurrentHashMap<>();

    Jars(Path folder, FirstJob first, GroupCaller caller, Executor disk) {
        this.folder = folder;
        this.first = first;
        this.caller = caller;
        this.disk = disk;
    }

    CompletableFuture<Outcome> put(Bytes jar) {
        if (jar.length() > ControlClient.MAX_JAR_BYTES) {
            return CompletableFuture.completedFuture(
                    Outcome.invalid("a jar holds at most " + (ControlClient.MAX_JAR_BYTES >> 20) + " MiB"));
        }
        if (jar.length() < 2 || jar.array()[jar.offset()] != 'P' || jar.array()[jar.offset() + 1] != 'K') {
            return CompletableFuture.completedFuture(Outcome.invalid("the file is not a jar"));
        }
        return CompletableFuture.supplyAsync(() -> Tokens.sha256(jar), disk).thenCompose(sha256 -> {
            int count = (jar.length() - 1) / Methods.CHUNK_BYTES + 1;
            CompletableFuture<Bytes> sent = CompletableFuture.completedFuture(Bytes.EMPTY);
            for (int index = 0; index < count; index++) {
                int from = index * Methods.CHUNK_BYTES;
                Bytes header = Methods.pack(new ControlEntry.JarChunk(sha256, index, count));
                Bytes chunk =
                        new Bytes(jar.array(), jar.offset() + from, Math.min(Methods.CHUNK_BYTES, jar.length() - from));
                sent = sent.thenCompose(
                        last -> caller.call(GroupId.CONTROL, Methods.PUT_CHUNK, CHUNK_TIMEOUT, header, chunk));
            }
            return sent.thenApply(last -> Outcome.done("the jar is stored", Map.of("sha256", sha256)));
        });
    }

    CompletableFuture<Path> get(String sha256) {
        return fetching.compute(sha256, (same, last) -> last != null && !last.isDone() ? last : fetch(sha256))
                .copy();
    }

    /** Deletes the copies that no build needs. */
    void keepOnly(Collection<Build> builds) {
        Set<String> needed =
                builds.stream().map(build -> build.jarSha256() + ".jar").collect(Collectors.toSet());
        try {
            for (Path file : Disk.list(folder)) {
                if (!needed.contains(file.getFileName().toString())) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CompletableFuture<Path> fetch(String sha256) {
        Path file = folder.resolve(sha256 + ".jar");
        return CompletableFuture.supplyAsync(() -> intact(file, sha256), disk)
                .thenCompose(intact -> intact
                        ? CompletableFuture.completedFuture(file)
                        : content(sha256).thenApplyAsync(jar -> save(file, sha256, jar), disk));
    }

    private CompletableFuture<Bytes> content(String sha256) {
        byte[] inCharter = sha256.equals(first.jarSha256()) ? first.jar() : null;
        return inCharter != null
                ? CompletableFuture.completedFuture(Bytes.of(inCharter))
                : download(sha256, 0, new Encoder());
    }

    private CompletableFuture<Bytes> download(String sha256, int index, Encoder jar) {
        Bytes request = Methods.pack(new ControlEntry.JarChunk(sha256, index, 0));
        return caller.call(GroupId.CONTROL, Methods.GET_CHUNK, CHUNK_TIMEOUT, request)
                .thenCompose(reply -> {
                    Decoder in = Methods.open(reply);
                    int count = in.getJson(Integer.class);
                    jar.putRaw(in.getRest());
                    return index + 1 < count
                            ? download(sha256, index + 1, jar)
                            : CompletableFuture.completedFuture(jar.bytes());
                });
    }

    private static boolean intact(Path file, String sha256) {
        try {
            return Tokens.sha256(Bytes.of(Files.readAllBytes(file))).equals(sha256);
        } catch (IOException missing) {
            return false;
        }
    }

    private static Path save(Path file, String sha256, Bytes jar) {
        if (!Tokens.sha256(jar).equals(sha256)) {
            throw new MalformedException("control's copy of jar " + sha256 + " is damaged; upload it again");
        }
        try {
            Disk.replace(file, jar);
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
