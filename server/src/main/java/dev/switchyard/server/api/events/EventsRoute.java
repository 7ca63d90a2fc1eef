package dev.switchyard.server.api.events;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ingest.Gateway;
import dev.switchyard.server.ingest.GatewayPieces;
import dev.switchyard.server.ingest.InvalidEvents;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.BusyCores;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.runtime.MemoryAccount;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.transport.ByteBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/events}. */
public final class EventsRoute {

    /** What an invalid event holds until the reply, though it may have been two bytes long. */
    private static final long BYTES_PER_PROBLEM = 256;
    /** The gateway copies a run, so each network thread needs only one buffer. */
    private static final ThreadLocal<Encoder> RUNS = ThreadLocal.withInitial(Encoder::new);

    private static final ThreadLocal<Encoder> WAITED = ThreadLocal.withInitial(Encoder::new);
    private static final ThreadLocal<SmallGzip> GZIPS = ThreadLocal.withInitial(SmallGzip::new);

    private final Gateway gateway;
    private final Turnstile turnstile;
    private final BusyCores cores;
    private final InvalidEvents invalid;
    private final NodeMetrics metrics;
    private final NodeNames names;
    private final Executor decoders;
    private final VerdictWriter.Texts texts;
    private final Route.BodyRoom bodies;
    private final DecodeRoom room;
    private final GatewayPieces pieces = new GatewayPieces();

    public EventsRoute(
            Settings settings,
            Gateway gateway,
            Turnstile turnstile,
            BusyCores cores,
            InvalidEvents invalid,
            NodeMetrics metrics,
            NodeNames names,
            MemoryBudget memory,
            HttpLimits limits,
            Executor decoders) {
        this.gateway = gateway;
        this.turnstile = turnstile;
        this.cores = cores;
        this.invalid = invalid;
        this.metrics = metrics;
        this.names = names;
        this.decoders = decoders;
        texts = new VerdictWriter.Texts(settings);
        MemoryAccount account = memory.account(MemoryBudget.Use.REQUESTS);
        long half = account.limitBytes() / 2;
        bodies = new Route.BodyRoom(
                new ByteBudget(limits.bodyRoom(memory)),
                () -> account.reachedLimit("Senders over HTTP get 429 until earlier requests are answered."));
        room = new DecodeRoom(half);
        account.watch(() -> bodies.bytes().taken() + room.takenBytes());
    }

    public Route route() {
        return Route.post(Route.EVENTS_PATH, Access.INGEST, this::post)
                .withQuery("backfill", "acks")
                .withBody(EventBody.MAX_BYTES, bodies);
    }

    private CompletableFuture<Response> post(Request request) {
        AckClock clock = new AckClock(request.beganNs()).lap(Phase.READ);
        long work = BodyGlance.work(request.headers(), request.body());
        Turnstile.Pass atOnce = turnstile.tryEnter(work);
        return atOnce != null ? turnstile.use(atOnce, () -> take(request, clock)) : takeInTurn(request, work, clock);
    }

    /** The body waits outside the heap, where the collector would copy it again and again. */
    private CompletableFuture<Response> takeInTurn(Request request, long work, AckClock clock) {
        Bytes sent = request.body();
        List<String> tenants = BodyGlance.firstTenants(request.headers(), sent);
        Request head = request.withBody(Bytes.EMPTY);
        ByteBuf kept = ByteBufAllocator.DEFAULT
                .directBuffer(sent.length())
                .writeBytes(sent.array(), sent.offset(), sent.length());
        return turnstile
                .await(tenants, work, sent.length())
                .handleAsync(
                        (pass, failure) -> {
                            try {
                                if (failure instanceof Turnstile.Refused refused) {
                                    throw new Problem(
                                            429,
                                            "this node has too many requests waiting, and took nothing of this one",
                                            Map.of("Retry-After", Long.toString(refused.retryAfterS())));
                                }
                                return turnstile.use(
                                        pass, () -> take(head.withBody(onHeap(kept)), clock.lap(Phase.QUEUE)));
                            } finally {
                                kept.release();
                            }
                        },
                        request.network())
                .thenCompose(answer -> answer);
    }

    /** Under overload every body has waited, and a new array for each would be most of the node's garbage. */
    private static Bytes onHeap(ByteBuf kept) {
        int length = kept.readableBytes();
        Encoder body = length <= Route.LENT_BODY_BYTES ? WAITED.get() : new Encoder(0);
        body.truncate(0);
        kept.readBytes(body.extend(length), 0, length);
        return body.bytes();
    }

    private CompletableFuture<Response> take(Request request, AckClock clock) {
        Bytes sent = request.body();
        boolean lent = sent.length() <= Route.LENT_BODY_BYTES;
        // A small body is decoded while it is still in the core's cache.
        Bytes text = !lent
                ? null
                : EventBody.isCompressed(request.headers()) ? GZIPS.get().inflate(sent) : sent;
        if (text != null) {
            return submit(request, text, RUNS.get(), clock);
        }
        return CompletableFuture.completedFuture(lent ? request.withBody(Bytes.of(sent.copy())) : request)
                .thenComposeAsync(whole -> submitLarge(whole, clock), decoders);
    }

    private CompletableFuture<Response> submitLarge(Request request, AckClock clock) {
        try (DecodeRoom.Turn turn = room.turn()) {
            clock.lap(Phase.QUEUE);
            Bytes body = request.body();
            if (EventBody.isCompressed(request.headers())) {
                body = EventBody.inflate(body, turn);
            } else {
                turn.reserve(body.length());
            }
            return submit(request, body, new Encoder(body.length() / 2), clock);
        }
    }

    private CompletableFuture<Response> submit(Request request, Bytes body, Encoder run, AckClock clock) {
        boolean backfill = request.flag("backfill");
        boolean stores = Preferences.wantsStored(request);
        PieceTable table = backfill ? null : pieces.current();
        DecodedEvents events = EventBody.decode(request.headers(), body, run, table);
        VerdictWriter writer = new VerdictWriter(texts, events.count(), events.problems(), metrics, bodies.bytes())
                .answering(request.headers());
        clock.lap(Phase.DECODE);
        if (events.invalid().isEmpty()) {
            return judge(events, stores, table)
                    .thenApplyAsync(judged -> reply(writer, judged, clock), request.network());
        }
        long heldBytes = Math.min(
                events.invalid().size() * BYTES_PER_PROBLEM, bodies.bytes().capacity() / 2);
        bodies.takeOrRefuse(heldBytes);
        return judge(events, stores, table)
                .thenCombineAsync(
                        invalid.keep(events.invalid(), 0),
                        (judged, kept) -> reply(writer, judged, clock),
                        request.network())
                .whenComplete((response, failure) -> bodies.bytes().give(heldBytes));
    }

    private Response reply(VerdictWriter writer, @Nullable BatchResult judged, AckClock clock) {
        Response verdicts = writer.write(judged);
        AckTiming timing = clock.stop(judged, names).busy(cores.percent());
        metrics.observe(timing);
        return verdicts.withHeader(AckTiming.HEADER, timing.header());
    }

    /** @param table null for a backfill */
    private CompletableFuture<? extends @Nullable BatchResult> judge(
            DecodedEvents events, boolean stores, @Nullable PieceTable table) {
        return events.validCount() == 0
                ? CompletableFuture.<@Nullable BatchResult>completedFuture(null)
                : table == null
                        ? gateway.backfill(events.run(), events.validCount())
                        : stores
                                ? gateway.store(events.run(), events.validCount(), table)
                                : gateway.submit(events.run(), events.validCount(), table);
    }
}
