package dev.switchyard.server.ingest.refused;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.api.LateBill;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** {@code POST /v1/late-events/bill}: backfills a page of the late list, and takes what has then counted off it. */
public final class LateBilling {
    private static final int MOST_PAGE_EVENTS = 10_000;
    /** Twice this is still within the gateway's patience. */
    private static final long QUICK_PAGE_MS = 2_400;

    private final Refusals refusals;
    private final BiFunction<Bytes, Integer, CompletableFuture<BatchResult>> backfill;
    /** Each event is looked up in every file of identities, so what fits in a page depends on the disks. */
    private volatile int pageEvents = 1_000;

    public LateBilling(Refusals refusals, BiFunction<Bytes, Integer, CompletableFuture<BatchResult>> backfill) {
        this.refusals = refusals;
        this.backfill = backfill;
    }

    public Route route() {
        return Route.post("/v1/late-events/bill", Access.OPERATE, this::post).withQuery("tenant", "after");
    }

    private CompletableFuture<Response> post(Request request) {
        try {
            return refusals.listing()
                    .list(RefusalList.LATE, request.visibleTenant(), request.optional("after"), pageEvents, true)
                    .thenCompose(this::bill)
                    .thenApply(Response::json);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<LateBill> bill(RefusalListing.Merged page) {
        Encoder run = new Encoder();
        page.refusals().forEach(refusal -> run.putRaw(refusal.event()));
        long startMs = Loop.nowMs();
        return backfill.apply(run.bytes(), page.listed().size())
                .thenApply(result -> {
                    pageEvents = nextPageEvents(pageEvents, result.size(), Loop.nowMs() - startMs);
                    return result;
                })
                .thenComposeAsync(result -> settle(page.listed(), result).thenApply(settled -> report(page, result)));
    }

    private static int nextPageEvents(int allowed, int sent, long tookMs) {
        if (tookMs > QUICK_PAGE_MS) {
            return Math.max(10, allowed / 2);
        }
        return Math.max(allowed, Math.min(MOST_PAGE_EVENTS, 2 * sent));
    }

    /** An event whose settlement is lost stays listed, and is a duplicate the next time. */
    private CompletableFuture<Void> settle(List<RefusalListing.Listed> sent, BatchResult result) {
        Map<Integer, List<Refusal>> byLog = new HashMap<>();
        for (int event = 0; event < sent.size(); event++) {
            RefusalListing.Listed listed = sent.get(event);
            if (result.verdict(event).isCounted()) {
                long atS = Math.max(listed.refusal().atS(), result.loggedAtS(event));
                listed.logs()
                        .forEach(log -> byLog.computeIfAbsent(log, none -> new ArrayList<>())
                                .add(Refusal.settled(atS, listed.key())));
            }
        }
        return CompletableFuture.allOf(byLog.entrySet().stream()
                        .map(some ->
                                refusals.remote().append(some.getKey(), RefusalList.LATE, some.getValue(), 0, false))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> null);
    }

    private static LateBill report(RefusalListing.Merged page, BatchResult result) {
        int adjusted = result.count(Verdict.ADJUSTED);
        int duplicate = result.count(Verdict.DUPLICATE);
        int unknown = result.count(Verdict.UNKNOWN);
        return new LateBill(
                adjusted,
                duplicate,
                result.size() - adjusted - duplicate - unknown,
                unknown,
                page.next(),
                page.dropped(),
                page.missing());
    }
}
