package dev.switchyard.core.restate;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.impact.Impact;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.revision.AbsentOwners;
import dev.switchyard.core.revision.Billers;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's {@code restate}: which windows it takes, whether it may, and what it reports. */
public record Restatement(RestateHost node, String version, Build build) {
    /** Over two years of hours. */
    private static final int WINDOWS_SEARCHED_FOR_LEVELS = 20_000;

    /**
     * A request that has passed its checks.
     *
     * @param target it may be wider than the one that was asked for
     * @param sentS a log time from no later than the sending of the request
     * @param windows by size, how many it computes again
     */
    public record Checked(Target target, boolean dryRun, boolean mayEndLevels, long sentS, Map<String, Long> windows) {}

    /**
     * Refuses what cannot be done, and changes nothing.
     *
     * @param mayEndLevels whether the build need not define the span's levels
     */
    public Checked check(Target asked, boolean dryRun, boolean mayEndLevels, long sentS) {
        Settings settings = node.settings();
        if (!dryRun) {
            requireOpen(node);
            requireLedgerAt(levelsEpoch());
        }
        Cut cut = node.cut();
        List<Head> heads = cut.ownHeads();
        Function<Window, @Nullable String> objection = span -> objection(asked.over(span), cut);
        Target target = asked.over(
                RestateBounds.widened(asked, build.id(), heads, settings, span -> objection.apply(span) == null));
        Recount recount = checked(target, cut);
        RestateBounds.requireNoHarmfulCut(
                target.span(), settings, window -> mayCut(target.over(window), heads), objection);

        Cells cells = target.cells(settings.windowsS());
        checkLevels(target, recount, mayEndLevels);
        Revise.Asked request = new Revise.Asked(target, build.id(), sentS);
        if (!dryRun) {
            requireNoWiderRival(request, cut);
        }
        // The build may make rows of events that have none so far.
        if (seemsMisspelt(target, cells, cut) && new Reconciler(node, cells, List.of(recount), request).dryRun() == 0) {
            throw Obstacle.refused("the tenant '" + target.tenant()
                    + "' has no usage in this span, so nothing was restated; check its spelling");
        }
        Map<String, Long> windows = new LinkedHashMap<>();
        settings.windowsS()
                .forEach(sizeS -> windows.put(Durations.format(sizeS), recount.countKept(target.span(), sizeS)));
        return new Checked(target, dryRun, mayEndLevels, sentS, windows);
    }

    private void checkLevels(Target target, Recount recount, boolean mayEndLevels) {
        Cells cells = target.cells(node.settings().windowsS());
        requireSameSources(target);
        requireLevelsKept(target, cells, recount);
        if (!mayEndLevels) {
            requireLevelsOf(
                    cells,
                    "whatever runs there would end, for later spans too, and no adjustment would show it."
                            + " If that is meant, add --end-levels (end_levels=true)");
        }
    }

    /** A run does this only as it takes effect. Control refuses it for a version that is still loading. */
    public void keepBuildNow(Checked request) {
        keepBuild(() -> checkLevels(request.target, recount(request.target), request.mayEndLevels));
    }

    /** Does all of it within this call, as a cluster must before its third version. */
    public RestateReport run(Checked request) {
        return run(request, node.newId(), null);
    }

    /** Makes it long work, or finds the same under way. Its first turn is the caller's if it has that id. */
    public Work start(Checked request, Work.Asked asked) {
        Reconciler reconciler = reconciler(request, asked.id(), recount(request.target));
        Revise.Asked again = Objects.requireNonNull(reconciler.plan().asked());
        for (Work same : node.cut().work()) {
            if (same.asked().serves(asked) && (request.dryRun || isLastWord(same.id(), again))) {
                return same;
            }
        }
        byte[] notes = Json.encode(new Findings(request.windows, 0, List.of())).copy();
        Cut begun = Turn.start(node, new WorkStep.Start(asked, request.dryRun ? null : reconciler.plan(), notes));
        if (begun.work(asked.id()).isEmpty()) {
            reconciler.draftIn(begun);
        }
        return begun.work(asked.id()).orElseThrow(() -> Obstacle.unsure("it has been stopped"));
    }

    /** Whether the draft is open, and no later request will end it. */
    private boolean isLastWord(long draft, Revise.Asked again) {
        Cut cut = node.revise(new Revise.OfWork(draft, 0, new WorkStep.Rejoin(again)));
        return cut.draft(draft).isPresent()
                && cut.drafts().stream().dropWhile(each -> each.id() != draft).noneMatch(each -> each.rivals(again));
    }

    /** Takes a turn at the work that {@link #start} has made. */
    public RestateReport goOn(Turn turn) {
        Work.Asked asked = turn.work().asked();
        boolean dryRun = asked.kind() == Work.Kind.DRY_RUN;
        try {
            return run(new Checked(asked.target(), dryRun, asked.mayEndLevels(), 0, Map.of()), asked.id(), turn);
        } catch (Obstacle e) {
            throw dryRun || turn.isFirst() || e.isPassing() ? e : Reconciler.inDoubt(e);
        }
    }

