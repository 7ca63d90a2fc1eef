package dev.switchyard.server.late;

import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node, and the logs that it leads. A call about a log that it does not lead fails. Results may come on any thread. */
public interface LateHost {
    /**
     * A log at one moment.
     *
     * @param epoch the number of its newest
     * @param rememberedSinceS see {@link dev.switchyard.core.partition.IdentityLookup}, also for the next
     */
    record Memory(long timeS, long epoch, long rememberedSinceS, long inheritedThroughS) {}

    /** @param clearBeforeS see {@link ListCheck#clearBeforeS(Refusal, long)} */
    record Listed(Refusal late, long clearBeforeS) {}

    /**
     * Part of a late list.
     *
     * @param events those that no settlement hides, and that are known to be clear. They fit into one run.
     * @param next the position to go on from
     * @param end the list's
     * @param check its newest
     */
    record ListPage(List<Listed> events, long next, long end, ListCheck check) {}

    long nowMs();

    CompletableFuture<Void> pause(long spanMs);

    Timeline timeline();

    /** At least {@code lateness}. */
    long rememberS();

    /** A recent value of {@link dev.switchyard.core.partition.IdentityLookup#forgottenThroughS}. It only chooses what to look into. */
    long forgottenThroughS(int log);

    CompletableFuture<Memory> memory(int log);

    /** Once the leader knows what its cluster has inherited or lost, as any backfill needs. */
    CompletableFuture<Verdicts> submit(int log, Bytes events, Intake intake);

    CompletableFuture<ListPage> listFrom(int log, long position);

    /** By event, the latest {@link ListCheck#clearBeforeS(Refusal, long)} of the list's records with its identity and its time. */
    CompletableFuture<List<Long>> lookUpInList(int log, Bytes events);

    /** Completes once they are committed. */
    CompletableFuture<Void> appendToList(int log, List<Refusal> records);

    /** Gives the search one turn, in the log if that reaches back far enough, and else in the archive. */
    CompletableFuture<Void> search(int log, IdentitySearch search);

    /** Has {@link LateDesk#answer} called on the node that leads the log. */
    CompletableFuture<Bytes> call(int log, Bytes question, long patienceMs);
}
