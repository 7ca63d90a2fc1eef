package dev.switchyard.chaos.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Result;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Now and then restates one of the largest windows with a version that bills otherwise, and runs it again until it is done. It has the log kept
 * only for as long as that takes, so that logs are trimmed for most of a run.
 */
final class Restater {
    static final long PERIOD_MS = 1000;

    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long KEPT_S = 86_400;
    private static final long REST_S = 60;
    private static final long FOLLOWED_S = 40;

    /** It gives a span up if nothing has come of it so long after it was due to seal. */
    private static final long PATIENCE_S = 20;

    /** The spans that are done. */
    final List<Window> restated = new CopyOnWriteArrayList<>();

    private final List<ClusterApi> nodes;
    private final Operator operator;
    private final Settings settings;
    private final long usuallyKeptS;
    private final History history;
    private final SplittableRandom random;
    private @Nullable Window span;
    private long restUntilS;
    private boolean mayBeHalfDone;
    private volatile boolean mayKeepLog;

    Restater(List<ClusterApi> nodes, Operator operator, Status status, History history, SplittableRandom random) {
        this.nodes = nodes;
        this.operator = operator;
        this.history = history;
        this.random = random;
        settings = status.settings();
        usuallyKeptS = status.retention().logS();
    }

    /** Whether no invoice waits for it, and the retention is as it was. */
    boolean isSettled() {
        return !mayKeepLog;
    }

    void act(boolean mayBegin) {
        Window current = span;
        if (current != null) {
            pursue(current);
        } else if (mayKeepLog) {
            mayKeepLog = !keepLog(usuallyKeptS);
        } else if (mayBegin && history.nowS() >= restUntilS) {
            mayKeepLog = true;
            if (keepLog(Math.max(usuallyKeptS, KEPT_S))) {
                span = Window.containing(settings.largestS(), history.nowS());
            }
        }
    }

    private boolean keepLog(long forS) {
        return operator.order(new Command.SetRetention(forS, Map.of(), null)) == Result.DONE;
    }

    private void pursue(Window current) {
        long overdueS = history.nowS() - settings.sealsAtS(current);
        Result result = overdueS > 0 ? restate(current) : Result.REFUSED;
        mayBeHalfDone = result == Result.UNKNOWN || (mayBeHalfDone && result == Result.REFUSED);
        if (result == Result.DONE) {
            restated.add(current);
            restUntilS = history.nowS() + REST_S;
        }
        if (result == Result.DONE || (overdueS > PATIENCE_S && !mayBeHalfDone)) {
            span = null;
        }
    }

    private Result restate(Window current) {
        ClusterApi node = nodes.get(random.nextInt(nodes.size())).withPatience(Duration.ZERO);
        Status status;
        try {
            status = node.withTimeout(Operator.STATUS_TIMEOUT).get("/v1/status", Status.class);
        } catch (ApiException e) {
            return Result.REFUSED;
        }
        // With the owner's scale it would find no difference.
        BigDecimal usual =
                Operator.scaleOf(Collections.max(status.versions(), Comparator.comparingInt(Status.Version::buckets)));
        List<Status.Version> others = status.versions().stream()
                .filter(each -> Operator.isSound(each) && Operator.scaleOf(each).compareTo(usual) != 0)
                .toList();
        if (others.isEmpty()) {
            operator.deployNext(status);
            return Result.REFUSED;
        }
        boolean noWait = status.clusterVersion() >= ClusterVersion.THIRD && random.nextBoolean();
        return send(node, current, others.get(random.nextInt(others.size())).name(), status.logTime(), noWait);
    }

    private Result send(ClusterApi node, Window current, String version, Instant logTime, boolean noWait) {
        long beginUs = history.nowUs();
        String path = "/v1/restate?from=%s&to=%s&with=%s&end_levels=true&log_time=%s"
                .formatted(
                        Instant.ofEpochSecond(current.startS()),
                        Instant.ofEpochSecond(current.endS()),
                        version,
                        logTime);
        Result result = Result.DONE;
        String message;
        try {
            JsonNode reply =
                    node.withTimeout(TIMEOUT).post(path + (noWait ? "&no_wait=true" : ""), Map.of(), JsonNode.class);
            JsonNode work = noWait ? follow(reply) : null;
            if (work == null || work.has("result")) {
                message = (work == null ? reply : work.path("result")).path("adjustments") + " adjustments";
            } else {
                result = work.path("may_have_effect").asBoolean(true) ? Result.UNKNOWN : Result.REFUSED;
                message = work.toString();
            }
        } catch (ApiException e) {
            result = e.outcomeUnknown() ? Result.UNKNOWN : Result.REFUSED;
            message = String.valueOf(e.getMessage());
        }
        history.add(new Entry.Restate(history.since(beginUs), current, version, result, message));
        return result;
    }

    /** Asks any node about the work, which must outlive the one that took it. Returns the last that it has heard. */
    private JsonNode follow(JsonNode started) {
        JsonNode work = started;
        for (long untilS = history.nowS() + FOLLOWED_S;
                work.path("state").asText().equals("running") && history.nowS() < untilS; ) {
            try {
                work = nodes.get(random.nextInt(nodes.size()))
                        .withPatience(Duration.ofSeconds(1))
                        .withTimeout(Operator.STATUS_TIMEOUT)
                        .get("/v1/work/" + started.path("id").asText() + "?wait=1s", JsonNode.class);
            } catch (ApiException e) {
                // Another node may answer.
            }
        }
        return work;
    }
}
