package dev.switchyard.simulator.check;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.ResumptionEntry;
import dev.switchyard.core.ledger.reply.AsOf;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ComputedPart;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import dev.switchyard.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows every committed entry and every reply to the checkers. It keeps a ledger of its own at the commit point: whatever
 * that holds, the luckiest reader has seen.
 */
public final class Referee {
    public final AcceptedEvents events;
    public final Decisions decisions;

    public final AdjustmentsAreExact adjustments;
    public final Books books;
    public final InvoicesAreExact invoices;
    private final World world;
    private final Charter charter;
    private final Settings settings;
    private final Map<GroupId, LedgerState> ledgers = new TreeMap<>();
    private final LedgerState ledger;
    private final EventsCountOnce countOnce;
    private final TooLateIsCertain certain;
    private final FinalIsExact exact;
    private final VersionsOnlyRise versions;
    private final OwnersAreFixed owners;
    private final CommandsHold commands;
    private final ShadowsAreFair shadows;
    private final BadRowsNeverSeal guarded;
    private final BadBuildsGo badBuilds;
    private final OneBuildBills oneBuild;
    private final Transcript transcript;
    private ReadersGoOn readers;
    private final Set<Window> unsealed = new TreeSet<>();
    private long position;
    private long digest;

    public Referee(World world, Charter charter, Books.@Nullable Backup restoredFrom) {
        this.charter = charter;
        this.world = world;
        settings = charter.settings();
        transcript = new Transcript(world);
        readers = new ReadersGoOn(settings);
        events = new AcceptedEvents(settings);
        decisions = new Decisions(charter);
        ledger = ledger(GroupId.LEDGER);
        Expected expected = new Expected(events, decisions);
        certain = new TooLateIsCertain(events);
        countOnce = new EventsCountOnce(settings, events);
        books = new Books(
                settings,
                events,
                new Recipes(decisions),
                new Restatements(world, settings),
                restoredFrom,
                window -> ledger.reads().window(window, "").origin() == Origin.INCOMPLETE,
                (tenant, window) -> ledger.reads().corrections().unfinished().flaws().stream()
                        .anyMatch(flaw -> flaw.cells().at(window).contains(tenant)));
        invoices = new InvoicesAreExact(books);
        oneBuild = new OneBuildBills(books, events, decisions, ledger);
        adjustments = new AdjustmentsAreExact(settings, events, decisions, books.restatements, ledger, oneBuild);
        exact = new FinalIsExact(settings, events, decisions);
        versions = new VersionsOnlyRise(settings, decisions, expected, new Repairs(settings, events, decisions));
        guarded = new BadRowsNeverSeal(decisions, expected);
        badBuilds = new BadBuildsGo(decisions);
        owners = new OwnersAreFixed(decisions);
        commands = new CommandsHold(decisions, events, ledger);
        shadows = new ShadowsAreFair(decisions, expected);
    }

    /** The referee of a cluster that is restored from a cut of this one. It has seen, and checked, only what the cut holds. */
    public Referee rewoundTo(Transcript.Kept cut) {
        Referee next = new Referee(world, charter, books.restoredFrom);
        events.sent().forEach(next.events::sent);
        next.books.restatements.inherit(books.restatements, cut.taken());
        next.readers = readers.replaying();
        transcript.replay(cut, next);
        next.readers = readers;
        next.unsealed.forEach(
                window -> next.view(window, group -> next.ledger(group).reads()));
        next.events.backfilled().forEach(each -> next.books.confirmed(each.event(), world.nowMs()));
        return next;
    }

    /** It is the same for all clusters that went on from each other's archives. */
    public ReadersGoOn readers() {
        return readers;
    }

    /** The ledger as of its last committed entry. */
    public LedgerState ledger() {
        return ledger;
    }

    public LedgerState ledger(GroupId group) {
        return ledgers.computeIfAbsent(
                group,
                first -> LedgerReplica.emptyState(world, charter, group, new MemorySealedStore(), new HeapFiles()));
    }

    /** A hash of everything committed so far, in order. */
    public long digest() {
        return digest;
    }

    public void committed(GroupId group, Bytes entry) {
        transcript.committed(group, entry);
        digest = Hashing.komihash5_0(digest).hashBytesToLong(entry.array(), entry.offset(), entry.length());
        if (group.isPartition()) {
            events.read(group.value(), entry, this::logged);
        } else if (group.equals(GroupId.CONTROL)) {
            decided(ControlEntry.read(new Decoder(entry)));
        } else if (ResumptionEntry.decode(entry) != null) {
            ledger(group).apply(entry);
        } else {
            applyNotingHolds(group, entry);
            followChanges();
        }
    }

    private void logged(AcceptedEvents.Acceptance accepted) {
        countOnce.logged(accepted);
        if (accepted.backfilled()) {
            world.note("log " + accepted.partition() + " takes a backfill: " + accepted.event());
            books.backfilled(accepted.event(), world.nowMs());
            oneBuild.logged(accepted.event());
        } else {
            settings.windowsS()
                    .forEach(sizeS -> unsealed.add(
                            Window.containing(sizeS, accepted.event().timeS())));
        }
    }

