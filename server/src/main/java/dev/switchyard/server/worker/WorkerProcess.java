package dev.switchyard.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.feed.RunListener;
import dev.switchyard.core.feed.Worker;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.CommitCheck;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.runtime.ChildProcesses;
import dev.switchyard.worker.Pipe;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import dev.switchyard.worker.SharedBuffer;
import dev.switchyard.worker.WorkerMessages;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One child JVM that runs one build. Any thread may call it, and none is ever blocked by the child. */
public final class WorkerProcess implements Worker, AutoCloseable {
    private static final int SILENT_LOOKS = 15;
    private static final int LOADING_LOOKS = 60;

    private static final long OUTBOX_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final double BUSY_SHARE = 0.1;
    private static final long ROOM_LOOK_NS = 2_000_000;
    /** A process that a signal ended has this status plus the signal's number. */
    private static final int SIGNALLED = 128;

    private record Run(Task task, RunListener listener, CommitCheck check) {}

    private final Settings settings;
    private final Build build;
    private final Consumer<String> onLateUse;
    private final UnmatchedEvents unmatched;
    private final Process process;
    private final Pipe pipe;
    /** Bounded by the credit of each run. */
    private final BlockingQueue<List<Message>> outbox = new LinkedBlockingQueue<>();

    private final Map<Long, Run> runs = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private final AtomicInteger silentLooks = new AtomicInteger();
    private final Thread writer;
    private volatile @Nullable String loadError;
    private volatile List<LevelSource> levels = List.of();
    private volatile double busyShare;
    private volatile boolean ended;
    private boolean usedLate;
    private volatile boolean keepsDying;
    private volatile boolean dismissed;
    private volatile boolean hadGuests;
    private volatile @Nullable String lastWords;
    private volatile @Nullable String causeOfDeath;

    /** @param onLateUse is told the error, and then the process is ended */
    WorkerProcess(
            String name,
            Settings settings,
            Build build,
            @Nullable Path jar,
            Consumer<String> onLateUse,
            UnmatchedEvents unmatched)
            throws IOException {
        this.onLateUse = onLateUse;
        this.unmatched = unmatched;
        this.settings = settings;
        this.build = build;
        process = ChildProcesses.start(WorkerLaunch.of(name, build));
        pipe = new Pipe(process.getInputStream(), process.getOutputStream());
        WorkerMessages.Setup setup = new WorkerMessages.Setup(settings, build, jar == null ? null : jar.toString());
        send(Kind.SETUP, 0, setup.encode());
        writer = daemon("to " + name, this::write);
        writer.start();
        daemon("from " + name, this::read).start();
    }

    /** Fails if the build cannot be loaded, or the process dies first. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** Those that its job defines, once it is ready. */
    List<LevelSource> levels() {
        return levels;
    }

    public boolean isReady() {
        return ready.isDone() && !ended;
    }

    @Override
    public void open(Task task, Checkpoint from, RunListener listener) {
        runs.put(task.attempt(), new Run(task, listener, new CommitCheck(settings, task, build.id())));
        send(Kind.OPEN, task.attempt(), new WorkerMessages.Open(task, from).encode());
        if (ended) {
            end(task.attempt(), null);
        }
    }

    @Override
    public void feed(long attempt, List<LogEntry> entries) {
        List<Message> messages = new ArrayList<>(entries.size() + 1);
        long bytes = 0;
        for (LogEntry entry : entries) {
            messages.add(new Message(Kind.ENTRY, attempt, entry.index(), entry.bytes()));
            bytes += entry.bytes().length();
        }
        messages.add(new Message(Kind.COMPUTE, attempt, bytes, Bytes.EMPTY));
        if (!ended) {
            outbox.add(messages);
        }
    }

    @Override
    public void mark(long attempt) {
        send(Kind.MARK, attempt, Bytes.EMPTY);
    }

    @Override
    public void close(long attempt) {
        runs.remove(attempt);
        outbox.removeIf(waiting -> isFeed(waiting) && waiting.get(0).attempt() == attempt);
        send(Kind.CLOSE, attempt, Bytes.EMPTY);
    }

