package dev.switchyard.core.level;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.ConfirmedLevels;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says that some cells may lack a level's change, so that later windows may begin with a wrong one. A lost start has no
 * known key, so no event can end that. Only a restatement of the cells does, or {@link ConfirmedLevels}.
 *
 * @param lostUntilS a key that is sent again with this time or a later one is right
 * @param untilS windows that start then or later are beyond this doubt
 * @param toResend the span of all open doubts, since one confirmation ends them all
 */
public record LevelDoubt(Cells lost, long lostUntilS, long untilS, String cause, Window toResend) {
    private static final long OPEN = Long.MAX_VALUE;

    public LevelDoubt(Cells lost, long lostUntilS, long untilS, String cause) {
        this(
                lost,
                lostUntilS,
                untilS,
                cause,
                between(lost.any() ? Math.max(0, lost.span().startS()) : lostUntilS, lostUntilS));
    }

    private static Window between(long fromS, long toS) {
        return new Window(toS - fromS, fromS);
    }

    /** Whichever of them an operator is shown, its way on covers the others too. */
    static List<LevelDoubt> withOneAdvice(List<LevelDoubt> doubts) {
        return doubts.stream()
                .filter(LevelDoubt::isOpen)
                .map(LevelDoubt::toResend)
                .reduce((one, other) ->
                        between(Math.min(one.startS(), other.startS()), Math.max(one.endS(), other.endS())))
                .map(all -> doubts.stream()
                        .map(doubt -> new LevelDoubt(doubt.lost, doubt.lostUntilS, doubt.untilS, doubt.cause, all))
                        .toList())
                .orElse(doubts);
    }

    static LevelDoubt ofLoss(Era lost, Era next, List<ConfirmedLevels> confirmed, Settings settings) {
        long unsealedS = Math.min(lost.timeS(), lost.sealedThroughS()) - LevelHistory.sealDelayS(settings) + 1;
        return new LevelDoubt(
                Cells.overlapping(unsealedS, next.completeFromS(), settings.windowsS(), Tenants.ALL),
                next.completeFromS(),
                confirmed.stream()
                        .mapToLong(ConfirmedLevels::fromS)
                        .filter(fromS -> fromS >= next.completeFromS())
                        .reduce(OPEN, Math::min),
                "a cluster was lost after its backup of " + Instant.ofEpochSecond(lost.timeS()));
    }

    static Stream<LevelDoubt> ofFlaw(Flaw flaw, List<ConfirmedLevels> confirmed) {
        Stream.Builder<LevelDoubt> parts = Stream.builder();
        Cells left = flaw.cells();
        for (ConfirmedLevels word : Stream.concat(confirmed.stream(), Stream.of(new ConfirmedLevels(OPEN, left)))
                .sorted(Comparator.comparingLong(ConfirmedLevels::fromS))
                .toList()) {
            Cells part = left.intersection(word.flawed());
            if (part.any()) {
                parts.add(new LevelDoubt(
                        part, part.span().endS(), word.fromS(), flaw.with(part).describe()));
                left = left.minus(part);
            }
        }
        return parts.build();
    }

    /** Without the windows before that time, which held no level. */
    LevelDoubt since(long firstS, Settings settings) {
        Cells later = Cells.overlapping(firstS, lostUntilS, settings.windowsS(), Tenants.ALL);
        return new LevelDoubt(lost.intersection(later), lostUntilS, untilS, cause);
    }

    /** Whether it holds for all windows to come. */
    public boolean isOpen() {
        return untilS == OPEN;
    }

    /** No earlier window of that size is lost, or depends on one that is. */
    public Window first(long sizeS) {
        return Window.containing(
                sizeS,
                lost.runs().stream()
                        .mapToLong(run -> run.sizeS() > sizeS ? run.window(0).endS() : run.fromS())
                        .min()
                        .orElseThrow());
    }

    /** With the way on. */
    public String describe() {
        String doubt = "a level may be wrong until its key's next event, since " + cause;
        return isOpen()
                ? ("%s. For right levels in later spans, send the present one of each key that has had an event since %s, or"
                                + " has been backfilled or restated since then with any earlier time (0 if it has"
                                + " stopped), with a time from %s on, and then run `switchyard confirm-levels TIME`")
                        .formatted(
                                doubt, Instant.ofEpochSecond(toResend.startS()), Instant.ofEpochSecond(toResend.endS()))
                : doubt + ". Levels are confirmed from " + Instant.ofEpochSecond(untilS) + " on";
    }
}
