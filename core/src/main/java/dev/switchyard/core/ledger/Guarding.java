package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Breach;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.revision.ReplacementEnd;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;

/** All that a group of the ledger does to keep a bad version's rows from sealing: it compares them, and replaces them. */
final class Guarding {
    /** A report must fit a log entry. The rest follow in the next one. */
    private static final int MAX_FINDINGS_REPORTED = 2;

    private record Stored(Map<String, Map<String, Long>> holds, Map<Integer, List<Breach>> reported) {}

    private final Progress progress;
    private final Findings findings = new Findings();
    private final GuardedWindows guarded;
    private final Replacements replacements;
    /** On the root, by shard. */
    private final Map<Integer, List<Breach>> reported = new TreeMap<>();

    Guarding(Settings settings, Progress progress, RowSpace space, WindowBook book, BaseRows baseRows) {
        this.progress = progress;
        guarded = new GuardedWindows(settings, progress, space, findings, baseRows);
        replacements = new Replacements(settings, progress, space, book, guarded);
    }

    /** Call it once for each epoch, after {@link Progress} has it. */
    void addEpoch(Epoch epoch) {
        if (!progress.isRoot()) {
            guarded.addEpoch(epoch);
        }
        if (epoch.order() != null) {
            replacements.obey(epoch.number(), epoch.order());
        }
    }

    /** See {@link Replacements#cutShortBy}. */
    Optional<ReplacementEnd> cutShortBy(Epoch epoch) {
        return Optional.ofNullable(epoch.order()).flatMap(replacements::cutShortBy);
    }

    void tick(long tickS) {
        replacements.tick(tickS);
        guarded.forgetFinished(replacements.keepsGuards() ? progress.sealedThroughS() : progress.allSealedS());
    }

    boolean isOutdated(Commit chunk) {
        return replacements.isOutdated(chunk);
    }

    Map<String, String> leastBuilds() {
        return replacements.leastBuilds();
    }

    OptionalLong recomputedThroughS(String version) {
        return replacements.gatheredThroughS(version);
    }

    /** It does so until the entry after the one that seals it. */
    boolean holds(Window window) {
        return guarded.windows().contains(window);
    }

    /** Of a window that is not sealed, or that it holds. Any thread may get them. */
    Supplier<GuardedSides> sides(Window window, Bytes wanted) {
        GuardTerms terms = progress.hasOpened(window)
                ? progress.routing().at(window.startS()).guard()
                : null;
        long replacedS = terms == null ? -1 : replacements.replacedThroughS(terms.candidate());
        boolean isBeingReplaced = replacedS >= 0 && replacedS != Long.MAX_VALUE;
        return Objects.requireNonNullElse(
                terms == null || isBeingReplaced ? null : guarded.sides(window, terms, wanted),
                () -> GuardedSides.none(GuardedSides.Certainty.NOT_YET));
    }

    /** Takes any lane's rows for one window. */
    void add(Window window, Commit commit, Share rows) {
        switch (commit.lane().role()) {
            case OWNER -> {
                guarded.add(window, commit, rows);
                replacements.add(window, commit, rows);
            }
            case GUARD -> guarded.add(window, commit, rows);
            case REPLAY, GUARD_REPLAY -> replacements.addReplayed(window, commit, rows);
            case SHADOW, CLEARANCE -> {}
        }
    }

    /** Call it after cursors move, and before windows follow them. Returns as {@link Replacements#settle} does. */
    List<LedgerOrder> settle() {
        List<LedgerOrder> carriedOut = replacements.settle();
        guarded.settle(replacements::replacedThroughS);
        return carriedOut;
    }

    /** On a shard: what the root has yet to hear. */
    ShardReport.Guarded report(long afterFinding) {
        return new ShardReport.Guarded(guarded.breaches(), findings.after(afterFinding, MAX_FINDINGS_REPORTED));
    }

    /** On the root. */
    void take(int shard, ShardReport.Guarded report) {
        reported.put(shard, report.breaches());
        report.findings().forEach(findings::take);
    }

    long newestFinding(int shard) {
        return findings.newest(shard);
    }

    Sealing sealing() {
        List<Breach> breaches = progress.isRoot()
                ? reported.values().stream().flatMap(List::stream).toList()
                : guarded.breaches();
        return new Sealing(progress.sealedS(), new TreeMap<>(progress.holds()), breaches, findings.comparisons());
    }

    void write(Encoder out) {
        out.putJson(new Stored(progress.holds(), reported));
        findings.write(out);
        guarded.write(out);
        replacements.write(out);
    }

    void read(Decoder in) {
        Stored stored = in.getJson(Stored.class);
        progress.holds().putAll(stored.holds);
        reported.putAll(stored.reported);
        findings.read(in);
        guarded.read(in);
        replacements.read(in);
    }
}
