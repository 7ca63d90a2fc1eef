package dev.switchyard.simulator.node;

import dev.switchyard.simulator.world.Machine;

/** Polls a leader at the earliest time that it has asked for. */
final class Alarm {
    private final Machine machine;
    private final Runnable poll;
    private long atMs = Long.MAX_VALUE;

    Alarm(Machine machine, Runnable poll) {
        this.machine = machine;
        this.poll = poll;
    }

    void ringBy(long dueMs) {
        if (dueMs < atMs) {
            atMs = dueMs;
            machine.after(dueMs - machine.world.nowMs(), () -> {
                if (atMs == dueMs) {
                    clear();
                    poll.run();
                }
            });
        }
    }

    void clear() {
        atMs = Long.MAX_VALUE;
    }
}
