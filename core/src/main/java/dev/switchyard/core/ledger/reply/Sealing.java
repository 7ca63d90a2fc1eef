package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What keeps complete windows from sealing.
 *
 * @param sealedS by version, the tick through which it lets its windows seal
 * @param holds for each version whose windows are being recomputed, {@code sealedS} as it was when that began
 * @param comparisons the newest ones of guarded windows, oldest first
 */
public record Sealing(
        Map<String, Long> sealedS,
        Map<String, Map<String, Long>> holds,
        List<Breach> breaches,
        List<Comparison> comparisons) {

    /** With the last difference that a backfill has shown, which holds no window back but calls for the same repair. */
    public Sealing withBackfill(Bytes finding) {
        if (finding.isEmpty()) {
            return this;
        }
        List<Breach> all = new ArrayList<>(breaches);
        all.add(Json.decode(finding, Breach.class));
        return new Sealing(sealedS, holds, all, comparisons);
    }

    /**
     * With what a lost cluster had sealed. A restored ledger's cursors begin in the past, but a guard of those windows is over, and
     * no recompute reaches them.
     */
    public Sealing after(Map<String, Long> lostS, Map<String, Map<String, Long>> lostHolds) {
        Map<String, Long> raisedS = new TreeMap<>(sealedS);
        raisedS.replaceAll((version, ownS) -> Math.max(ownS, throughS(lostS, lostHolds)));
        Map<String, Map<String, Long>> held = new TreeMap<>(holds);
        held.replaceAll((version, ownS) -> sealedByEither(version, ownS, sealedOf(version, lostS, lostHolds)));
        return new Sealing(raisedS, held, breaches, comparisons);
    }

    /** Exact for the version's own windows, each of which it shares with at most one partner. */
    private static Map<String, Long> sealedByEither(String version, Map<String, Long> ownS, Map<String, Long> lostS) {
        ToLongBiFunction<Map<String, Long>, String> sharedS = (byVersion, partner) ->
                Math.min(byVersion.getOrDefault(version, 0L), byVersion.getOrDefault(partner, Long.MAX_VALUE));
        Map<String, Long> eitherS = new TreeMap<>(ownS);
        if (ownS.keySet().stream()
                .anyMatch(partner -> sharedS.applyAsLong(ownS, partner) < sharedS.applyAsLong(lostS, partner))) {
            eitherS.replaceAll((partner, same) ->
                    Math.max(sharedS.applyAsLong(ownS, partner), sharedS.applyAsLong(lostS, partner)));
        }
        return eitherS;
    }

    /** As {@link #sealedS}, and exact for one version's windows, which a partner's hold may keep from sealing too. */
    public Map<String, Long> sealedOf(String version) {
        return sealedOf(version, sealedS, holds);
    }

    /** A window has at most two owners. */
    public static Map<String, Long> sealedOf(
            String version, Map<String, Long> sealedS, Map<String, Map<String, Long>> holds) {
        Map<String, Long> own = new TreeMap<>(sealedS);
        holds.forEach((partner, heldS) -> own.merge(partner, heldS.getOrDefault(version, 0L), Math::min));
        return holds.getOrDefault(version, own);
    }

    /**
     * The one rule for whether a window has sealed. An owner that is being recomputed allows only what every owner had
     * allowed when that began.
     *
     * @param sealedS as {@link #sealedS}
     * @param holds as {@link #holds}
     */
    public static boolean isSealed(
            Window window,
            ToLongFunction<String> sealedS,
            Map<String, Map<String, Long>> holds,
            Routing routing,
            Settings settings) {
        long sealsAtS = settings.sealsAtS(window);
        return routing.at(window.startS()).owners().keySet().stream().allMatch(owner -> {
            Map<String, Long> held = holds.get(owner);
            return held == null ? sealedS.applyAsLong(owner) >= sealsAtS : covers(held, window, routing, settings);
        });
    }

    /** By {@link #isSealed}, every window that is due by this tick has sealed, whoever owns it. */
    public static long throughS(Map<String, Long> sealedS, Map<String, Map<String, Long>> holds) {
        return Stream.concat(Stream.of(sealedS), holds.values().stream())
                .flatMap(byVersion -> byVersion.values().stream())
                .min(Long::compare)
                .orElse(0L);
    }

    /** The start of the first of the largest windows that was not due to seal by that tick. */
    public static long firstUnsealedS(long throughS, Settings settings) {
        return Window.containing(settings.largestS(), throughS - Math.max(settings.latenessS(), settings.graceS()))
                .startS();
    }

    /** Whether all of the window's owners let it seal. */
    public static boolean covers(Map<String, Long> sealedS, Window window, Routing routing, Settings settings) {
        return routing.allOwnersLetSeal(window, sealedS, settings);
    }
}
