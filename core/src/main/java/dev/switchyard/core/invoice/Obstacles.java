package dev.switchyard.core.invoice;

import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.invoice.Obstacle.Kind;
import dev.switchyard.core.level.LevelDoubt;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.level.LevelSpan;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** All that keeps a ledger's sealed cells from being fit for an invoice, at one moment. */
public record Obstacles(History history, Unfinished unfinished, Settings settings) {
    public static final String LOST =
            " was not sealed in the backup that this cluster was restored from, so events may be lost";

    /** For a copy that answers by itself. The start of a backup also has the backfills that only the logs know of. */
    public static List<Obstacle> of(BackupRecord.Start cluster) {
        Obstacles ledger = new Obstacles(cluster.history(), cluster.unfinished(), cluster.settings());
        Stream<Obstacle> backfills = cluster.waiting().stream()
                .map(each -> ledger.awaited(each.flaw(cluster.settings()).cells(), InvoiceStanding.BACKFILLS));
        return Stream.concat(ledger.all().stream(), backfills).toList();
    }

    public List<Obstacle> all() {
        Stream<Obstacle> flaws =
                unfinished.flaws().stream().map(flaw -> new Obstacle(Kind.FLAWED, flaw.cells(), flaw.describe()));
        Stream<Obstacle> doubts = levels().doubts(unfinished).stream()
                .map(doubt -> new Obstacle(Kind.LEVELS_IN_DOUBT, reach(doubt, doubt.lost()), doubt.describe()));
        return Stream.of(orders(), flaws, doubts).flatMap(some -> some).toList();
    }

    /** Adds what reaches the cells through the levels that they begin with. The query must have some. */
    public InvoiceStanding withLevels(InvoiceStanding standing, InvoiceStanding.Query query) {
        Cells asked = query.cells();
        return standing.withLevels(
                orders().filter(order -> order.cells().meets(asked))
                        .map(Obstacle::words)
                        .findFirst()
                        .orElse(null),
                Head.newestNumber(history.newest().heads().toList()),
                levels().doubts(unfinished).stream()
                        .filter(doubt -> query.runs().get(0).fromS() < doubt.untilS()
                                && reach(doubt, doubt.lost().minus(asked)).meets(asked))
                        .max(Comparator.comparingLong(LevelDoubt::untilS))
                        .map(LevelDoubt::describe)
                        .orElse(null));
    }

    /**
     * Adds what the windows' own state says: that some are lost or expired, or that their levels depend on one that has not
     * sealed. Whoever reads their rows meets that there.
     */
    public InvoiceStanding withWindows(InvoiceStanding standing, List<WindowRun> asked) {
        List<WindowRun> earlier = hasLevels() && !asked.isEmpty()
                ? new LevelSpan(asked, settings.windowsS()).before(levels().sinceS())
                : List.of();
        boolean sealed = standing.sealed() && firstUnsealed(asked).isEmpty();
        Optional<String> awaited = firstUnsealed(sealed ? earlier : List.of())
                .map(window -> "this span's levels depend on the window " + window
                        + ", which is not sealed yet; if this lasts, status says why");
        Optional<String> lost = firstAmong(asked, windows()::incomplete).map(Obstacles::describeLost);
        Optional<String> expired = firstAmong(asked, history.kept()::expired)
                .or(() -> firstAmong(earlier, history.kept()::expired))
                .map(Obstacles::describeExpired);
        return new InvoiceStanding(
                standing.position(),
                sealed,
                Optional.ofNullable(standing.awaited()).or(() -> awaited).orElse(null),
                Stream.of(lost.stream(), expired.stream(), standing.flaws().stream())
                        .flatMap(some -> some)
                        .toList(),
                standing.lacksCorrectionsAfter(),
                standing.restatements(),
                standing.levelsInDoubt());
    }

    public static String describeLost(Window window) {
        return "the window " + window + LOST;
    }

    public static String describeExpired(Window window) {
        return "the window " + window + " is past its retention, and has been deleted";
    }

    private Optional<Window> firstUnsealed(List<WindowRun> runs) {
        return runs.stream()
                .flatMap(run -> {
                    long sealedS =
                            windows().sealedBeforeS(run.sizeS(), history.eras().size());
                    return LongStream.iterate(
                                    Math.max(run.fromS(), sealedS), atS -> atS < run.toS(), atS -> atS + run.sizeS())
                            .mapToObj(atS -> new Window(run.sizeS(), atS));
                })
                .filter(window -> !windows().isSealed(window))
                .findFirst();
    }

    private static Optional<Window> firstAmong(List<WindowRun> runs, LongFunction<List<WindowRun>> othersBySize) {
        return runs.stream()
                .flatMap(run -> othersBySize.apply(run.sizeS()).stream()
                        .filter(other -> Math.max(run.fromS(), other.fromS()) < Math.min(run.toS(), other.toS()))
                        .map(other -> new Window(run.sizeS(), Math.max(run.fromS(), other.fromS()))))
                .findFirst();
    }

    private Stream<Obstacle> orders() {
        return unfinished.orders().stream()
                .filter(order -> order.isDue(windows()::isSealed))
                .map(order -> awaited(order.cells(), order.describe()));
    }

    private Obstacle awaited(Cells cells, String words) {
        Cells reached = LevelReach.of(thatMayHoldLevels(cells), Long.MAX_VALUE, settings.windowsS());
        return new Obstacle(Kind.AWAITED, cells.union(reached), words);
    }

    private Cells thatMayHoldLevels(Cells cells) {
        if (!hasLevels() || !cells.any()) {
            return Cells.NONE;
        }
        LevelHistory levels = levels();
        return levels.mayPrecedeFounding()
                ? cells
                : cells.intersection(
                        Cells.overlapping(levels.sinceS(), cells.span().endS(), settings.windowsS(), Tenants.ALL));
    }

    private Cells reach(LevelDoubt doubt, Cells lost) {
        return LevelReach.of(lost, doubt.untilS(), settings.windowsS());
    }

    private LevelHistory levels() {
        return new LevelHistory(history, settings);
    }

    private boolean hasLevels() {
        return history.eras().stream().anyMatch(era -> era.routing().hasLevels());
    }

    private SealedWindows windows() {
        return new SealedWindows(history, settings);
    }
}
