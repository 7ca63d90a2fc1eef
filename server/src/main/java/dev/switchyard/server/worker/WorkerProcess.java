package dev.switchyard.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.worker.Bodies;
import dev.switchyard.worker.Pipe;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import dev.switchyard.worker.SharedBuffer;
import dev.switchyard.worker.WorkerMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One child JVM that runs one build. Any thread may call it, and none is ever blocked by the child. */
public final class WorkerProcess implements AutoCloseable {
    private static final String HEAP = System.getProperty("switchyard.workerHeap", "1g");

    private final Process process;
    private final Pipe pipe;
    /** Bounded by the credit of each run. */
    private final BlockingQueue<Message> outbox = new LinkedBlockingQueue<>();

    private final Map<Long, RunListener> runs = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final AtomicInteger silentLooks = new AtomicInteger();
    private final Thread writer;
    private volatile @Nullable String loadError;
    private volatile double busyShare;
    private volatile boolean ended;

    public WorkerProcess(String name, Settings settings, Build build, @Nullable Path jar) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP,
                        "-Xms64m",
                        "-XX:+UseSerialGC",
                        "-XX:+UseTransparentHugePages",
                        "-XX:-UsePerfData",
                        // Windows wait for the job, so on a busy core only its compilers give way to acks.
                        "-XX:ThreadPriorityPolicy=1",
                        "-XX:CompilerThreadPriority=6",
                        "-XX:JavaPriority9_To_OSPriority=0",
                        "-XX:-PrintWarnings",
                        // The JVM's own messages would land in the pipe.
                        "-XX:+DisplayVMOutputToStderr",
                        "-Xlog:disable",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WorkerMain.class.getName(),
                        name)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().keySet().removeIf(variable -> variable.startsWith("SWITCHYARD_"));
        process = builder.start();
        pipe = new Pipe(process.getInputStream(), process.getOutputStream());
        Bodies.Setup setup = new Bodies.Setup(settings, build, jar == null ? null : jar.toString());
        outbox.add(new Message(Kind.SETUP, 0, 0, setup.encode()));
        writer = daemon("to " + name, this::write);
        writer.start();
        daemon("from " + name, this::read).start();
    }

    /** Fails if the build cannot be loaded, or the process dies first. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    public boolean isReady() {
        return ready.isDone() && !ended;
    }

    public void open(Task task, Checkpoint from, RunListener listener) {
        runs.put(task.attempt(), listener);
        outbox.add(new Message(Kind.OPEN, task.attempt(), 0, new Bodies.Open(task, from).encode()));
        if (ended) {
            end(task.attempt(), null);
        }
    }

    public void feed(long attempt, long index, Bytes entry) {
        if (!ended) {
            outbox.add(new Message(Kind.ENTRY, attempt, index, entry));
        }
    }

    /** Has the run's listener told when all that was fed so far is done. */
    public void mark(long attempt) {
        outbox.add(new Message(Kind.MARK, attempt, 0, Bytes.EMPTY));
    }

    /** Exactly once for each run, also after it has ended. */
    public void close(long attempt) {
        runs.remove(attempt);
        outbox.add(new Message(Kind.CLOSE, attempt, 0, Bytes.EMPTY));
    }

    boolean isIdle() {
        return runs.isEmpty();
    }

    boolean hasEnded() {
        return ended;
    }

    @Nullable
    String loadError() {
        return loadError;
    }

    double busyShare() {
        return busyShare;
    }

    /** For how many calls in a row the process has said nothing. */
    int look() {
        return silentLooks.incrementAndGet();
    }

    private void write() {
        try {
            while (true) {
                Message message = outbox.take();
                pipe.write(message, outbox.isEmpty());
            }
        } catch (IOException | InterruptedException e) {
            close();
        }
    }

    private void read() {
        try {
            while (loadError == null) {
                receive(pipe.read());
                silentLooks.set(0);
            }
        } catch (IOException processIsGone) {
            // Its runs are told below.
        } finally {
            ended = true;
            close();
            writer.interrupt();
            outbox.clear();
            ready.completeExceptionally(new IOException(Objects.requireNonNullElse(loadError, "the worker died")));
            runs.keySet().forEach(attempt -> end(attempt, null));
        }
    }

    private void receive(Message message) throws IOException {
        RunListener run = runs.get(message.attempt());
        switch (message.kind()) {
            case READY -> {
                pipe.sendThrough(
                        SharedBuffer.adopt(Path.of(new String(message.body().array(), UTF_8))));
                ready.complete(null);
            }
            case LOAD_ERROR -> loadError = new String(message.body().array(), UTF_8);
            case BEAT -> busyShare = message.number() / 1000.0;
            case STUCK -> end(message.attempt(), Bodies.decodeStuck(message.body()));
            case COMMIT ->
                Optional.ofNullable(run).ifPresent(open -> open.committed(Commit.read(new Decoder(message.body()))));
            case CREDIT -> Optional.ofNullable(run).ifPresent(open -> open.credited(message.number()));
            case MARK -> Optional.ofNullable(run).ifPresent(RunListener::reachedMark);
            default -> throw new MalformedException("a worker sent " + message.kind());
        }
    }

    private void end(long attempt, WorkerReport.@Nullable Stuck stuck) {
        RunListener run = runs.remove(attempt);
        if (run != null) {
            run.ended(stuck);
        }
    }

    private static Thread daemon(String name, Runnable body) {
        Thread thread = new Thread(body, name);
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void close() {
        // Process.destroyForcibly also closes the streams, which drops a last report and can block behind a write.
        process.toHandle().destroyForcibly();
    }
}
