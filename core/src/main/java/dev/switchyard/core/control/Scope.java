package dev.switchyard.core.control;

import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Window;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a recompute needs of the retained log.
 *
 * @param needed whether the version has any unsealed window
 * @param gap which windows must stay as they are, if any
 */
record Scope(
        boolean needed,
        @Nullable Long replayAfterS,
        @Nullable String gap) {

    /** For a version's unsealed windows, of which some need a replay, and a log that is whole after {@code keptS}. */
    static Scope of(
            ControlState state, String version, Map<String, Long> sealedS, long keptS, Predicate<Window> replayed) {
        Recomputes known = new Recomputes(state.timeline, state.settings);
        OptionalLong firstS = known.firstUnsealedS(version, sealedS, replayed);
        if (firstS.isEmpty()) {
            return new Scope(known.firstUnsealedS(version, sealedS, any -> true).isPresent(), null, null);
        }
        long afterS = state.timeline.tickBeforeS(firstS.getAsLong());
        long trimmedS = state.timeline.tickBeforeS(keptS + 1) == 0 ? 0 : state.timeline.tickFromS(keptS);
        if (afterS >= trimmedS) {
            return new Scope(true, afterS, null);
        }
        String gap = "%s has unsealed windows from %s, and the log is kept only from %s"
                .formatted(version, Words.time(firstS.getAsLong()), Words.time(trimmedS));
        return new Scope(true, trimmedS < state.timeS() ? trimmedS : null, gap);
    }

    /** Whether it replays any log that the hold does not. */
    boolean startsBefore(LedgerOrder hold) {
        return replayAfterS != null && (hold.replayAfterS() == null || replayAfterS < hold.replayAfterS());
    }

    /** Why a guard's repair might find no log to replay with its base's next build; null if it will. */
    static @Nullable String futureGap(ControlState state, GuardTerms terms, Map<String, Long> sealedS) {
        Recomputes known = new Recomputes(state.timeline, state.settings);
        long logS = state.config.retention().keptLogS(state.settings);
        OptionalLong firstS = known.firstUnsealedS(
                terms.candidate(),
                sealedS,
                window -> known.isGuardedBy(terms, window)
                        && window.startS() <= Math.max(state.logKeptAfterS(), state.settings.sealsAtS(window) - logS));
        return firstS.isEmpty()
                ? null
                : "%s guards %s's windows from %s, and the log does not keep their events until they seal"
                        .formatted(terms.base(), terms.candidate(), Words.time(firstS.getAsLong()));
    }
}
