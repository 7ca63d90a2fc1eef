package dev.switchyard.server.api;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.server.http.Access;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts an operator's call in the trail before it acts, where it goes to the ledger or the logs and not to control. */
public final class TrailedRoutes {
    private static final List<String> NOTED =
            List.of("from", "to", "tenant", "with", "end_levels", "backup", "nothing_lost");

    /** A command that takes many calls, such as a restore, is noted once in so long. */
    private static final long REPEAT_MS = 60_000;

    private final BiFunction<String, Command.Note, CompletableFuture<Outcome>> control;
    private final LongSupplier nowMs;
    private volatile @Nullable Noted last;

    private record Call(
            String actor, Command.Note note, @Nullable String sent) {}

    private record Noted(Call call, long atMs) {}

    /** @param control is given the token's name */
    public TrailedRoutes(BiFunction<String, Command.Note, CompletableFuture<Outcome>> control, LongSupplier nowMs) {
        this.control = control;
        this.nowMs = nowMs;
    }

    public Route around(Route route) {
        if (route.access() != Access.OPERATE || route.method().equals("GET")) {
            return route;
        }
        Route.Handler noting = request ->
                note(route, request).thenComposeAsync(noted -> route.handler().handle(request), request.network());
        return new Route(
                route.method(),
                route.path(),
                route.access(),
                route.query(),
                route.maxBodyBytes(),
                route.bodies(),
                noting);
    }

    private CompletableFuture<Void> note(Route route, Request request) {
        String action = route.path().substring("/v1/".length()).replaceAll("[/-]", "_");
        String detail = NOTED.stream()
                .filter(request.parameters()::containsKey)
                .map(name -> " " + name + "=" + request.text(name))
                .collect(Collectors.joining("", "requested", ""));
        Call call = new Call(request.grant().name(), new Command.Note(action, detail), request.optional("log_time"));
        Noted before = last;
        if (request.flag("dry_run")
                || (before != null && before.call.equals(call) && nowMs.getAsLong() - before.atMs < REPEAT_MS)) {
            return CompletableFuture.completedFuture(null);
        }
        return control.apply(call.actor, call.note).thenAccept(outcome -> {
            if (!outcome.succeeded()) {
                throw new Problem(409, outcome.message());
            }
            last = new Noted(call, nowMs.getAsLong());
        });
    }
}
