package dev.switchyard.server.ingest;

import dev.switchyard.core.refusal.BatchRefusals;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.server.ingest.refused.LedLists;
import dev.switchyard.server.ingest.refused.ReplicaLists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every log's real lists, which all {@link MockNodes} share as if replication took no time. */
final class MockLists implements LedLists {
    private final List<ReplicaLists.View> views = new ArrayList<>();
    private int runs;

    /** Whether the lists cannot be read, as when a leader has just lost its place. */
    volatile boolean away;

    /** Reads wait for it. */
    volatile CompletableFuture<Void> readable = CompletableFuture.completedFuture(null);

    MockLists(Path folder, int logs) throws IOException {
        while (views.size() < 2 * logs) { // With those that a split would add.
            ReplicaLists lists =
                    new ReplicaLists(Files.createTempDirectory(folder, "log"), null, ListEnds.START, damage -> {});
            views.add(new ReplicaLists.View(lists, ListEnds.START, logs, Long.MIN_VALUE));
        }
    }

    @Override
    public synchronized CompletableFuture<ReplicaLists.View> listsOf(int log) {
        return away
                ? CompletableFuture.failedFuture(new IllegalStateException("away"))
                : CompletableFuture.completedFuture(views.get(log)).thenCombine(readable, (view, now) -> view);
    }

    @Override
    public synchronized CompletableFuture<Verdicts> append(int log, RefusalRun run) {
        if (run.records().length() > EventFormat.MAX_RUN_BYTES) {
            return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.MALFORMED));
        }
        ReplicaLists.View view = views.get(log);
        view.lists().append(view.ends().of(run.list()), run);
        views.set(log, new ReplicaLists.View(view.lists(), view.ends().after(run), view.logs(), view.forgottenS()));
        runs++;
        return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.JUDGED));
    }

    /** As a leader does with an event that it has judged. */
    void note(int log, Verdict verdict, EventReader event) {
        if (verdict != Verdict.ACCEPTED) {
            BatchRefusals batch = new BatchRefusals();
            batch.addUntimely(new byte[] {verdict.code()}, only -> event, MockNodes.LOG_TIME_S, tenant -> false);
            batch.take().forEach(run -> append(log, run).join());
        }
    }

    /** Only the logs learn of it. */
    synchronized void split() {
        views.replaceAll(view -> new ReplicaLists.View(view.lists(), view.ends(), 2 * view.logs(), view.forgottenS()));
    }

    synchronized int runs() {
        return runs;
    }

    synchronized long count(RefusalList list) {
        return views.stream().mapToLong(view -> view.ends().of(list).count()).sum();
    }

    synchronized void forgetThrough(long timeS) {
        views.replaceAll(view -> new ReplicaLists.View(view.lists(), view.ends(), view.logs(), timeS));
    }
}