    private static boolean isFeed(List<Message> messages) {
        return messages.get(messages.size() - 1).kind() == Kind.COMPUTE;
    }

    @Override
    public boolean isBusy() {
        return busyShare > BUSY_SHARE;
    }

    @Override
    public int maxUncreditedBytes() {
        return Pipe.maxUncreditedBytes(runs.size(), OUTBOX_BYTES);
    }

    private void send(Kind kind, long attempt, Bytes body) {
        outbox.add(List.of(new Message(kind, attempt, 0, body)));
    }

    /** From now on its death blames no lane, unless it names an event. Each then gets a process, where the cause will show. */
    void expectGuests() {
        hadGuests = true;
    }

    boolean hadGuests() {
        return hadGuests;
    }

    void endRunsOf(Lane lane) {
        runs.forEach((attempt, run) -> {
            if (run.task.lane().equals(lane)) {
                end(attempt, null);
            }
        });
    }

    boolean isIdle() {
        return runs.isEmpty();
    }

    /** Completes once its runs have been told. */
    CompletableFuture<Void> ended() {
        return over;
    }

    boolean hasEnded() {
        return ended;
    }

    @Nullable
    String loadError() {
        return loadError;
    }

    /** From now on, even a death by a signal is the build's fault. One alone may be an operator's or the machine's. */
    void keepsDying() {
        keepsDying = true;
    }

    /** Null while it lives, and if the build is not to blame or an event has been. */
    @Nullable
    String causeOfDeath() {
        return causeOfDeath;
    }

    double busyShare() {
        return busyShare;
    }

    /** Call it once a second. It kills a process that has said nothing for too many calls in a row. */
    void watch() {
        if (silentLooks.incrementAndGet() > (isReady() ? SILENT_LOOKS : LOADING_LOOKS)) {
            kill();
        }
    }

    private void write() {
        List<Message> lastFed = List.of();
        try {
            while (true) {
                List<Message> next = outbox.take();
                if (isFeed(next) && !runs.containsKey(next.get(0).attempt())) {
                    continue; // The entries before these may have been dropped.
                }
                for (Message message : isRepeat(next, lastFed) ? again(next) : next) {
                    pipe.write(trimmed(message), message.kind() != Kind.ENTRY && outbox.isEmpty());
                }
                lastFed = isFeed(next) ? next : lastFed;
            }
        } catch (IOException | InterruptedException | MalformedException e) {
            kill();
        }
    }

    /** An owner and its guest are mostly fed the same entries, one straight after the other. */
    private static boolean isRepeat(List<Message> next, List<Message> lastFed) {
        return next.size() > 1
                && next.size() == lastFed.size()
                && IntStream.range(0, next.size() - 1)
                        .allMatch(i -> next.get(i).number() == lastFed.get(i).number()
                                && next.get(i).body().equals(lastFed.get(i).body()));
    }

    private static List<Message> again(List<Message> fed) {
        Message compute = fed.get(fed.size() - 1);
        return List.of(new Message(Kind.COMPUTE_SAME, compute.attempt(), compute.number(), Bytes.EMPTY));
    }

    private Message trimmed(Message message) {
        return message.kind() == Kind.ENTRY
                ? new Message(Kind.ENTRY, message.attempt(), message.number(), build.neededOf(message.body()))
                : message;
    }

    private void read() {
        try {
            while (loadError == null && !usedLate) {
                receive(pipe.read(2 * CommitCheck.MAX_CHUNK_BYTES));
                silentLooks.set(0);
            }
        } catch (StreamCorruptedException | RuntimeException e) {
            lastWords = "the worker sent what its node cannot read: " + e.getMessage();
        } catch (IOException processIsGone) {
            // Its runs are told below.
        } finally {
            kill();
            causeOfDeath = dismissed || (hadGuests && !usedLate) ? null : findCause();
            ended = true;
            writer.interrupt();
            outbox.clear();
            ready.completeExceptionally(new IOException(Objects.requireNonNullElse(loadError, "the worker died")));
            runs.keySet().forEach(attempt -> fail(attempt, causeOfDeath));
            over.complete(null);
        }
    }

