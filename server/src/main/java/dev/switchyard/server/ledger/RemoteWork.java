package dev.switchyard.server.ledger;

import dev.switchyard.core.revision.Work;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the long work that the ledger's root keeps, from any node. It needs the third cluster version. Reads are linearizable. */
public final class RemoteWork {
    static final int METHOD = 176;

    /** @param work with what has ended of late, oldest first */
    public record Standing(long timeS, List<Work> work) {
        public Optional<Work> find(long id) {
            return work.stream().filter(each -> each.id() == id).findAny();
        }
    }

    record Query(long id, Work.@Nullable Shelf shelf, int page, long waitMs) {}

    private final LedgerCalls calls;

    RemoteWork(LedgerCalls calls) {
        this.calls = calls;
    }

    public CompletableFuture<Standing> standing() {
        return standingOnceEnded(0, 0);
    }

    /** Waits up to that long while the work is under way. */
    public CompletableFuture<Standing> standingOnceEnded(long id, long waitMs) {
        return ask(new Query(id, null, 0, waitMs), reply -> Json.decode(reply, Standing.class));
    }

    /** Empty if there is none. */
    public CompletableFuture<Bytes> page(long id, Work.Shelf shelf, int page) {
        return ask(new Query(id, shelf, page, 0), reply -> reply);
    }

    private <T> CompletableFuture<T> ask(Query query, Function<Bytes, T> decode) {
        return calls.call(GroupId.LEDGER, METHOD, out -> out.putJson(query), query.waitMs, decode);
    }

    static Question question(Decoder in) {
        Query query = in.getJson(Query.class);
        Work.Shelf shelf = query.shelf;
        if (shelf != null) {
            return Question.of(reads -> reads.pageOfWork(query.id, shelf, query.page))
                    .after(null);
        }
        return Question.of(reads -> Json.encode(new Standing(reads.timeS(), reads.work())))
                .after(null)
                .waitingFor(
                        reads -> reads.work().stream()
                                .noneMatch(work -> work.id() == query.id && work.outcome() == null),
                        query.waitMs);
    }
}
