package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** The lists of the logs that this node leads. For any other log, a call fails with {@code NOT_LEADER}. */
public interface LedLists {
    /** With every refusal that a sender has heard of. */
    CompletableFuture<ReplicaLists.View> listsOf(int log);

    /** Its outcome is {@code JUDGED} once the run is committed. */
    CompletableFuture<Verdicts> append(int log, RefusalRun run);
}