    private @Nullable String findCause() {
        String said = lastWords;
        if (said != null) {
            return said.isEmpty() ? null : said;
        }
        int status = exitStatus();
        if (status > SIGNALLED) {
            return keepsDying ? "the worker is killed or hangs again and again, last with exit status " + status : null;
        }
        return "the worker ended with exit status " + status
                + " and gave no reason, as when a job calls Runtime.halt; see the node's log";
    }

    /** A process that is stuck in the kernel outlives its kill, and its runs must not wait for it. */
    private int exitStatus() {
        return process.onExit()
                .thenApply(Process::exitValue)
                .completeOnTimeout(SIGNALLED + 9, 1, TimeUnit.SECONDS)
                .join();
    }

    private void receive(Message message) throws IOException {
        Run run = runs.get(message.attempt());
        switch (message.kind()) {
            case LEVELS ->
                levels = new Decoder(message.body())
                        .getList(body -> new LevelSource(body.getString(), body.getString(), body.getString()));
            case READY -> {
                pipe.sendThrough(
                        SharedBuffer.adopt(Path.of(new String(message.body().array(), UTF_8))));
                ready.complete(null);
            }
            case LOAD_ERROR -> loadError = new String(message.body().array(), UTF_8);
            case LATE_USE -> {
                String error = new String(message.body().array(), UTF_8);
                usedLate = true;
                lastWords = error;
                onLateUse.accept(error);
            }
            case UNMATCHED -> {
                Decoder body = new Decoder(message.body());
                unmatched.note(build.id(), body.getString(), body.getString());
            }
            case BEAT -> busyShare = message.number() / 1000.0;
            case STUCK -> end(message.attempt(), WorkerMessages.decodeStuck(message.body()));
            case LAST_WORDS ->
                lastWords = Objects.requireNonNullElse(
                        lastWords, new String(message.body().array(), UTF_8));
            case COMMIT -> Optional.ofNullable(run).ifPresent(open -> commit(message, open));
            case CREDIT -> Optional.ofNullable(run).ifPresent(open -> open.listener.credited(message.number()));
            case FLOOD ->
                Optional.ofNullable(run)
                        .ifPresent(open ->
                                open.listener.flooded(new String(message.body().copy(), UTF_8)));
            case MARK -> Optional.ofNullable(run).ifPresent(open -> open.listener.reachedMark());
            default -> throw new MalformedException("a worker sent " + message.kind());
        }
    }

    private void commit(Message message, Run run) {
        try {
            Commit chunk = run.check.next(message.body());
            run.listener.committed(chunk);
            while (!chunk.last()
                    && !run.listener.hasRoom()
                    && runs.containsKey(message.attempt())
                    && process.isAlive()) {
                silentLooks.set(0);
                LockSupport.parkNanos(ROOM_LOOK_NS);
            }
        } catch (MalformedException e) {
            fail(message.attempt(), "its commit for log " + run.task.partition() + " was refused: " + e.getMessage());
        }
    }

    private void fail(long attempt, @Nullable String cause) {
        Run run = runs.get(attempt);
        end(
                attempt,
                run == null || cause == null
                        ? null
                        : WorkerReport.Stuck.withoutEvent(run.task.partition(), Instant.now(), cause));
    }

    private void end(long attempt, WorkerReport.@Nullable Stuck stuck) {
        Run run = runs.remove(attempt);
        if (run != null) {
            run.listener.ended(stuck);
        }
    }

    private static Thread daemon(String name, Runnable body) {
        Thread thread = new Thread(body, name);
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void close() {
        dismissed = true;
        kill();
    }

    void kill() {
        // Process.destroyForcibly also closes the streams, which drops a last report and can block behind a write.
        process.toHandle().destroyForcibly();
    }
}
