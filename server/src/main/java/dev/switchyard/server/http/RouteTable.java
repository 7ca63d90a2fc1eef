package dev.switchyard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.TokenCheck;
import dev.switchyard.server.runtime.Loop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds a request's route and checks its token, before any of its body is kept. */
public final class RouteTable {
    private static final Grant ANONYMOUS = new Grant("(anonymous)", Grant.Role.INGEST, null);
    private static final String BEARER = "Bearer ";
    private static final int MAX_PARAMETERS = 64;

    private static final String COMMANDS = "/v1/commands";

    /** An operator needs these most while control is away. */
    private static final Set<String> FOR_OUTAGES = Set.of("/v1/status", "/metrics", COMMANDS);

    private final List<Entry> entries;
    /** Nearly every request is for this one, so its URL is not parsed. */
    private final Entry events;

    private final ClusterLink link;
    private final TokenCheck tokens;

    private record Entry(Route route, String[] segments) {}

    record Match(Route route, Grant grant, Map<String, String> parameters) {}

    public RouteTable(List<Route> routes, ClusterLink link) {
        this.link = link;
        tokens = new TokenCheck(link, Loop::nowMs);
        entries = routes.stream()
                .map(ReadTurns::around)
                .map(route -> route.path().equals(COMMANDS) ? onlyRescuingInDoubt(route) : route)
                .map(route -> new Entry(route, route.path().split("/", -1)))
                .toList();
        events = find("POST", Route.EVENTS_PATH.split("/", -1));
    }

    /** Only one command works without control. Any other could wait here, and land as the node comes back. */
    private Route onlyRescuingInDoubt(Route commands) {
        return commands.withHandler(request -> {
            String doubt = tokens.doubt(request.grant());
            if (doubt != null && !(request.json(Command.class) instanceof Command.DeclareCurrent)) {
                throw new Problem(
                        409, "control has no leader that this node can hear, so nothing was changed; status shows why");
            }
            return commands.handler().handle(request);
        });
    }

    /** Throws a {@link Problem} if the request may not go on. */
    Match match(HttpRequest head) {
        if (head.method().equals(HttpMethod.POST) && head.uri().equals(Route.EVENTS_PATH)) {
            return new Match(events.route(), authorize(events.route(), head), Map.of());
        }
        // Netty gives one char for each byte, and people paste names into URLs without escaping them.
        String target = new String(head.uri().getBytes(StandardCharsets.ISO_8859_1), UTF_8);
        QueryStringDecoder uri = new QueryStringDecoder(target, UTF_8, true, MAX_PARAMETERS, true);
        String[] segments = uri.rawPath().split("/", -1);
        Entry entry = find(
                head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name(), segments);
        Grant grant = authorize(entry.route(), head);
        try {
            return new Match(entry.route(), grant, parameters(entry, segments, uri));
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest("the URL has a % that begins no escape; write a percent sign as %25");
        }
    }

    private Entry find(String method, String[] segments) {
        List<String> allowed = new ArrayList<>();
        for (Entry entry : entries) {
            if (fits(entry.segments(), segments)) {
                if (entry.route().method().equals(method)) {
                    return entry;
                }
                allowed.add(entry.route().method());
            }
        }
        if (allowed.isEmpty()) {
            throw new Problem(404, "there is no such path; /openapi.json lists them");
        }
        String methods = String.join(", ", allowed);
        throw new Problem(405, "this path takes " + methods, Map.of("Allow", methods));
    }

    private static boolean fits(String[] pattern, String[] segments) {
        boolean fits = pattern.length == segments.length;
        for (int i = 0; fits && i < pattern.length; i++) {
            fits = pattern[i].startsWith("{") ? !segments[i].isEmpty() : pattern[i].equals(segments[i]);
        }
        return fits;
    }

    /** Throws a {@link Problem} unless the request's token allows the route at this moment. */
    Grant authorize(Route route, HttpRequest head) {
        Access access = route.access();
        String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
        if (access == Access.PUBLIC) {
            return ANONYMOUS;
        }
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw unauthorized("send the header 'Authorization: Bearer TOKEN'");
        }
        Grant grant = link.authenticate(authorization.substring(BEARER.length()).strip());
        String doubt = tokens.doubt(grant);
        if (doubt != null && (grant == null || !FOR_OUTAGES.contains(route.path()))) {
            throw new Problem(503, doubt);
        }
        if (grant == null) {
            throw unauthorized("the token is unknown or revoked");
        }
        if (!access.allows(grant)) {
            throw new Problem(403, "the token '" + grant.name() + "' may not do this: it needs " + access.needs());
        }
        return grant;
    }

    private static Problem unauthorized(String detail) {
        return new Problem(401, detail, Map.of("WWW-Authenticate", "Bearer"));
    }

    private static Map<String, String> parameters(Entry entry, String[] segments, QueryStringDecoder uri) {
        Map<String, String> parameters = new HashMap<>();
        for (int i = 0; i < segments.length; i++) {
            String pattern = entry.segments()[i];
            if (pattern.startsWith("{")) {
                String name = pattern.substring(1, pattern.length() - 1);
                parameters.put(name, URLDecoder.decode(segments[i].replace("+", "%2B"), UTF_8));
            }
        }
        if (entry.route().access() == Access.PUBLIC) {
            return parameters; // Probes and browsers add parameters of their own.
        }
        List<String> known = entry.route().query();
        uri.parameters().forEach((name, values) -> {
            if (!known.contains(name)) {
                String takes = known.isEmpty() ? "none" : String.join(", ", known);
                throw Problem.badRequest("there is no parameter '" + name + "'; this call takes " + takes);
            }
            if (values.size() > 1) {
                throw Problem.badRequest("the parameter '" + name + "' is given twice");
            }
            parameters.put(name, values.get(0));
        });
        return parameters;
    }
}
