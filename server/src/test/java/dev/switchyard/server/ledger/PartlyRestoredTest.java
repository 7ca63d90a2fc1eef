package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One window of 18 s, with three of 6 s. A letter says whether one of 2 s is restored, incomplete or the cluster's own. */
class PartlyRestoredTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 6L, 18L), 2, 1, 1, 1);
    private static final long FOUNDED_S = 10;

    @ParameterizedTest
    @CsvSource({
        "RRRRIIOOO, '', 6s:0-6 2s:6-12 6s:12-18",
        "RRRRIIOOO, expired, 6s:0-18",
        "IRRRIIOOO, empty, 2s:0-12 6s:12-18",
        "IRIOOOOOO, '', 2s:0-6 6s:6-18",
        "IRRRRRRRR, empty, 2s:0-6 6s:6-18",
        "IRRRRRRRR, '', 18s:0-18",
        "IIIIIIOOO, recomputed, 18s:0-18",
        "RRRRIIOOO, recomputed, 6s:0-6 2s:6-8 18s:0-18",
        "RRRRIIOOO, recomputed expired, 6s:0-6 18s:0-18",
        "RRRRIIOOO, recomputed restated:v2-b1, 6s:0-6 2s:6-12 6s:12-18",
        "RRRRIIOOO, recomputed restated:v1-b3, 6s:0-6 2s:6-12 6s:12-18",
        "RRRRIIOOO, recomputed restated:v1-b2, 6s:0-6 2s:6-8 18s:0-18",
        "RRRRIIOOO, recomputed restated:v1-b1, 6s:0-6 2s:6-8 18s:0-18",
        "IIIIIIOOO, restated:v1-b1, 6s:0-18",
        "IIIIIIOOO, recomputed restated:v2-b1, 6s:0-18",
        "IIIIIIOOO, recomputed restated:v1-b2, 18s:0-18"
    })
    void aPeriodHasEveryRestoredOrRestatedWindowThatIsKept(String letters, String state, String tiles) {
        Tiling tiling =
                cluster(letters, state).tile(List.of(new WindowRun(18, 0, 18))).join();

        assertThat(tiling.runs().stream()
                        .map(run -> run.sizeS() + "s:" + run.fromS() + "-" + run.toS())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(tiles);
    }

    @ParameterizedTest
    @CsvSource({
        "OOOOOOOOO, '', false",
        "RRRRIIOOO, '', true",
        "IIIIIIOOO, '', true",
        "RRRRIIOOO, recomputed, false",
        "IIIIIIOOO, recomputed, false",
        "RRRRIIOOO, recomputed restated:v2-b1, true"
    })
    void theSmallerWindowsMayBeRestatedIfThatCostsNoRecompute(String letters, String state, boolean allowed) {
        assertThat(cluster(letters, state).followsItsParts(new Window(18, 0)).join())
                .isEqualTo(allowed);
    }

    /** A recompute is by v1-b2, and a restatement is of the last 6 s. */
    private static PartlyRestored cluster(String letters, String state) {
        String build = state.substring(state.indexOf(':') + 1);
        List<Restaters.Span> restaters = state.contains("restated")
                ? List.of(new Restaters.Span(1, 12, 18, build.substring(0, 2), build))
                : List.of();
        LedgerClient ledger = (LedgerClient) Proxy.newProxyInstance(
                PartlyRestoredTest.class.getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (proxy, method, call) -> CompletableFuture.completedFuture(
                        method.getName().equals("standing")
                                ? new LedgerClient.Standing(1, 0, restaters)
                                : read((Window) call[0], (int) call[1], letters, state)));
        Epoch first = Epoch.first("v1");
        Timeline founded = new Timeline(List.of(new Timeline.Run(FOUNDED_S, 16)), new Routing(List.of(first)));
        LedgerOrder.Reach whole = new LedgerOrder.Reach(0, 0, true, 0, null);
        LedgerOrder replace =
                LedgerOrder.hold("v1", 16, "v1-b2", null, 0L, whole).replacement(16, Map.of("v1", 16L));
        Timeline timeline = state.contains("recomputed")
                ? founded.withEpoch(first.owners(), Map.of(), null, replace, SETTINGS)
                : founded;
        return new PartlyRestored(ledger, SETTINGS, () -> timeline);
    }

    private static List<WindowRead> read(Window first, int count, String letters, String state) {
        Map<String, List<String>> builds = state.equals("empty") ? Map.of() : Map.of("v1", List.of("v1-b0"));
        return IntStream.range(0, count)
                .mapToObj(index -> new Window(first.sizeS(), first.startS() + index * first.sizeS()))
                .map(window -> new WindowRows(
                        window,
                        new WindowHeader(window, 1, true, window.endS() + 2, 1, 1, List.of(), builds),
                        state.contains("expired") && window.sizeS() == 2,
                        origin(letters.substring((int) window.startS() / 2, (int) window.endS() / 2)),
                        List.of()))
                .map(rows -> new WindowRead(rows, Epoch.first("v1")))
                .toList();
    }

    private static Origin origin(String letters) {
        return letters.contains("I") ? Origin.INCOMPLETE : letters.contains("R") ? Origin.RESTORED : Origin.OWN;
    }
}
