package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.function.Predicate;

/** The log that nodes keep for guards' unsealed windows, and that a repair counts on. It holds until the next epoch. */
public final class GuardedLog {
    /** A guard's windows start from one time, and the last of them is due to seal at the other. */
    private record Guarded(long fromS, long endsAtS) {}

    private final Settings settings;
    private final List<Guarded> guards;

    public GuardedLog(Recomputes known, Predicate<GuardTerms> counted) {
        settings = known.settings();
        guards = known.guards().stream()
                .filter(counted)
                .map(terms -> windowsOf(terms, known))
                .toList();
    }

    /** The log after this time stays, once every window that is due by that tick has sealed; the greatest value if none does. */
    public long afterS(long sealedThroughS, Timeline timeline) {
        long unsealedFromS = Window.containing(
                        settings.largestS(), sealedThroughS - Math.max(settings.latenessS(), settings.graceS()))
                .startS();
        return guards.stream()
                .filter(guard -> sealedThroughS < guard.endsAtS())
                .mapToLong(guard -> Math.max(guard.fromS(), unsealedFromS))
                // A replay starts from a tick, which after an outage is long before its first window.
                .map(startS -> startS > timeline.timeS() ? startS - 1 : timeline.tickBeforeS(startS))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static Guarded windowsOf(GuardTerms terms, Recomputes recomputes) {
        List<Epoch> epochs = recomputes.timeline().routing().epochs().stream()
                .filter(epoch -> !epoch.buckets(terms.baseLane()).isEmpty())
                .toList();
        boolean goesOn = epochs.contains(recomputes.timeline().routing().newest());
        return new Guarded(epochs.get(0).effectiveFromS(), goesOn ? Long.MAX_VALUE : recomputes.endsAtS(terms));
    }
}
