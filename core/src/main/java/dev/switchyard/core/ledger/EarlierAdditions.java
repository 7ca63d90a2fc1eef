package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.EraBuilds;
import dev.switchyard.core.control.DoubtRules;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.revision.CaughtCells;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The flaws of the clusters that this one was restored from, which may have run a job that is caught only now.
 *
 * @param inherited the adjustments that they made
 * @param ownHeads this cluster's
 * @param headersAfter so many sealed windows after a position
 */
record EarlierAdditions(
        List<Era> eras,
        AdjustmentView inherited,
        List<Head> ownHeads,
        BiFunction<Long, Integer, List<WindowHeader>> headersAfter,
        Settings settings) {
    private static final int HEADERS_A_PAGE = 1000;

    List<Flaw> flawsOf(String code) {
        List<Flaw> flaws = new ArrayList<>();
        for (int era = 0; era < eras.size(); era++) {
            EraBuilds builds = eras.get(era).builds();
            for (String id : builds == null ? List.<String>of() : builds.caughtWith(code)) {
                cellsOf(era, id).forEach((owner, cells) -> {
                    Cells mendable = cells.intersection(Cells.within(
                            eras.get(eras.size() - 1).firstUnsealedS(settings),
                            cells.span().endS(),
                            settings.windowsS(),
                            Tenants.ALL));
                    flaws.add(new Flaw(Flaw.Cause.LATE_ADDITION, cells.minus(mendable), true, null));
                    flaws.add(new Flaw(Flaw.Cause.LATE_ADDITION, mendable, false, owner));
                });
            }
        }
        return flaws.stream().filter(flaw -> flaw.cells().any()).toList();
    }

    private Map<String, Cells> cellsOf(int number, String build) {
        Era era = eras.get(number);
        CaughtCells caught = new CaughtCells(inherited, era.routing(), settings);
        String version = Build.versionOf(build);
        long sinceS = caught.orders(LedgerOrder.Kind.FENCE)
                .filter(fence -> fence.version().equals(version) && !Build.isOlder(build, fence.build()))
                .mapToLong(fence -> fence.atS() - DoubtRules.MOST_UNFENCED_S)
                .reduce(era.foundedS(), Math::max);
        // Ids come again in each cluster. A later restatement with this code is doubted for its own.
        Stream<Head> later = Stream.concat(eras.stream().skip(number + 1L).flatMap(Era::heads), ownHeads.stream())
                .filter(head -> !head.onlyBackfills())
                .map(head -> new Head(head.number(), head.target(), head.version(), ""));
        return caught.of(
                LedgerOrder.doubt(version, era.timeS(), build, sinceS),
                Math.min(sinceS, firstDueS(era, version, build) - 1),
                era.sealedThroughS(),
                Stream.concat(era.heads(), later).toList());
    }

    /** When the first window with rows of the build was due to seal. That is before the build began, if it took over a backlog. */
    private long firstDueS(Era era, String version, String build) {
        return Stream.iterate(
                        headersAfter.apply(0L, HEADERS_A_PAGE),
                        page -> !page.isEmpty(),
                        page -> headersAfter.apply(page.get(page.size() - 1).position(), HEADERS_A_PAGE))
                .flatMap(List::stream)
                .filter(header ->
                        header.builds().getOrDefault(version, List.of()).contains(build))
                .map(WindowHeader::window)
                .filter(window -> era.equals(Era.thatSealed(window, eras, settings)))
                .mapToLong(settings::sealsAtS)
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
