package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.ledger.reply.Breach;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds up consecutive {@link Portion}s, and then turns them into the adjustments that the ledger takes at once. One thread at a
 * time uses it.
 */
final class BackfillStep {
    private static final int MOST_BLOCK_BYTES = 256 * 1024;

    /** @param build null for the version's present one */
    private record Biller(
            Window window,
            String owner,
            String version,
            @Nullable String build) {}

    /** What one build makes of an owner's tenants in a window, and what the guard's base does. */
    private final class Account {
        final Window window;
        final String version;
        final BackfillPlan.@Nullable Guard guard;
        final RowTable own = new RowTable();
        final RowTable ofBase = new RowTable();
        BucketSet buckets = BucketSet.NONE;
        private @Nullable GuardedRows compared;

        Account(BackfillPlan.Billing first) {
            window = first.window();
            version = first.biller().version();
            guard = first.guard();
        }

        /** After the last portion. */
        GuardedRows guardedRows() {
            if (compared == null) {
                compared = new GuardedRows(window, premises.routing().at(window.startS()), own, ofBase);
            }
            return compared;
        }
    }

    private final Settings settings;
    private final Premises premises;
    private final Map<String, String> builds = new TreeMap<>();
    private final Map<Biller, Account> accounts = new LinkedHashMap<>();
    private final List<Leeway> leeway = new ArrayList<>();
    private Share share;
    private long memoryBytes;
    private int blocks;
    private int entries;
    private Bytes finding = Bytes.EMPTY;

    BackfillStep(Settings settings, Portion first) {
        this.settings = settings;
        premises = first.plan().premises();
        share = first.share();
        addRows(first);
    }

    Share share() {
        return share;
    }

    Premises premises() {
        return premises;
    }

    /** By version, the build that computed its rows. */
    Map<String, String> builds() {
        return builds;
    }

    /** Whether the same builds have computed the next portion, by the same rules, and it fits. */
    boolean takes(Portion next, BackfillLimits limits) {
        boolean sameBuilds = next.builds().entrySet().stream()
                .allMatch(each ->
                        builds.getOrDefault(each.getKey(), each.getValue()).equals(each.getValue()));
        return sameBuilds
                && premises.agreeWith(next.plan().premises())
                && share.canGoOnWith(next.share())
                && memoryBytes + next.rowBytes() * settings.windowsS().size()
                        <= limits.forPlan(next.plan()).step()
                && blocks < BackfillLimits.MOST_BLOCKS
                && entries < BackfillLimits.MOST_ENTRIES;
    }

    BackfillStep with(Portion next) {
        share = share.plus(next.share());
        addRows(next);
        return this;
    }

    private void addRows(Portion portion) {
        builds.putAll(portion.builds());
        for (BackfillPlan.Billing billing : portion.plan().billings()) {
            BackfillPlan.Part part = billing.biller();
            Head head = part.head();
            Account account = accounts.computeIfAbsent(
                    new Biller(billing.window(), part.owner(), part.version(), head == null ? null : head.build()),
                    first -> new Account(billing));
            account.buckets = account.buckets.union(billing.tenants().touchedBuckets());
            Predicate<RowReader> billed =
                    row -> billing.tenants().holds(row) && billing.rows().test(row);
            add(portion.rows(part, billing.window()), billed, account.own);
            BackfillPlan.Guard guard = billing.guard();
            if (guard != null) {
                guard.parts()
                        .forEach(judge -> add(
                                portion.rows(judge, billing.window()),
                                billed.and(row -> guard.judgeOf(row).equals(judge)),
                                account.ofBase));
            }
        }
        entries += portion.entries();
        blocks =
                accounts.values().stream().mapToInt(each -> each.buckets.size()).sum();
        memoryBytes = accounts.values().stream()
                .mapToLong(each -> each.own.memoryBytes() + each.ofBase.memoryBytes())
                .sum();
    }

    /** A whole block is added more quickly than its rows one by one, since the table can look ahead. */
    private static void add(List<Bytes> blocks, Predicate<RowReader> wanted, RowTable table) {
        blocks.forEach(block -> table.addAll(RowReader.rowsWhere(wanted, block)));
    }

    /** After the last portion: by window, the rows that it cannot bill without their totals. */
    Map<Window, Bytes> undecided() {
        Map<Window, Bytes> undecided = new TreeMap<>();
        accounts.values().stream()
                .filter(account -> account.guard != null)
                .forEach(account -> undecided.put(account.window, undecided(account)));
        undecided.values().removeIf(Bytes::isEmpty);
        return undecided;
    }

