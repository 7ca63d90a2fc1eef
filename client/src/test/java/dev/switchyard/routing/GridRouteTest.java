package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.transport.RpcException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node {@code n} leads log {@code n}, and its address is that number. */
class GridRouteTest {
    private final Set<String> leaderless = new HashSet<>();
    private final Set<Integer> watched = new HashSet<>();
    private long nowMs;

    @ParameterizedTest
    @ValueSource(ints = {48, 130, 200, 1000})
    void everyNodeCallsAndIsCalledByAboutTwiceTheSquareRootOfAll(int nodes) {
        Map<String, Set<String>> callees = new HashMap<>();
        for (int node = 0; node < nodes; node++) {
            String gateway = "" + node;
            GridRoute route = route(nodes, node);
            round(route, nodes);
            Map<Integer, String> hops = round(route, nodes);
            assertThat(hops).hasSize(nodes);
            hops.forEach((log, relay) -> {
                callees.computeIfAbsent(gateway, unused -> new HashSet<>()).add(relay);
                callees.computeIfAbsent(relay, unused -> new HashSet<>()).add("" + log);
            });
        }
        Map<String, Integer> callers = new HashMap<>();
        callees.values().forEach(called -> called.forEach(node -> callers.merge(node, 1, Integer::sum)));
        double most = 2 * Math.sqrt(nodes) + 2;
        assertThat(callees.values()).hasSize(nodes).allMatch(called -> called.size() <= most);
        assertThat(callers.values()).hasSize(nodes).allMatch(count -> count <= most);
    }

    @Test
    void aSendersFirstRoundLooksOnlyForItsRelays() {
        round(route(1000, 5), 1000);
        assertThat(watched).hasSizeLessThanOrEqualTo(32).allMatch(log -> new Grid(1000).relayOf(log, 5) == log);
    }

    @Test
    void aSenderOfFewLogsCallsTheirLeadersAndDoesSoAgainAfterATimeOfMany() {
        GridRoute route = route(1000, 5);
        round(route, 4);
        assertThat(round(route, 4).values()).containsExactlyInAnyOrder("0", "1", "2", "3");
        round(route, 1000);
        for (; nowMs < GridRoute.IN_USE_MS; nowMs += 1_000) {
            assertThat(round(route, 4).values()).containsOnly("5");
        }
        assertThat(round(route, 4).values()).containsExactlyInAnyOrder("0", "1", "2", "3");
    }

    @Test
    void withoutAGridTheFirstRoundGoesToTheLeaders() {
        GridRoute route = route(100, 5);
        route.use(null, 5);
        assertThat(round(route, 100))
                .hasSize(100)
                .allSatisfy((log, hop) -> assertThat(hop).isEqualTo("" + log));
    }

    @Test
    void aRelayWhoseCallFailsIsPassedOverAtOnceAndUsedAgainLater() {
        GridRoute route = route(1000, 5);
        round(route, 1000);
        fail(route);
        assertThat(route.leader(GroupId.partition(0))).isEqualTo("6");
        nowMs += GridRoute.DETOUR_MS;
        assertThat(route.leader(GroupId.partition(0))).isEqualTo("5");
    }

    @Test
    void aLogThatCannotElectIsPassedOverAfterASecond() {
        GridRoute route = route(1000, 5);
        round(route, 1000);
        round(route, 1000);
        leaderless.add("5");
        for (; nowMs <= 1_000; nowMs += 100) {
            assertThat(route.leader(GroupId.partition(0))).isNull();
        }
        for (; nowMs <= 2 * GridRoute.DETOUR_MS; nowMs += 100) {
            assertThat(route.leader(GroupId.partition(0))).isEqualTo("6");
        }
    }

    @Test
    void aSenderThatReachesNobodyTriesOnlyThreeRelaysOfARow() {
        GridRoute route = route(1000, 5);
        round(route, 1000);
        assertThat(IntStream.range(0, 50).mapToObj(attempt -> fail(route))).containsOnly("5", "6", "7");
    }

    @Test
    void logsOfASplitThatTheGridHasNotHeardOfHaveRelaysAmongThemselves() {
        GridRoute route = route(100, 5);
        round(route, 200);
        Map<Integer, String> hops = round(route, 200);
        assertThat(Set.copyOf(hops.values())).hasSize(20);
        hops.forEach((log, relay) -> assertThat(Integer.parseInt(relay) / 100).isEqualTo(log / 100));
    }

    /** Fails a call to the first row's relay, and returns its address. */
    private static String fail(GridRoute route) {
        String relay = Objects.requireNonNull(route.leader(GroupId.partition(0)));
        Carrier dead = (address, runs) ->
                List.of(CompletableFuture.failedFuture(new RpcException(RpcException.Kind.UNREACHABLE, "refused")));
        route.carrier(dead, dead).carry(relay, List.of(new Run(0, Bytes.EMPTY)));
        return relay;
    }

    private GridRoute route(int logs, int column) {
        Leaders leaders = log -> {
            watched.add(log.value());
            return leaderless.contains("" + log.value()) ? null : "" + log.value();
        };
        GridRoute route = new GridRoute(leaders, log -> false, () -> nowMs);
        route.use(new Grid(logs), column);
        return route;
    }

    private static Map<Integer, String> round(GridRoute route, int logs) {
        Map<Integer, String> hops = new HashMap<>();
        for (int log = 0; log < logs; log++) {
            hops.computeIfAbsent(log, number -> route.leader(GroupId.partition(number)));
        }
        return hops;
    }
}
