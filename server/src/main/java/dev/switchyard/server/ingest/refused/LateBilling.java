package dev.switchyard.server.ingest.refused;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.api.LateBill;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ingest.Gateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code POST /v1/late-events/bill}: backfills a page of the late list, and takes what has then counted off it. */
public final class LateBilling {
    private static final int PAGE_EVENTS = 10_000;

    private final Refusals refusals;
    private final Gateway gateway;

    public LateBilling(Refusals refusals, Gateway gateway) {
        this.refusals = refusals;
        this.gateway = gateway;
    }

    public Route route() {
        return Route.post("/v1/late-events/bill", Access.OPERATE, this::post).withQuery("tenant", "after");
    }

    private CompletableFuture<Response> post(Request request) {
        try {
            return refusals.listing()
                    .list(RefusalList.LATE, request.visibleTenant(), request.optional("after"), PAGE_EVENTS)
                    .thenCompose(this::bill)
                    .thenApply(Response::json);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest(String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<LateBill> bill(RefusalListing.Merged page) {
        Encoder run = new Encoder();
        page.refusals().forEach(refusal -> run.putRaw(refusal.event()));
        return gateway.backfill(run.bytes(), page.refusals().size())
                .thenComposeAsync(result -> refusals.settleEverywhere(counted(page.refusals(), result))
                        .thenApply(settled -> report(page, result)));
    }

    private static List<Refusal> counted(List<Refusal> sent, BatchResult result) {
        return IntStream.range(0, sent.size())
                .filter(event -> result.verdict(event).isCounted())
                .mapToObj(event -> Refusal.settled(
                        sent.get(event).origin(),
                        result.loggedAtS(event),
                        sent.get(event).event()))
                .toList();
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