    /** With those that pass alone, whose account it must read to add to it. */
    private Bytes undecided(Account account) {
        GuardedRows both = account.guardedRows();
        return new Encoder()
                .putRaw(both.undecided())
                .putRaw(keepsAccount(account.window) ? both.used(both.alone()) : Bytes.EMPTY)
                .bytes();
    }

    /** Where nobody has noted what a row has used, a backfill gets no leeway. */
    private boolean keepsAccount(Window window) {
        return premises.routing().at(window.startS()).clusterVersion() >= ClusterVersion.SECOND;
    }

    /** A bucket with a row that cannot be judged until its window's two sides have caught up. */
    OptionalInt waitingBucket(Map<Window, WindowSoFar> soFar) {
        return accounts.values().stream()
                .filter(account -> account.guard != null
                        && soFar.getOrDefault(account.window, WindowSoFar.EMPTY)
                                        .sides()
                                        .certainty()
                                == GuardedSides.Certainty.NOT_YET)
                .map(account -> new RowReader(account.guardedRows().undecided()))
                .filter(RowReader::next)
                .mapToInt(RowReader::bucket)
                .findFirst();
    }

    /** @param soFar for each window that has {@link #undecided()} rows */
    AdjustmentList finish(Map<Window, WindowSoFar> soFar) {
        List<AdjustmentBlock> result = new ArrayList<>();
        for (Account account : accounts.values()) {
            List<AdjustmentBlock> made = adjustmentsOf(account, soFar.getOrDefault(account.window, WindowSoFar.EMPTY));
            made.forEach(block -> result.addAll(inPieces(block)));
            result.addAll(dropped(account, made));
        }
        return new AdjustmentList(result, leeway);
    }

    /** A distinct row's adjustment lists its members, and readers hold one whole. A row may have any number of adjustments. */
    private static List<AdjustmentBlock> inPieces(AdjustmentBlock block) {
        return block.rows().length() <= MOST_BLOCK_BYTES
                ? List.of(block)
                : Page.pieces(block.rows(), MOST_BLOCK_BYTES).toList().stream()
                        .flatMap(rows -> AdjustmentBlock.backfilled(block.window(), block.version(), rows).stream())
                        .toList();
    }

    /** A recompute must also find the backfills that made no row. */
    private List<AdjustmentBlock> dropped(Account account, List<AdjustmentBlock> made) {
        BucketSet billed = BucketSet.of(made.stream().mapToInt(AdjustmentBlock::bucket));
        return account.buckets.stream()
                .filter(bucket -> !billed.contains(bucket))
                .mapToObj(bucket -> AdjustmentBlock.empty(account.window, bucket, account.version))
                .toList();
    }

    /** After {@link #finish}: what tells control of the first difference that a guard forbids; empty if there is none. */
    Bytes finding() {
        return finding;
    }

    private List<AdjustmentBlock> adjustmentsOf(Account account, WindowSoFar soFar) {
        BackfillPlan.Guard guard = account.guard;
        if (guard == null) {
            return AdjustmentBlock.backfilled(account.window, account.version, account.own.encode());
        }
        GuardedRows both = account.guardedRows();
        GuardedRows.Verdict whole = both.aloneFor(soFar.unaccounted(), both.onTopOf(soFar.sides()));
        if (finding.isEmpty() && whole.found().forbidden() > 0) {
            finding = Json.encode(new Breach(guard.number(), premises.routing().newestNumber(), whole.found()));
        }
        boolean grantsLeeway =
                keepsAccount(account.window) && soFar.sides().certainty() == GuardedSides.Certainty.EXACT;
        GuardedRows.Verdict verdict = grantsLeeway ? whole : both.alone();
        if (keepsAccount(account.window)) {
            leeway.addAll(both.leewayUsed(verdict, soFar));
        }
        Bytes billed = both.billed(verdict).encode();
        List<AdjustmentBlock> made = new ArrayList<>(AdjustmentBlock.backfilled(
                account.window, guard.base().version(), RowReader.rowsWhere(verdict.ofBase(), billed)));
        made.addAll(AdjustmentBlock.backfilled(
                account.window,
                account.version,
                RowReader.rowsWhere(verdict.ofBase().negate(), billed)));
        return made;
    }
}
