package dev.switchyard.simulator.world;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs code that waits for answers, such as a restatement, in simulated time. Each script has a thread, but only for its
 * stack: the world stands still while a script runs, and a script while the world does. So a seed still fixes the run.
 */
public final class Scripts implements AutoCloseable {
    /** Unwinds a script that still waits when the run ends. */
    private static final class Stopped extends Error {
        Stopped() {
            super(null, null, false, false);
        }
    }

    private static final class Script {
        final Machine machine;
        final Semaphore turn = new Semaphore(0);

        Script(Machine machine) {
            this.machine = machine;
        }
    }

    private final Semaphore worldsTurn = new Semaphore(0);
    private final Set<Script> unfinished = new LinkedHashSet<>();
    private @Nullable Script running;
    private @Nullable Throwable failure;
    private boolean closed;

    /** The script gets no further turn once its machine has crashed. What it throws ends the run. */
    public void start(Machine machine, Runnable code) {
        machine.after(0, () -> {
            Script script = new Script(machine);
            unfinished.add(script);
            Thread thread = new Thread(() -> run(script, code), "script on " + machine.name);
            thread.setDaemon(true);
            thread.start();
            resume(script);
        });
    }

    private void run(Script script, Runnable code) {
        script.turn.acquireUninterruptibly();
        try {
            code.run();
        } catch (RuntimeException | Error e) {
            failure = closed ? null : e;
        }
        unfinished.remove(script);
        worldsTurn.release();
    }

    private void resume(Script script) {
        running = script;
        script.turn.release();
        worldsTurn.acquireUninterruptibly();
        running = null;
        Throwable thrown = failure;
        failure = null;
        if (thrown != null) {
            throw thrown instanceof RuntimeException known ? known : new IllegalStateException(thrown);
        }
    }

    /** As {@link CompletableFuture#join}, for a script. */
    public <T> T await(CompletableFuture<T> answer) {
        Script script = Objects.requireNonNull(running, "only a script can wait");
        if (!closed && !answer.isDone()) {
            int life = script.machine.life();
            var unused = answer.whenComplete((result, error) -> {
                if (script.machine.life() == life) {
                    script.machine.after(0, () -> resume(script));
                }
            });
            worldsTurn.release();
            script.turn.acquireUninterruptibly();
        }
        if (closed) {
            throw new Stopped();
        }
        return answer.join();
    }

    public void sleep(long spanMs) {
        await(Objects.requireNonNull(running).machine.pause(spanMs));
    }

    @Override
    public void close() {
        closed = true;
        List.copyOf(unfinished).forEach(this::resume);
    }
}