    /** An entry's parts apply in their order, so it can be taken apart to see what each slice of adjustments does. */
    private void apply(GroupId group, Bytes bytes) {
        LedgerEntry whole = LedgerEntry.decode(bytes);
        long first = ledger.reads().adjustments().newest();
        if (whole.adjustments().isEmpty()) {
            ledger(group).apply(bytes);
        } else {
            ledger.apply(new LedgerEntry(
                            0, whole.advance(), whole.commits(), whole.reports(), whole.root(), whole.expire(), null)
                    .encode());
            for (AdjustmentSlice slice : whole.adjustments()) {
                long before = ledger.reads().adjustments().newest();
                ledger.apply(new LedgerEntry(
                                0, null, List.of(), List.of(), List.of(), List.of(), null, List.of(slice), List.of())
                        .encode());
                adjustments.offered(slice, before);
            }
            ledger.apply(new LedgerEntry(
                            0,
                            null,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            whole.restore(),
                            List.of(),
                            whole.revisions())
                    .encode());
        }
        ledger.reads()
                .adjustments()
                .blocksAfter(first)
                .forEach(block -> world.note((block.restated() ? "restated " : "backfilled ") + block.window()
                        + " with " + block.version() + ": " + Row.merged(List.of(block.rows()))));
    }

    private void applyNotingHolds(GroupId group, Bytes entry) {
        Advance advance =
                group.equals(GroupId.LEDGER) ? LedgerEntry.decode(entry).advance() : null;
        long known = ledger.reads().epoch();
        if (advance == null || advance.epochs().isEmpty() || !advance.joins(ledger.timeS(), known)) {
            apply(group, entry);
            return;
        }
        // One entry may carry a release and the next hold. Windows seal between the two, which shows only afterwards.
        noteHolds(advance.epochs().stream()
                .filter(epoch -> epoch.number() > known
                        && epoch.order() != null
                        && epoch.order().kind() == LedgerOrder.Kind.RELEASE)
                .mapToLong(Epoch::number)
                .findFirst()
                .orElse(advance.lastEpoch()));
        apply(group, entry);
        noteHolds(advance.lastEpoch());
    }

    private void noteHolds(long throughEpoch) {
        decisions.builds.ledgerReaches(
                throughEpoch,
                world.nowMs(),
                () -> books.windows().filter(pastRecomputing()).collect(Collectors.toSet()));
    }

    /** While a restore is awaited no window says that it is sealed, but they seal all the same. */
    private Predicate<Window> pastRecomputing() {
        if (ledger.reads().history().isPresent() || !charter.awaitsRestore()) {
            return ledger.reads()::isSealed;
        }
        Sealing sealing = ledger.reads().summary().sealing();
        return window -> Sealing.isSealed(
                window,
                owner -> sealing.sealedS().getOrDefault(owner, 0L),
                sealing.holds(),
                decisions.state().timeline().routing(),
                settings);
    }

    private void decided(ControlEntry entry) {
        long beforeS = decisions.state().timeline().timeS();
        long epochBefore = decisions.state().timeline().routing().newestNumber();
        List<JobVersion> versionsBefore = decisions.state().config().versions();
        decisions.read(
                entry, version -> ledger.reads().summary().sealing().holds().containsKey(version));
        decisions.state().timeline().routing().epochs().stream()
                .filter(epoch -> epoch.number() > epochBefore)
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .forEach(order -> {
                    world.note(order.toString());
                    badBuilds.ordered(order);
                    if (order.kind() == LedgerOrder.Kind.WAIVE) {
                        oneBuild.waived(order.version(), epochBefore + 1);
                    }
                });
        decisions.state().config().versions().stream()
                .filter(version -> version.stage() == JobVersion.Stage.RETIRED && !versionsBefore.contains(version))
                .forEach(version -> oneBuild.retired(version.name(), adjustments::isBilled));
        oneBuild.tick();
        Births births = decisions.state().roster().births();
        if (births != null) {
            events.split(births.count(), decisions.state().timeline().routing().widths());
        }
        long timeS = decisions.state().timeline().timeS();
        Violation.unless(timeS >= beforeS, "log time went back from %d to %d", beforeS, timeS);
        Violation.unless(timeS * 1000 <= world.realMs(), "a wrong clock moved log time to %d", timeS);
        if (!(entry instanceof ControlEntry.Tick)) {
            commands.decided();
        }
    }

