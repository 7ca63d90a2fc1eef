package dev.switchyard.server.runtime;

import dev.switchyard.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's retry loops cannot get done. Most failures pass, as during an election, so one is logged and shows in the
 * status only once it has lasted. Any thread may call it.
 */
public final class LastingFailures {
    private static final Logger LOG = LoggerFactory.getLogger(LastingFailures.class);
    private static final long LASTING_MS = 30_000;
    private static final int MOST_CAUSE_CHARS = 300;
    private static final int MOST_REPORTED = 10;

    private record Failure(long sinceMs, String cause, boolean lasting) {}

    private final LongSupplier nowMs;
    private final Map<String, Failure> byTask = new TreeMap<>();

    public LastingFailures(LongSupplier nowMs) {
        this.nowMs = nowMs;
    }

    /** @param task words that can follow "cannot" */
    public synchronized void failed(String task, String cause) {
        Failure before = byTask.getOrDefault(task, new Failure(nowMs.getAsLong(), "", false));
        boolean lasting = nowMs.getAsLong() - before.sinceMs >= LASTING_MS;
        if (lasting && !before.lasting) {
            LOG.warn("This node cannot {}, and keeps trying: {}", task, cause);
        }
        byTask.put(
                task,
                new Failure(before.sinceMs, cause.substring(0, Math.min(MOST_CAUSE_CHARS, cause.length())), lasting));
    }

    /** @param failure null if the task has succeeded */
    public void note(String task, @Nullable Throwable failure) {
        if (failure == null) {
            ended(task);
        } else {
            failed(task, String.valueOf(Futures.cause(failure)));
        }
    }

    /** The task has succeeded, or is no longer wanted. */
    public synchronized void ended(String task) {
        byTask.remove(task);
    }

    /** Each as words that can follow the node's name. */
    public synchronized List<String> report() {
        return byTask.entrySet().stream()
                .filter(each -> each.getValue().lasting)
                .limit(MOST_REPORTED)
                .map(each -> "cannot " + each.getKey() + ": " + each.getValue().cause)
                .toList();
    }
}
