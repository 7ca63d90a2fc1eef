package dev.switchyard.server.inbox;

import dev.switchyard.protocol.Verdicts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives up on deliveries that get no answer. A frozen leader would otherwise keep a parcel, and so its log's time, long after another
 * is elected. But a home that is still answering earlier runs is only slow, and second copies would make it slower. It lives on
 * the inbox's loop.
 */
final class Patience {
    static final long LOOK_MS = 250;
    static final int QUIET_LOOKS = 8;

    private static final Verdicts DOUBT = Verdicts.of(Verdicts.Outcome.IN_DOUBT);

    private static final class Awaited {
        final CompletableFuture<Verdicts> answer;
        int quietLooks;

        Awaited(CompletableFuture<Verdicts> answer) {
            this.answer = answer;
        }
    }

    /** Oldest first. None is empty. */
    private final Map<Integer, List<Awaited>> byHome = new HashMap<>();

    private final Executor afterALook;

    /** @param afterALook runs a task on the loop, {@link #LOOK_MS} later */
    Patience(Executor afterALook) {
        this.afterALook = afterALook;
    }

    /** The same answer, or that the run is in doubt. It never fails. */
    CompletableFuture<Verdicts> await(int home, CompletableFuture<Verdicts> answer) {
        if (byHome.isEmpty()) {
            afterALook.execute(this::look);
        }
        Awaited awaited = new Awaited(answer.exceptionally(failure -> DOUBT));
        byHome.computeIfAbsent(home, first -> new ArrayList<>()).add(awaited);
        return awaited.answer;
    }

    private void look() {
        byHome.values().forEach(Patience::look);
        byHome.values().removeIf(List::isEmpty);
        if (!byHome.isEmpty()) {
            afterALook.execute(this::look);
        }
    }

    /** The answer to a later run excuses nothing: it has come from a new leader, or by another way. */
    private static void look(List<Awaited> runs) {
        boolean isMoving = false;
        List<Awaited> open = new ArrayList<>();
        for (Awaited run : runs) {
            run.quietLooks = isMoving ? 0 : run.quietLooks + 1;
            if (run.answer.isDone()) {
                isMoving |= run.answer.join().outcome() == Verdicts.Outcome.JUDGED;
            } else if (run.quietLooks >= QUIET_LOOKS) {
                run.answer.complete(DOUBT);
            } else {
                open.add(run);
            }
        }
        runs.clear();
        runs.addAll(open);
    }
}
