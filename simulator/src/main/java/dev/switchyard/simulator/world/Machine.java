package dev.switchyard.simulator.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A process and its network card. What it schedules dies with it, and waits while it is frozen. */
public final class Machine {
    public final String name;
    public final World world;
    public long clockSkewMs;
    public boolean deaf;
    public boolean mute;

    /** How much longer than usual its replicas take to apply what is committed. */
    public long applyDelayMs;

    private final List<Consumer<Boolean>> programs = new ArrayList<>();
    private final ArrayDeque<Runnable> held = new ArrayDeque<>();
    private boolean up;
    private boolean frozen;
    private boolean destroyed;
    private int life;

    public Machine(String name, World world) {
        this.name = name;
        this.world = world;
    }

    /** The program is told whether the disk is empty. */
    public void onStart(Consumer<Boolean> program) {
        programs.add(program);
    }

    public void start(boolean emptyDisk) {
        if (destroyed) {
            return;
        }
        crash();
        up = true;
        List.copyOf(programs).forEach(program -> program.accept(emptyDisk));
    }

    public void crash() {
        up = false;
        frozen = false;
        life++;
        held.clear();
    }

    /** It never starts again. */
    public void destroy() {
        destroyed = true;
        crash();
    }

    public void freeze() {
        frozen = true;
    }

    public void thaw() {
        frozen = false;
        while (!held.isEmpty()) {
            held.remove().run();
        }
    }

    public boolean isUp() {
        return up;
    }

    /** Whether it can take part in a quorum. */
    public boolean isWell() {
        return up && !frozen && !deaf && !mute;
    }

    /** Changes with every crash. */
    int life() {
        return life;
    }

    public long wallMs() {
        return world.realMs() + clockSkewMs;
    }

    public void after(long delayMs, Runnable task) {
        int born = life;
        world.after(delayMs, () -> {
            if (!up || born != life) {
                return;
            }
            if (frozen) {
                held.add(task);
            } else {
                task.run();
            }
        });
    }

    public CompletableFuture<Void> pause(long spanMs) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        after(spanMs, () -> over.complete(null));
        return over;
    }

    /** Repeats the task for as long as the condition holds. */
    public void every(long periodMs, BooleanSupplier wanted, Runnable task) {
        after(periodMs, () -> {
            if (wanted.getAsBoolean()) {
                task.run();
                every(periodMs, wanted, task);
            }
        });
    }

    /** Runs the message on the other machine: never, once or twice, and in any order with others. */
    public void send(Machine to, Runnable message) {
        if (mute || to.deaf || world.chance(world.weather.losses())) {
            return;
        }
        to.after(world.hopMs(), message);
        if (world.chance(world.weather.repeats())) {
            to.after(world.between(1, 6000), message);
        }
    }

    /** Exactly one of {@code answered} and {@code failed} runs, unless this machine crashes. */
    public <T> void call(
            Machine to, long patienceMs, Consumer<Consumer<T>> handler, Consumer<T> answered, Runnable failed) {
        AtomicBoolean over = new AtomicBoolean();
        Consumer<Runnable> once = ending -> {
            if (!over.getAndSet(true)) {
                ending.run();
            }
        };
        int born = life;
        send(
                to,
                () -> handler.accept(answer -> {
                    if (born == life) {
                        to.send(this, () -> once.accept(() -> answered.accept(answer)));
                    }
                }));
        after(patienceMs, () -> once.accept(failed));
    }
}
