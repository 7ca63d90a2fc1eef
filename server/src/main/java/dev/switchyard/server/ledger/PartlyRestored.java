package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.History;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * An incomplete window lacks what the backup had sealed in it, so a period is read from smaller ones there. But a recompute
 * does not reach those that have sealed. A recomputed window therefore stays, and the backup's smaller ones are added to it.
 * Only the smaller ones can be restated, so a restatement that no recompute has replaced has them read in any case.
 * All of that is asked of the window's {@link WindowMaker}, so a further restore changes nothing.
 */
public record PartlyRestored(LedgerClient ledger, Settings settings) {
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
                .thenCompose(large -> large.get(0).origin() != Origin.INCOMPLETE
                                || window.sizeS() == settings.smallestS()
                        ? CompletableFuture.completedFuture(false)
                        : read(partsOf(window))
                                .thenCombine(
                                        ledger.history(),
                                        (parts, history) -> parts.stream().noneMatch(WindowRows::expired)
                                                && !WindowMaker.of(window, history, settings)
                                                        .recomputeStands()));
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
                        ? tileIncomplete(each.window())
                        : whole(WindowRun.of(each.window())));
    }

    /** It stays as it is if nothing in it was restored or restated. */
    private CompletableFuture<Tiling> tileIncomplete(Window window) {
        return read(partsOf(window))
                .thenCompose(parts -> tileEach(parts)
                        .thenCompose(
                                divided -> ledger.history().thenCompose(history -> choose(window, divided, history)))
                        .thenApply(chosen -> requireKept(window, parts, chosen)));
    }

    /** The window cannot stand in for parts that have expired: the period's total would change. */
    private static Tiling requireKept(Window window, List<WindowRows> parts, Tiling chosen) {
        if (parts.stream().anyMatch(WindowRows::expired) && !chosen.runs().equals(List.of(WindowRun.of(window)))) {
            throw new Problem(
                    410,
                    "the incomplete window " + window
                            + " is billed from its smaller ones, which are past their retention; take the periods before and after it,"
                            + " and read that window by itself (export --window), which lacks what only the smaller ones had."
                            + " A backup from before they expired still has them");
        }
        return chosen;
    }

    private WindowRun partsOf(Window window) {
        return WindowRun.divide(List.of(WindowRun.of(window)), Set.of(window), settings.windowsS())
                .get(0);
    }

    private CompletableFuture<Tiling> choose(Window window, Tiling divided, History history) {
        WindowMaker maker = WindowMaker.of(window, history, settings);
        WindowRun parts = partsOf(window);
        boolean lacking = maker.inheritedAnyOf(parts) || !divided.runs().equals(List.of(parts));
        if (!maker.recomputeStands() && (lacking || maker.restatedParts())) {
            if (maker.lostAnyOf(parts)) {
                throw new Problem(
                        410,
                        "the incomplete window " + window
                                + " is billed from its smaller ones, and the backup lacked some of those; take the periods"
                                + " before and after it, and read that window by itself (export --window)");
            }
            return CompletableFuture.completedFuture(divided);
        }
        if (!lacking) {
            return whole(WindowRun.of(window));
        }
        // Windows that were due to seal by the founding have none of the maker's events, and it inherited no other.
        long dueS = maker.foundedS() - (settings.sealsAtS(window) - window.endS());
        long ownFromS = Math.max(
                window.startS(), Window.containing(settings.smallestS(), dueS).startS());
        WindowRun large = WindowRun.of(window);
        WindowRun own = new WindowRun(settings.smallestS(), ownFromS, window.endS());
        Tiling rest = new Tiling(List.of(large), List.of(own, large), Map.of(window, maker.inheritedPosition()));
        return joined(WindowRun.tiles(window.startS(), ownFromS, settings.windowsS()), this::tile)
                .thenApply(restored -> then(restored, rest));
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
        Map<Window, Long> overlaid = new HashMap<>(first.overlaid());
        overlaid.putAll(next.overlaid());
        return new Tiling(merged(first.runs(), next.runs()), merged(first.adjusted(), next.adjusted()), overlaid);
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