    private RestateReport run(Checked request, long id, @Nullable Turn turn) {
        Target target = request.target;
        Recount recount = recount(target);
        Reconciler reconciler = reconciler(request, id, recount);
        Map<String, Long> windows = request.windows;
        if (turn != null) {
            Findings soFar = Json.decodeExactly(turn.notes(), Findings.class);
            reconciler.in(turn, soFar);
            windows = soFar.windows();
        }
        if (turn == null || turn.work().published() == null) {
            recount.requireWindows(target.span(), node.cut());
        }
        long adjustments;
        Impact impact = null;
        if (request.dryRun) {
            try (DryRunBooks books = new DryRunBooks(node, target.span(), turn)) {
                books.resume();
                recount.showing(books::wants);
                adjustments = reconciler.dryRun(books::add, books::flush);
                impact = books.impact();
            }
        } else {
            adjustments = reconciler.run(() -> keepBuild(() -> checkLevels(target, recount, request.mayEndLevels)));
        }
        return new RestateReport(
                version,
                build.id(),
                request.dryRun,
                windows,
                RestateBounds.cutBy(target.span(), node.settings()).stream()
                        .map(Window::toString)
                        .toList(),
                adjustments,
                reconciler.differences(),
                impact == null ? null : impact.summary(),
                impact == null ? null : impact.movers());
    }

    private Reconciler reconciler(Checked request, long id, Recount recount) {
        Revise.Begin plan = new Revise.Begin(
                id,
                request.target.cells(node.settings().windowsS()),
                recount.builds(),
                new Revise.Asked(request.target, build.id(), request.sentS));
        return new Reconciler(node, plan, any -> List.of(recount));
    }

    /** A restatement passes over expired windows, and later ones would lack the levels that began there. */
    private void requireLevelsKept(Target target, Cells cells, Recount recount) {
        long sizeS = node.settings().largestS();
        long kept = recount.countKept(target.span(), sizeS);
        boolean setsLevels = node.history().newest().routing().levels().stream()
                .anyMatch(levels ->
                        levels.build().equals(build.id()) && !levels.sources().isEmpty());
        for (WindowRun run : cells.runs()) {
            if (setsLevels && run.sizeS() == sizeS && kept < run.count()) {
                throw Obstacle.refused(
                        "the windows before %s have expired, so the levels that %s starts there would never bill; restate from then on, and send what was running at that time"
                                .formatted(Instant.ofEpochSecond(run.toS() - kept * sizeS), version));
            }
        }
    }

    /** The ledger enforces it from the second cluster version on. */
    public static void requireNoWiderRival(Revise.Asked request, Cut cut) {
        for (Draft draft : cut.drafts()) {
            Revise.Asked other = draft.plan().asked();
            if (other != null && request.yieldsTo(draft)) {
                throw Obstacle.refused("`restate " + other.target().options() + "` is under way for all tenants, with "
                        + other.build() + ". Wait for it, or if it has failed, run it again or with --abandon");
            }
        }
    }

    private void requireSameSources(Target target) {
        new LevelHistory(node.history(), node.settings())
                .redefinedBy(build.id(), target.span())
                .ifPresent(conflict -> {
                    throw Obstacle.refused("in an earlier cluster, " + conflict
                            + "; name a version that defines it as that cluster did, or a later span");
                });
    }

    private void requireLevelsOf(Cells cells, String otherwise) {
        List<String> lacked = new LevelHistory(node.history(), node.settings()).lackedBy(build.id(), cells);
        if (!lacked.isEmpty()) {
            throw Obstacle.refused("%s does not define %s, which this span has as a level, so %s"
                    .formatted(version, String.join(" or ", lacked), otherwise));
        }
    }

    /** Whether it names a tenant that has no rows there, and whose invoice is neither held up nor incomplete. */
    private boolean seemsMisspelt(Target target, Cells cells, Cut cut) {
        String tenant = target.tenant();
        return tenant != null
                && !cut.unfinished().meets(cells)
                && Stream.concat(cells.runs().stream(), whereLevelsBegan(target))
                        .sorted(Comparator.comparingLong(WindowRun::count))
                        .noneMatch(run -> hasRows(run, Selection.of(tenant), cut));
    }

    /** A level bills a tenant in windows that have no row of it. */
    private Stream<WindowRun> whereLevelsBegan(Target target) {
        long sizeS = node.settings().largestS();
        long toS = Window.containing(sizeS, target.fromS() - 1).endS();
        return node.timeline().routing().epochs().stream().anyMatch(epoch -> epoch.levels() != null)
                ? Stream.of(new WindowRun(sizeS, toS - WINDOWS_SEARCHED_FOR_LEVELS * sizeS, toS))
                : Stream.empty();
    }

    private boolean hasRows(WindowRun run, Selection rows, Cut cut) {
        for (AdjustmentSpan left = AdjustmentSpan.of(run, rows, cut.newest()); left != null; ) {
            AdjustmentSpan.Page page = node.firstPage(left);
            if (page.blocks().stream().anyMatch(block -> !block.rows().isEmpty())) {
                return true;
            }
            left = left.after(page);
        }
        boolean[] found = {false};
        try {
            node.read(
                    run.window(0),
                    (int) run.count(),
                    rows,
                    node.limits().pieceBytes(),
                    (block, window) -> found[0] |= !block.isEmpty());
            return found[0];
        } catch (RestateHost.TooLarge e) {
            return true;
        }
    }

