package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An incomplete window lacks what the backup had sealed in it, so a period is read from smaller ones there. But a recompute
 * does not reach those that have sealed. A recomputed window therefore stays, and the backup's smaller ones are added to it.
 * Only the smaller ones can be restated, so a restatement that no recompute has replaced has them read in any case.
 */
public record PartlyRestored(LedgerClient ledger, Settings settings, Supplier<Timeline> timeline) {
    private static final RowSink NO_ROWS = new RowSink() {
        @Override
        public void add(int window, Bytes block) {}

        @Override
        public long limitBytes() {
            return PAGE_BYTES;
        }
    };

    /** Whether a period that holds the window would have a restatement of its smaller ones, and lose no recompute by it. */
    public CompletableFuture<Boolean> followsItsParts(Window window) {
        return read(WindowRun.of(window))
                .thenCompose(large ->
                        large.get(0).origin() != Origin.INCOMPLETE || window.sizeS() == settings.smallestS()
                                ? CompletableFuture.completedFuture(false)
                                : read(partsOf(window)).thenCombine(ledger.standing(), (parts, standing) -> {
                                    Timeline known = timelineOf(standing);
                                    return parts.stream().noneMatch(WindowRows::expired)
                                            && (isRestated(window, known, standing)
                                                    || recomputes(window, known).isEmpty());
                                }));
    }

    /** The same time as these consecutive runs. */
    public CompletableFuture<Tiling> tile(List<WindowRun> runs) {
        return joined(runs, this::tile);
    }

    private CompletableFuture<Tiling> tile(WindowRun run) {
        return run.sizeS() == settings.smallestS() ? whole(run) : read(run).thenCompose(this::tileEach);
    }

    private CompletableFuture<List<WindowRows>> read(WindowRun run) {
        return ledger.read(run.window(0), Math.toIntExact(run.count()), Selection.NONE, NO_ROWS)
                .thenApply(windows -> windows.stream().map(WindowRead::rows).toList());
    }

    private CompletableFuture<Tiling> tileEach(List<WindowRows> windows) {
        return joined(
                windows,
                each -> each.origin() == Origin.INCOMPLETE && each.window().sizeS() > settings.smallestS()
                        ? tileIncomplete(each)
                        : whole(WindowRun.of(each.window())));
    }

    /** It stays as it is if nothing in it was restored or restated, or if that has expired. */
    private CompletableFuture<Tiling> tileIncomplete(WindowRows large) {
        Window window = large.window();
        WindowRun smaller = partsOf(window);
        return read(smaller)
                .thenCompose(parts -> parts.stream().anyMatch(WindowRows::expired)
                        ? whole(WindowRun.of(window))
                        : tileEach(parts).thenCompose(divided -> {
                            boolean lacking =
                                    lacksSomeOf(large, parts) || !divided.runs().equals(List.of(smaller));
                            return ledger.standing()
                                    .thenCompose(standing -> choose(window, divided, lacking, standing));
                        }));
    }

    private WindowRun partsOf(Window window) {
        return WindowRun.divide(List.of(WindowRun.of(window)), Set.of(window), settings.windowsS())
                .get(0);
    }

    /**
     * The cluster that made a window's rows has incomplete parts between the backup's and its own. After a second restore
     * its own are restored too, but the window does not lack those.
     */
    private static boolean lacksSomeOf(WindowRows large, List<WindowRows> parts) {
        List<Origin> origins = parts.stream().map(WindowRows::origin).toList();
        int firstRestored = origins.indexOf(Origin.RESTORED);
        WindowHeader header = large.header();
        return firstRestored >= 0
                && (firstRestored < origins.lastIndexOf(Origin.INCOMPLETE)
                        || header == null
                        || header.builds().isEmpty());
    }

    private Timeline timelineOf(LedgerClient.Standing standing) {
        Timeline known = timeline.get();
        if (known.routing().newestNumber() < standing.epoch()) {
            throw new Problem(503, "this node has not heard of the newest epoch yet; ask again");
        }
        return known;
    }

