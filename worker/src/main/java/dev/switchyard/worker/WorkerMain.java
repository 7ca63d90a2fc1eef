package dev.switchyard.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The process that runs one lane's job for a node. It holds nothing that cannot be computed again, and dies with the node. */
public final class WorkerMain {
    /** Says that the process ends because of the run that it has just reported, and no other. */
    static final Message BLAMED = new Message(Kind.LAST_WORDS, 0, 0, Bytes.EMPTY);

    private static final long EXIT_WAIT_NANOS = 300_000_000;

    /** Given up to say which event used up the heap. */
    private static final AtomicReference<byte @Nullable []> RESERVE = new AtomicReference<>(new byte[8 << 20]);

    private final UnmatchedSample unmatched = new UnmatchedSample(this::send);
    private final Pipe pipe;

    private WorkerMain(Pipe pipe) {
        this.pipe = pipe;
    }

    public static void main(String[] args) {
        Pipe pipe = new Pipe(new FileInputStream(FileDescriptor.in), new FileOutputStream(FileDescriptor.out));
        WorkerMain worker = new WorkerMain(pipe);
        // A job that prints or reads must not touch the pipe.
        System.setOut(System.err);
        System.setIn(InputStream.nullInputStream());
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            try {
                freeReserveOn(error);
                String why = "the thread " + thread.getName() + " threw " + Runner.describe(error);
                System.err.println("The worker stops: " + why);
                worker.send(new Message(Kind.LAST_WORDS, 0, 0, Bytes.utf8(why)));
            } finally {
                Runtime.getRuntime().halt(1);
            }
        });
        try {
            worker.serve();
        } catch (IOException nodeIsGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    static void freeReserveOn(Throwable error) {
        if (error instanceof OutOfMemoryError) {
            RESERVE.set(null);
        }
    }

    private void serve() throws IOException {
        Bytes setup = pipe.read().body();
        // Loading runs the job's code, which may hang. This thread must go on reading, to see the node die.
        CompletableFuture<Runners> loaded = new CompletableFuture<>();
        new Thread(() -> load(setup, loaded), "load").start();
        List<Message> lastEntries = List.of();
        while (true) {
            List<Message> entries = new ArrayList<>();
            Message order = pipe.read();
            for (; order.kind() == Kind.ENTRY; order = pipe.read()) {
                entries.add(order);
            }
            lastEntries = order.kind() == Kind.COMPUTE ? entries : lastEntries;
            runnerFor(order, loaded.join()).submit(order, order.kind() == Kind.COMPUTE_SAME ? lastEntries : entries);
        }
    }

    private static Runner runnerFor(Message message, Runners runners) {
        return switch (message.kind()) {
            case OPEN -> runners.open(message.attempt(), WorkerMessages.Open.roleOf(message.body()));
            case CLOSE -> runners.close(message.attempt());
            default -> runners.of(message.attempt());
        };
    }

    private void load(Bytes body, CompletableFuture<Runners> loaded) {
        WorkerMessages.Setup setup;
        JobLoader jobs;
        try {
            setup = WorkerMessages.Setup.decode(body);
            jobs = new JobLoader(setup.jar(), setup.build().settings(), this::spoiled, unmatched);
        } catch (Throwable e) {
            String why = e instanceof IllegalArgumentException ? String.valueOf(e.getMessage()) : Runner.describe(e);
            send(new Message(Kind.LOAD_ERROR, 0, 0, Bytes.of(why.getBytes(UTF_8))));
            return;
        }
        Encoder levels = new Encoder();
        send(new Message(
                Kind.LEVELS,
                0,
                0,
                levels.putList(
                                jobs.levels(),
                                source -> levels.putString(source.meter())
                                        .putString(source.type())
                                        .putString(source.fields()))
                        .bytes()));
        // A table that doubles needs three times its size for a moment.
        RowBudget budget = new RowBudget(Runtime.getRuntime().maxMemory() / 5);
        Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
        Runners runners = new Runners(() -> new Runner(setup, jobs::create, budget, scratch, this::send));
        loaded.complete(runners);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> exits(runners.all())));
        new Thread(new Watchdog(runners.all(), this::hangs, this::beat), "watchdog").start();
        try {
            offerSharedBuffer();
        } catch (IOException e) {
            System.err.println("The worker stops, because it cannot share memory with its node in /dev/shm: " + e);
            Runtime.getRuntime().halt(1);
        }
    }

    /** The node deletes the file as soon as it has mapped it. */
    private void offerSharedBuffer() throws IOException {
        Path file = Files.createTempFile(Path.of("/dev/shm"), "switchyard-", "");
        try {
            pipe.receiveThrough(SharedBuffer.create(file));
            pipe.write(new Message(Kind.READY, 0, 0, Bytes.of(file.toString().getBytes(UTF_8))), true);
        } catch (IOException e) {
            Files.delete(file);
            throw e;
        }
    }

    /** The job's other threads get time to finish, so that the event which is left is the one that called exit. */
    private void exits(List<Runner> runners) {
        LockSupport.parkNanos(EXIT_WAIT_NANOS);
        runners.forEach(runner -> blame(runner, "the process exited"));
    }

    /** On the job's own thread, before it is thrown at, so the node hears of it before any later commit. */
    private void spoiled(IllegalStateException why) {
        send(new Message(Kind.LATE_USE, 0, 0, Bytes.utf8(Runner.describe(why))));
    }

    private void beat(long busyThousandths) {
        unmatched.beat();
        send(new Message(Kind.BEAT, 0, busyThousandths, Bytes.EMPTY));
    }

    private void hangs(Runner runner) {
        if (runner.isConfiguring()) {
            String why = "the job's configure did not return within " + Watchdog.CONFIGURE_S + " s";
            send(new Message(Kind.LAST_WORDS, 0, 0, Bytes.utf8(why)));
        } else {
            blame(runner, "the job did not return within " + Watchdog.HANG_AFTER_S + " s");
        }
        Runtime.getRuntime().halt(1);
    }

    private void blame(Runner runner, String error) {
        if (runner.reportStuck(error)) {
            send(BLAMED);
        }
    }

    private void send(Message message) {
        try {
            pipe.write(message, true);
        } catch (IOException nodeIsGone) {
            Runtime.getRuntime().halt(0);
        }
    }
}
