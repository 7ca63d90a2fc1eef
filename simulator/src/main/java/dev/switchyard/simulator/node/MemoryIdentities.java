package dev.switchyard.simulator.node;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.core.partition.IdentityStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An {@link IdentityStore} that forgets at the first moment that it may. */
public final class MemoryIdentities implements IdentityStore {
    private record Print(long high, long low) {}

    private record Generation(long lastIndex, long keepThrough, long latestS, Set<Print> prints) {}

    private final List<Generation> closed = new ArrayList<>();
    private final Set<Print> claims = new LinkedHashSet<>();
    private Set<Print> open = new HashSet<>();
    private long coveredIndex = -1;
    private long openLatestS = Long.MIN_VALUE;
    private long forgottenThroughS = Long.MIN_VALUE;

    /** What a snapshot at that index holds; or, for a later index, what a restart finds on disk. */
    MemoryIdentities through(long index) {
        MemoryIdentities copy = new MemoryIdentities();
        closed.stream().filter(generation -> generation.lastIndex <= index).forEach(copy.closed::add);
        copy.coveredIndex = Math.min(index, coveredIndex);
        copy.forgottenThroughS = forgottenThroughS;
        return copy;
    }

    @Override
    public boolean covers(long index) {
        return index <= coveredIndex;
    }

    @Override
    public void add(Fingerprints identities, long earliestS, long latestS) {
        openLatestS = Math.max(openLatestS, latestS);
        for (int i = 0; i < identities.size(); i++) {
            Print print = new Print(identities.high(i), identities.low(i));
            if (!claims.isEmpty() && claims.iterator().next().equals(print)) {
                claims.remove(print);
            } else {
                claims.clear();
            }
            open.add(print);
        }
    }

    @Override
    public void findOrClaim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        for (int i = 0; i < identities.size(); i++) {
            Print print = new Print(identities.high(i), identities.low(i));
            found[i] = claims.contains(print)
                    || open.contains(print)
                    || closed.stream().anyMatch(each -> each.prints.contains(print));
            if (wanted[i] && !found[i]) {
                claims.add(print);
            }
        }
    }

    @Override
    public long forgottenThroughS() {
        return forgottenThroughS;
    }

    @Override
    public void dropClaims() {
        claims.clear();
    }

    @Override
    public void closeGeneration(long index, long keepThrough) {
        if (!covers(index)) {
            closed.add(new Generation(index, keepThrough, openLatestS, open));
            openLatestS = Long.MIN_VALUE;
            open = new HashSet<>();
            coveredIndex = index;
        }
    }

    @Override
    public void forget(long served) {
        for (Generation generation : closed) {
            if (generation.keepThrough < served && !generation.prints.isEmpty()) {
                forgottenThroughS = Math.max(forgottenThroughS, generation.latestS);
            }
        }
        closed.removeIf(generation -> generation.keepThrough < served);
    }
}