    /**
     * Gives the build the later backfills of those of the target's cells that have been restated, or have {@link AbsentOwners}.
     *
     * @param owner if set, only those of that {@link Head.Owned}
     */
    public void takeLaterBackfills(Target target, @Nullable String owner, long sentS) {
        Settings settings = node.settings();
        Routing all = node.timeline().routing();
        Set<String> deployed = node.builds().keySet();
        List<Head> retired = AbsentOwners.retired(all, deployed, settings).toList();
        // A base must be named: every guarded ramp leaves such cells, and their owner still bills them.
        Stream<Head> bases = Stream.concat(
                AbsentOwners.formerBases(all, settings),
                Billers.retiredBases(all, deployed, node.keptBuilds().keySet(), settings));
        if (owner != null && all.clusterVersion() < ClusterVersion.SECOND) {
            throw Obstacle.refused("--owner needs `upgrade finalize` first");
        }
        Cut cut = node.cut();
        Revise.Asked request = new Revise.Asked(target, build.id(), sentS);
        requireNoWiderRival(request, cut);
        HandOvers handOvers = new HandOvers(request, cut.heads(), settings);
        List<Revise.HandOver> parts = owner == null
                ? handOvers.ofAll(
                        retired.stream(), Era.ownersLeftBehind(node.history().eras(), settings))
                : handOvers.ofOwner(owner, Stream.concat(retired.stream(), bases));
        handOvers.requireNoOtherOwners(retired, all);
        requireLedgerAt(levelsEpoch());
        Runnable checkLevels = () -> {
            parts.forEach(part -> requireSameSources(part.asked().target()));
            requireLevelsOf(
                    parts.stream()
                            .map(part -> part.head().cells(settings.windowsS()))
                            .reduce(Cells.NONE, Cells::union),
                    "no backfill could start or stop it there. Deploy a version that defines all of the span's levels, and name that one");
        };
        checkLevels.run();
        keepBuild(checkLevels);
        for (Revise.HandOver part : parts) {
            Cut after = node.revise(part);
            if (after.drafts().stream().anyMatch(draft -> draft.rivals(part.asked()))
                    || after.heads().stream()
                            .filter(head -> head.covers(part.head()))
                            .reduce((older, newer) -> newer)
                            .filter(head -> head.build().equals(build.id()))
                            .isEmpty()) {
                throw Obstacle.unsure("another `restate` of these windows, or a patch of " + version
                        + ", came first; run it again if it is still wanted");
            }
        }
    }

    /**
     * Before any head names the build, since a patch or the guard may replace it at any time. But after all that can refuse, since a
     * kept build binds its levels' names for good.
     *
     * @param checkLevels runs again, since only now is the ledger sure to know them
     */
    private void keepBuild(Runnable checkLevels) {
        Outcome kept = node.keepBuild(version, build.id());
        if (!kept.succeeded()) {
            throw Obstacle.refused(kept.message());
        }
        requireLedgerAt(kept.reply().path("levels_epoch").asLong());
        checkLevels.run();
    }

    /** As far as this node knows; 0 if the build has none. */
    private long levelsEpoch() {
        return node.timeline().routing().levelsEpochOf(build.id());
    }

    /** A ledger that lacks this epoch would take the build for one that ends every level. */
    private void requireLedgerAt(long levelsEpoch) {
        if (levelsEpoch > 0 && node.cut().epoch() < levelsEpoch) {
            throw Obstacle.refused("the ledger has yet to hear of " + build.id() + "; run it again");
        }
    }

    /** The ledger enforces it. This only gives the cause. */
    static void requireOpen(RestateHost node) {
        if (node.timeline().routing().closed()) {
            throw Obstacle.refused(
                    "the cluster is closed for a planned move, and its last backup would lack this; `reopen` it first");
        }
    }

    private Recount recount(Target target) {
        return new Recount(
                        node, node.settings().windowsS(), version, build, false, Tenants.named(target.tenant())::holds)
                .of(target.tenant());
    }

    private Recount checked(Target target, Cut cut) {
        Recount recount = recount(target);
        recount.requirePossible(target.span(), cut);
        return recount;
    }

    /** Null if it can be restated. */
    private @Nullable String objection(Target target, Cut cut) {
        try {
            checked(target, cut);
            return null;
        } catch (Obstacle e) {
            return String.valueOf(e.getMessage());
        }
    }

    /** Once the parts of an incomplete window are restated, every tenant's invoice reads those, so it cannot be done for one. */
    private boolean mayCut(Target window, List<Head> heads) {
        return (window.tenant() == null && node.followsItsParts(window.span()))
                || RestateBounds.isRecomputedBy(
                        window, version, build.id(), heads, new Recomputes(node.timeline(), node.settings()));
    }
}