    private void followChanges() {
        if (charter.awaitsRestore()
                && settings.shardGroups().stream()
                        .anyMatch(shard ->
                                !ledger(shard).reads().restoreProgress().done())) {
            // Such a shard answers for no window yet, but the others answer for their tenants.
            unsealed.stream().filter(ledger.reads()::isSealed).forEach(this::noteRowsSoFar);
            return;
        }
        LedgerReads reads = ledger.reads();
        // The feed leaves incomplete windows out.
        for (Window window : unsealed.stream().filter(reads::isSealed).toList()) {
            WindowView view = view(window, group -> ledger(group).reads());
            if (view.origin() != Origin.OWN) {
                check(null, view, null);
            }
            guarded.sealed(window, books.sealed(view));
            unsealed.remove(window);
        }
        if (reads.position() > position) {
            for (WindowHeader change : reads.changes(position, Integer.MAX_VALUE)) {
                check(change, view(change.window(), group -> ledger(group).reads()), null);
            }
            position = reads.position();
        }
    }

    /** They are checked once every shard answers. */
    private void noteRowsSoFar(Window window) {
        WindowRows root = ledger.reads().window(window, null);
        WindowHeader header = root.header();
        if (header != null && root.hasRows()) {
            List<WindowRows> parts = settings.shardGroups().stream()
                    .flatMap(shard ->
                            ledger(shard).reads().shardRowsLater(List.of(AsOf.of(header)), Selection.ALL).stream())
                    .map(later -> later.get().whole())
                    .toList();
            books.sealed(
                    root.withParts(parts).view(ledger.reads().owners(window).orElse(null)));
        }
    }

    /** From groups that are all at their commit points, where shards must be able to answer for what the root shows. */
    public WindowView view(Window window, Function<GroupId, LedgerReads> groups) {
        LedgerReads root = groups.apply(GroupId.LEDGER);
        WindowRows rows = root.window(window, null);
        WindowHeader header = rows.header();
        if (header != null && rows.hasRows() && settings.ledgerShards() > 1) {
            List<WindowRows> parts = settings.shardGroups().stream()
                    .flatMap(shard ->
                            groups.apply(shard).shardRowsLater(List.of(AsOf.of(header)), Selection.ALL).stream())
                    .map(later -> later.get().whole())
                    .toList();
            Violation.unless(parts.size() == settings.ledgerShards(), "a shard cannot answer for %s", header);
            rows = rows.withParts(parts);
        }
        return rows.view(root.owners(window).orElse(null));
    }

    public void judged(List<Usage> run, Verdicts verdicts) {
        transcript.told(again -> again.judged(run, verdicts));
        for (int i = 0; i < run.size(); i++) {
            countOnce.answered(run.get(i), verdicts.get(i), verdicts.loggedAtS());
            if (verdicts.get(i) == Verdict.ADJUSTED) {
                books.confirmed(run.get(i), world.nowMs());
            }
            if (verdicts.get(i) == Verdict.TOO_LATE && !verdicts.mayHaveCounted(i)) {
                certain.neverCounted(run.get(i), verdicts.loggedAtS());
            }
        }
    }

    public void offering(AdjustmentSlice slice, List<ComputedPart> parts) {
        transcript.asked(again -> again.offering(slice, parts));
        oneBuild.offering(slice, parts);
    }

    public void sent(Command command) {
        transcript.asked(again -> again.sent(command));
        oneBuild.sent(command);
    }

    public void answered(Command command, Outcome outcome) {
        transcript.told(again -> again.answered(command, outcome));
        oneBuild.answered(command);
        commands.answered(command, outcome);
    }

    /** Call it as a read begins, and give the result the reply. */
    public Consumer<WindowView> windowRead(Window window, @Nullable String tenant) {
        WindowHeader before = ledger.reads().window(window, "").header();
        return view -> check(before, view, tenant);
    }

    /** Call it as a read begins, and give the result the reply. */
    public Consumer<Optional<Epoch>> ownersRead(Window window) {
        boolean wasFixed = ledger.reads().owners(window).isPresent();
        return answer -> owners.readOwners(window, wasFixed, answer);
    }

    private void check(@Nullable WindowHeader before, WindowView view, @Nullable String tenant) {
        if (view.expired()) {
            Violation.unless(ledger.reads().isSealed(view.window()), "%s expired before it was sealed", view.window());
            return;
        }
        WindowHeader header = view.header();
        if (books.isInBackup(view.window())) {
            if (header != null) {
                readers.saw(header);
            }
            return; // The invoices are held to what the earlier cluster had.
        }
        if (header != null) {
            owners.readTotals(header, view.totals());
            exact.read(header, view.totals(), tenant);
            readers.read(header, view.totals(), tenant);
            if (tenant == null) {
                guarded.read(header, view.totals());
            }
        }
        versions.read(readers.withoutJump(before), readers.withoutJump(header));
    }

    /** Checks every window that has an event, and every comparison, with one replica standing for its group. */
    public void checkEverything(GroupId group, LedgerReads replica) {
        Function<GroupId, LedgerReads> groups =
                each -> each.equals(group) ? replica : ledger(each).reads();
        adjustments.checkHeldBy(groups.apply(GroupId.LEDGER));
        events.windows().forEach(window -> check(null, view(window, groups), null));
        groups.apply(GroupId.LEDGER).summary().comparisons().forEach(shadows::compared);
    }
}
