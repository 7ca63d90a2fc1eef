package dev.switchyard.server.audit;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.level.LevelDoubt;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteLedger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/confirm-levels}, which ends each {@link LevelDoubt} from before a time. */
record ConfirmLevelsRoute(RemoteLedger ledger, Settings settings) {
    /** Log time is a little behind a caller's present. */
    private static final Duration TICK_PATIENCE = Duration.ofSeconds(5);

    private record Reply(Instant from, List<String> stillInDoubt) {}

    Route route() {
        return Route.post("/v1/confirm-levels", Access.OPERATE, this::post).withQuery("from");
    }

    private CompletableFuture<Response> post(Request request) {
        long fromS = request.time("from").minusNanos(1).getEpochSecond() + 1;
        return ledger.adjustments()
                .awaitTickAfter(Math.max(0, fromS - 1), TICK_PATIENCE)
                .thenCompose(passed -> ledger.history())
                .thenCompose(history -> ledger.adjustments()
                        .cut()
                        .thenCompose(before -> confirm(fromS, history, before))
                        .thenApply(after ->
                                Response.json(new Reply(Instant.ofEpochSecond(fromS), open(doubts(history, after))))));
    }

    private CompletableFuture<Cut> confirm(long fromS, History history, Cut before) {
        if (fromS > history.newest().timeS()) {
            throw new Problem(
                    409,
                    "log time is only " + Instant.ofEpochSecond(history.newest().timeS())
                            + "; give a time that is past");
        }
        List<LevelDoubt> doubts = doubts(history, before);
        boolean repeated = isConfirmed(fromS, before);
        for (LevelDoubt doubt : doubts) {
            if (doubt.isOpen() && doubt.lost().span().startS() < fromS && (repeated || fromS < doubt.lostUntilS())) {
                throw new Problem(
                        409,
                        (repeated ? "that time was confirmed before this doubt arose: " : "that time is too early: ")
                                + doubt.describe());
            }
        }
        if (repeated) {
            return CompletableFuture.completedFuture(before);
        }
        if (doubts.stream().anyMatch(doubt -> doubt.lostUntilS() <= fromS && fromS <= doubt.untilS())) {
            boolean namesFlaws = history.newest().routing().clusterVersion() >= ClusterVersion.SECOND;
            return ledger.adjustments()
                    .revise(new Revise.ConfirmLevels(
                            fromS, namesFlaws ? before.unfinished().flaws() : null))
                    .thenApply(after -> {
                        if (!isConfirmed(fromS, after)) {
                            throw new Problem(
                                    409, "the doubts have just changed, so nothing was confirmed; see status");
                        }
                        return after;
                    });
        }
        if (!open(doubts).isEmpty()) {
            throw new Problem(409, "that time is too early: " + open(doubts).get(0));
        }
        return CompletableFuture.completedFuture(before);
    }

    private static boolean isConfirmed(long fromS, Cut cut) {
        return cut.unfinished().confirmed().stream().anyMatch(word -> word.fromS() == fromS);
    }

    private List<LevelDoubt> doubts(History history, Cut cut) {
        return new LevelHistory(history, settings).doubts(cut.unfinished());
    }

    private static List<String> open(List<LevelDoubt> doubts) {
        return doubts.stream()
                .filter(LevelDoubt::isOpen)
                .map(LevelDoubt::describe)
                .toList();
    }
}
