package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import org.jspecify.annotations.Nullable;

/** Puts one run at a time through the screen and the tail, and then makes its claims. */
final class Screening {
    private final Screens screens;
    private final Tail tail;
    /** Of the identities in the last run that the screen let through. */
    private int[] suspects = new int[0];

    private int suspectCount;
    private long firstLink;
    /** Null unless claims may follow. */
    private @Nullable Chains linkedIn;

    Screening(Screens screens, Tail tail) {
        this.screens = screens;
        this.tail = tail;
    }

    /**
     * Finds the identities that are in the tail. It lists the places of the others that the screen lets through, and
     * returns how many they are.
     *
     * @param beforeClaims whether {@link #claim} may follow. The screen then takes in the whole run, since one that holds
     *     too much is only slower.
     */
    int screen(Fingerprints identities, boolean[] found, boolean beforeClaims, int[] places) {
        Chains index = screens.ready();
        index.reserve(2 * identities.size());
        firstLink = index.end();
        suspects = suspects.length <= identities.size() ? new int[2 * identities.size() + 1] : suspects;
        suspectCount = 0;
        for (int from = 0; from < identities.size(); from += Screen.BATCH) {
            int until = Math.min(identities.size(), from + Screen.BATCH);
            int listed = suspectCount;
            suspectCount = index.screen().suspects(identities, from, until, beforeClaims, suspects, listed);
            if (beforeClaims) {
                suspects[suspectCount] = until;
                index.linkNew(identities, from, until, suspects, listed);
            }
        }
        linkedIn = beforeClaims ? index : null;
        int count = 0;
        for (int k = 0; k < suspectCount; k++) {
            int i = suspects[k];
            found[i] = found[i] || index.contains(identities.high(i), (int) identities.low(i));
            places[count] = i;
            count += found[i] ? 0 : 1;
        }
        return count;
    }

    /** An identity that comes twice in a run is a suspect the second time, so the claims before each are made first. */
    void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        Chains index = linkedIn;
        if (index == null || !screens.uses(index) || index.end() != firstLink + identities.size()) {
            throw new IllegalStateException("a claim must follow a look-up that has answered");
        }
        linkedIn = null;
        long before = tail.end();
        int from = 0;
        for (int k = 0; k < suspectCount; k++) {
            int i = suspects[k];
            if (!found[i]) {
                claim(identities, from, i, wanted, found, index);
                from = i;
                found[i] = index.containsFrom(firstLink, identities.high(i), (int) identities.low(i));
                if (wanted[i] && !found[i]) {
                    index.link(identities.high(i), tail.end());
                }
            }
        }
        claim(identities, from, identities.size(), wanted, found, index);
        if (tail.end() > before) {
            screens.lead();
        }
    }

    private void claim(Fingerprints identities, int from, int until, boolean[] wanted, boolean[] found, Chains index) {
        Decoded claims = tail.unsorted();
        long origin = tail.end() - claims.size;
        int end = claims.extend(until - from);
        long[] highs = claims.highs;
        int[] lows = claims.lows;
        for (int i = from; i < until; i++) {
            highs[end] = identities.high(i);
            lows[end] = (int) identities.low(i);
            index.place(firstLink + i, origin + end);
            end += wanted[i] && !found[i] ? 1 : 0;
        }
        claims.size = end;
    }
}
