package dev.switchyard.server.listing;

import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.listing.EventCursor;
import dev.switchyard.core.listing.EventQuery;
import dev.switchyard.core.revision.LogGaps;
import dev.switchyard.core.worker.MeterDefinitions;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.archive.RestoreRoutes;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.ClusterMark;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.ReadLimiter;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.BackfillBacklog;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/tenants/{tenant}/events}. */
public final class TenantEventsRoute {
    private static final Duration PATIENCE = Duration.ofSeconds(25);
    /** A reply that has this much asks no further log. */
    static final int ENOUGH_BYTES = 1 << 20;

    private final Charter charter;
    private final ClusterMark mark;
    private final ClusterLink link;
    private final RemoteLedger ledger;
    private final GroupCaller caller;
    private final ReadLimiter turns = new ReadLimiter(
            new ReadLimiter.Limits(4, 2, 64, PATIENCE),
            reader -> new Problem(429, "too many searches for events are under way"),
            ForkJoinPool.commonPool());

    public TenantEventsRoute(Charter charter, ClusterLink link, RemoteLedger ledger, GroupCaller caller) {
        this.charter = charter;
        mark = ClusterMark.of(charter.clusterId());
        this.link = link;
        this.ledger = ledger;
        this.caller = caller;
    }

    /** The second is for browsers, which cannot put the names "." and ".." in a path. */
    public List<Route> routes() {
        return List.of(
                Route.get("/v1/tenants/{tenant}/events", Access.READ, this::get)
                        .withQuery("from", "to", "meter", "id", "after", "limit", "incomplete"),
                Route.get("/v1/tenant-events", Access.READ, this::get)
                        .withQuery("tenant", "from", "to", "meter", "id", "after", "limit", "incomplete"));
    }

    private CompletableFuture<Response> get(Request request) {
        String tenant = request.visibleTenant();
        if (tenant == null) {
            throw Problem.badRequest("give a 'tenant'");
        }
        EventQuery query = new EventQuery(
                tenant, request.time("from"), request.time("to"), filter(request, "meter"), filter(request, "id"));
        if (!query.from().isBefore(query.to())) {
            throw Problem.badRequest("'from' must be before 'to'");
        }
        RestoreRoutes.requireEnded(link);
        Listing listing = new Listing(query, (int) request.number("limit", 1, 10_000, 1_000));
        String after = request.optional("after");
        EventCursor cursor = after == null ? null : EventCursor.parse(mark.requireOwn(after));
        if (after != null && (cursor == null || cursor.log() >= listing.logs)) {
            throw Problem.badRequest("'after' must be the 'next' of an earlier page");
        }
        boolean takesIncomplete = request.flag("incomplete");
        return turns.run(
                request.grant().name(),
                () -> requireOwnEvents(query.from())
                        .thenCompose(own -> cursor == null ? listing.begin() : listing.goOn(cursor))
                        .thenCompose(page -> takesIncomplete
                                ? CompletableFuture.completedFuture(page)
                                : ifWhole(query.from(), page)));
    }

    /** The ledger is asked last, since it learns of a gap before the log answers again. */
    private CompletableFuture<Response> ifWhole(Instant from, Response page) {
        return ledger.adjustments().cut().thenApply(cut -> {
            String doubt = new LogGaps(cut.unfinished(), charter.settings()).doubtFrom(from.getEpochSecond());
            if (doubt != null) {
                throw new Problem(
                        410, doubt + ". With incomplete=true, or `events --allow-incomplete`, you get what there is");
            }
            return page;
        });
    }

    /** No name is empty, so that would list nothing, which looks like an answer. */
    private static @Nullable String filter(Request request, String name) {
        String value = request.optional(name);
        if (value != null && value.isEmpty()) {
            throw Problem.badRequest("'" + name + "' is empty");
        }
        return value;
    }

    /** On which a meter of that name is or was defined. */
    private List<String> otherTypes(@Nullable String name) {
        return name == null
                ? List.of()
                : link.versions().stream()
                        .flatMap(JobVersion::sources)
                        .filter(source ->
                                source.meter().equals(name) && !source.type().equals(name))
                        .map(MeterDefinitions.Source::type)
                        .distinct()
                        .toList();
    }