    /** @param lacking whether the window lacks something that its parts have */
    private CompletableFuture<Tiling> choose(
            Window window, Tiling divided, boolean lacking, LedgerClient.Standing standing) {
        if (!lacking && restatersIn(window, standing).findAny().isEmpty()) {
            return whole(WindowRun.of(window));
        }
        Timeline known = timelineOf(standing);
        if (recomputes(window, known).isEmpty() || isRestated(window, known, standing)) {
            return CompletableFuture.completedFuture(divided);
        }
        if (!lacking) {
            return whole(WindowRun.of(window));
        }
        // Windows that were due to seal by the founding have none of this cluster's events, and no other was restored.
        long dueS = foundedS(known) - (settings.sealsAtS(window) - window.endS());
        long ownFromS = Math.max(
                window.startS(), Window.containing(settings.smallestS(), dueS).startS());
        WindowRun large = WindowRun.of(window);
        WindowRun own = new WindowRun(settings.smallestS(), ownFromS, window.endS());
        Tiling rest = new Tiling(List.of(large), List.of(own, large), List.of(window), standing.inheritedPosition());
        return joined(WindowRun.tiles(window.startS(), ownFromS, settings.windowsS()), this::tileKept)
                .thenApply(restored -> then(restored, rest));
    }

    /** Adjustments outlast their windows. */
    private CompletableFuture<Tiling> tileKept(WindowRun run) {
        return read(run)
                .thenCompose(windows -> joined(
                        windows,
                        each -> each.expired()
                                ? CompletableFuture.completedFuture(
                                        new Tiling(List.of(), List.of(WindowRun.of(each.window())), List.of(), 0))
                                : tileEach(List.of(each))));
    }

    private List<LedgerOrder> recomputes(Window window, Timeline known) {
        if (settings.sealsAtS(window) <= foundedS(known)) {
            return List.of();
        }
        Routing routing = known.routing();
        return routing.epochs().stream()
                .map(Epoch::order)
                .filter(Objects::nonNull)
                .filter(order -> order.kind() == LedgerOrder.Kind.REPLACE
                        && !routing.at(window.startS())
                                .buckets(Lane.owner(order.version()))
                                .isEmpty()
                        && !Sealing.covers(order.sealedS(), window, routing, settings))
                .toList();
    }

    /** Whether some of its parts have a restatement that no recompute has replaced. */
    private boolean isRestated(Window window, Timeline known, LedgerClient.Standing standing) {
        Set<String> owners = known.routing().at(window.startS()).owners().keySet();
        List<LedgerOrder> recomputes = recomputes(window, known);
        return restatersIn(window, standing)
                .anyMatch(span -> !owners.equals(Set.of(span.version()))
                        || recomputes.stream().noneMatch(order -> replaces(order, span)));
    }

    /** The order must be of the version that restated. */
    private static boolean replaces(LedgerOrder order, Restaters.Span span) {
        return order.reach() != null && order.reach().whole() && !Build.isOlder(order.build(), span.build());
    }

    private static Stream<Restaters.Span> restatersIn(Window window, LedgerClient.Standing standing) {
        return standing.restaters().stream()
                .filter(span -> span.fromS() < window.endS() && window.startS() < span.untilS());
    }

    private static long foundedS(Timeline known) {
        return known.runs().get(0).firstS();
    }

    private static CompletableFuture<Tiling> whole(WindowRun run) {
        return CompletableFuture.completedFuture(Tiling.of(List.of(run)));
    }

    private static <T> CompletableFuture<Tiling> joined(List<T> parts, Function<T, CompletableFuture<Tiling>> tiled) {
        CompletableFuture<Tiling> all = CompletableFuture.completedFuture(Tiling.of(List.of()));
        for (T part : parts) {
            all = all.thenCompose(before -> tiled.apply(part).thenApply(next -> then(before, next)));
        }
        return all;
    }

    private static Tiling then(Tiling first, Tiling next) {
        return new Tiling(
                merged(first.runs(), next.runs()),
                merged(first.adjusted(), next.adjusted()),
                Stream.concat(first.overlaid().stream(), next.overlaid().stream())
                        .toList(),
                Math.max(first.inheritedPosition(), next.inheritedPosition()));
    }

    /** Each run costs a call. */
    private static List<WindowRun> merged(List<WindowRun> first, List<WindowRun> next) {
        List<WindowRun> all = new ArrayList<>(first);
        for (WindowRun run : next) {
            WindowRun last = all.isEmpty() ? null : all.get(all.size() - 1);
            if (last != null && last.sizeS() == run.sizeS() && last.toS() == run.fromS()) {
                all.set(all.size() - 1, new WindowRun(run.sizeS(), last.fromS(), run.toS()));
            } else {
                all.add(run);
            }
        }
        return all;
    }
}
