package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.runtime.Readers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One window's totals and owners. */
public final class WindowRoutes {
    private static final String PATH = "/v1/windows/{size}/{start}";

    private static final Pattern BUCKET_RANGE = Pattern.compile("(\\d{1,4})-(\\d{1,4})");
    private static final Response UNOPENED = Response.json(Map.of("status", "unopened"));

    private final LedgerClient ledger;
    private final Settings settings;
    private final Readers renderers;
    private final RowReads reads;

    private record Owners(String status, long epoch, Map<String, int[]> owners) {}

    public WindowRoutes(LedgerClient ledger, Settings settings, Readers renderers, RowReads reads) {
        this.reads = reads;
        this.ledger = ledger;
        this.settings = settings;
        this.renderers = renderers;
    }

    public List<Route> routes() {
        return List.of(
                Route.get(PATH, Access.READ, this::totals).withQuery("tenant", "wait", "buckets", "incomplete"),
                Route.get(PATH + "/owners", Access.READ, this::owners),
                Route.get(
                        PATH + "/by-version",
                        Access.READ_ALL,
                        request -> reads.answer(request, new ByVersionQuery(request.window(settings)))));
    }

    private CompletableFuture<Response> totals(Request request) {
        Window window = request.window(settings);
        Selection rows = new Selection(request.visibleTenant(), buckets(request.optional("buckets")));
        WindowQuery query = new WindowQuery(window, rows, request.flag("incomplete"));
        Duration wait = request.waitTime();
        if (rows.tenant() != null && wait.isZero()) {
            return answer(request, query);
        }
        // Waiting takes no turn, or a few long polls would hold up every other reader.
        return ledger.window(window, Selection.NONE, wait)
                .thenCompose(view -> view.header() == null && !view.expired() && view.origin() != Origin.INCOMPLETE
                        ? CompletableFuture.completedFuture(WindowQuery.PENDING)
                        : answer(request, query));
    }

    private CompletableFuture<Response> answer(Request request, WindowQuery query) {
        String tenant = query.rows().tenant();
        if (tenant == null || query.rows().buckets() != null) {
            return reads.answer(request, query);
        }
        return reads.inSmallTurn(request, () -> ledger.smallWindow(query.first(), tenant))
                .thenCompose(small -> small.isPresent()
                        ? CompletableFuture.completedFuture(WindowReply.of(small.get(), query.incompleteWanted()))
                        : reads.answer(request, query));
    }

    static @Nullable BucketSet buckets(@Nullable String range) {
        if (range == null) {
            return null;
        }
        Matcher ends = BUCKET_RANGE.matcher(range);
        if (ends.matches()) {
            int first = Integer.parseInt(ends.group(1));
            int last = Integer.parseInt(ends.group(2));
            if (first <= last && last < Partitioner.BUCKETS) {
                return BucketSet.of(IntStream.rangeClosed(first, last));
            }
        }
        throw Problem.badRequest("'buckets' must be a range within 0-" + (Partitioner.BUCKETS - 1));
    }

    private CompletableFuture<Response> owners(Request request) {
        return ledger.owners(request.window(settings))
                .thenApplyAsync(epoch -> epoch.map(WindowRoutes::fixed).orElse(UNOPENED), renderers.prompt());
    }

    private static Response fixed(Epoch epoch) {
        Map<String, int[]> owners = new TreeMap<>();
        epoch.owners()
                .forEach((version, buckets) ->
                        owners.put(version, buckets.stream().toArray()));
        return Response.json(new Owners("fixed", epoch.number(), owners));
    }
}