    private CompletableFuture<Void> requireOwnEvents(Instant from) {
        if (!charter.awaitsRestore()) {
            return CompletableFuture.completedFuture(null);
        }
        Window first = Window.containing(charter.settings().smallestS(), from.getEpochSecond());
        return ledger.inheritedThroughS()
                .thenApply(known -> known.orElseThrow(() -> new Problem(503, "this cluster awaits a restore")))
                .thenCompose(restored -> ledger.window(first, Selection.NONE, Duration.ZERO))
                .thenAccept(view -> {
                    if (view.origin() != Origin.OWN) {
                        throw new Problem(
                                410,
                                first + " is from before this cluster was restored, so its events are not all here");
                    }
                });
    }

    /** One reply. Its steps follow each other. */
    private final class Listing {
        private final EventQuery query;
        private final int limit;
        private final Encoder body = new Encoder().putUtf8("{");
        private final long untilMs = caller.nowMs() + LogSearch.TURN_MS;
        private int count;
        private int logs = link.timeline().routing().logs(charter.settings());
        private final int width;

        Listing(EventQuery query, int limit) {
            this.query = query;
            this.limit = limit;
            List<String> others = otherTypes(query.meter());
            if (!others.isEmpty()) {
                body.putUtf8("\"other_types\":").putRaw(Json.encode(others)).putUtf8(",");
            }
            body.putUtf8("\"events\":[");
            width = link.timeline().routing().widths().of(Partitioner.bucket(query.tenant()));
        }

        /** Nothing is listed unless all of the tenant's logs have the span. */
        CompletableFuture<Response> begin() {
            List<EventCursor> starts = startsAfter(-1).toList();
            return CompletableFuture.allOf(
                            starts.stream().skip(1).map(start -> ask(start, 0)).toArray(CompletableFuture<?>[]::new))
                    .thenCompose(kept -> goOn(starts.get(0)));
        }

        CompletableFuture<Response> goOn(EventCursor after) {
            return ask(after, limit - count).thenCompose(page -> {
                LogPage.Outcome outcome = page.outcome();
                body.putUtf8(count > 0 && outcome.count() > 0 ? "," : "").putRaw(page.events());
                count += outcome.count();
                logs = Math.max(logs, outcome.logs());
                if (outcome.width() > width) {
                    // Some of the new logs may come before this one.
                    throw new Problem(503, "this tenant has just been spread over more logs; try again");
                }
                EventCursor next = outcome.next() != null
                        ? outcome.next()
                        : startsAfter(after.log()).findFirst().orElse(null);
                if (next != null && count < limit && body.size() < ENOUGH_BYTES && caller.nowMs() < untilMs) {
                    return goOn(next);
                }
                body.putUtf8(
                        next == null
                                ? "]}"
                                : "],\"next\":\""
                                        + mark.after(
                                                next, link.timeline().routing().clusterVersion()) + "\"}");
                return CompletableFuture.completedFuture(Response.of(200, Response.JSON, body.bytes()));
            });
        }

        private Stream<EventCursor> startsAfter(int log) {
            Settings settings = charter.settings();
            return BackfillBacklog.logsOf(Partitioner.bucket(query.tenant()), settings, logs, width)
                    .filter(later -> later > log)
                    .sorted()
                    .mapToObj(
                            later -> EventCursor.at(later, query.among(settings).firstLoggedS()));
        }

        private CompletableFuture<LogPage> ask(EventCursor after, int most) {
            return caller.call(
                            GroupId.partition(after.log()),
                            LogPage.METHOD,
                            PATIENCE,
                            Json.encode(new LogPage.Order(query, after, most)))
                    .thenApply(reply -> {
                        LogPage page = LogPage.decode(reply);
                        if (page.outcome().status() != 200) {
                            throw new Problem(
                                    page.outcome().status(), page.outcome().problem());
                        }
                        return page;
                    });
        }
    }
}
