package dev.switchyard.server.http;

import java.util.Set;

/**
 * Makes every read wait for a turn before it fetches anything, so that no number of readers can fill the heap. A route that is not
 * named here gets the few turns of a list's pages.
 */
public final class ReadTurns {
    /** These choose their turn by the query, or hold none while they wait for news. */
    private static final Set<String> TAKE_THEIR_OWN = Set.of(
            "/v1/windows/{size}/{start}",
            "/v1/windows/{size}/{start}/adjusted-rows",
            "/v1/windows/{size}/{start}/levels",
            "/v1/windows/{size}/{start}/by-version",
            "/v1/tenants/{tenant}/usage",
            "/v1/usage",
            "/v1/tenants/{tenant}/events",
            "/v1/tenant-events",
            "/v1/changes",
            "/v1/adjustments",
            "/v1/late-events",
            "/v1/refused-events");

    /** These fetch less than a connection holds anyway. Two can wait long for one tenant, which must not hold up the others. */
    private static final Set<String> NEED_NONE =
            Set.of("/v1/tenants/{tenant}/destination", "/v1/adjustments/backlog", "/v1/invoice-standing");

    /** These are small, and many programs ask them, also while control takes seconds to answer. */
    private static final Set<String> POLLED = Set.of("/v1/status", "/metrics", "/v1/destinations", "/v1/ancestors");

    private static final int POLLED_TURNS = 48;

    private ReadTurns() {}

    public static Route around(Route route) {
        if (!route.method().equals("GET")
                || route.access() == Access.PUBLIC
                || TAKE_THEIR_OWN.contains(route.path())
                || NEED_NONE.contains(route.path())) {
            return route;
        }
        PageTurns turns = POLLED.contains(route.path()) ? new PageTurns(POLLED_TURNS) : new PageTurns();
        return route.withHandler(
                request -> turns.run(request, () -> route.handler().handle(request)));
    }
}
