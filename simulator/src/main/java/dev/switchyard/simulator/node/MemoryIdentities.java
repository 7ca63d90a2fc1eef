package dev.switchyard.simulator.node;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A quick model of an {@link IdentityStore}, with room of its own. A generation that is past {@code lateness} is found only after
 * a search, as if on disk. It is forgotten at once or a little later, so replicas differ.
 */
final class MemoryIdentities implements IdentityStore, IdentityDisk.Saved {
    private static final List<Integer> LONGER_S = List.of(0, 0, 3, 10, 1000);

    private record Print(long high, long low) {}

    private record Generation(
            long lastIndex, long keepThrough, long latestS, long openedAtS, long closedAtS, Set<Print> prints) {}

    private final World world;
    private final LongSupplier inheritedThroughS;
    private final long longerS;
    private final List<Generation> closed = new ArrayList<>();
    private final List<Print> claims = new ArrayList<>();
    private Set<Print> open = new HashSet<>();
    private long coveredIndex = -1;
    private long openLatestS = Long.MIN_VALUE;
    private long forgottenThroughS = Long.MIN_VALUE;
    private long rememberedSinceS;
    private long openedAtS;
    private long served;

    static final class Disk implements IdentityDisk {
        private MemoryIdentities store;

        Disk(World world, LongSupplier inheritedThroughS) {
            store = new MemoryIdentities(world, inheritedThroughS);
        }

        @Override
        public IdentityStore open(@Nullable Saved snapshot, long index, boolean cached) {
            MemoryIdentities stored = snapshot == null
                    ? new MemoryIdentities(store.world, store.inheritedThroughS)
                    : (MemoryIdentities) snapshot;
            store = (cached ? store : stored).through(Long.MAX_VALUE, store.inheritedThroughS);
            return store;
        }

        @Override
        public Saved save(long throughIndex) {
            return store.through(throughIndex, store.inheritedThroughS);
        }
    }

    private MemoryIdentities(World world, LongSupplier inheritedThroughS) {
        this.inheritedThroughS = inheritedThroughS;
        this.world = world;
        longerS = longerS(world);
    }

    /** How much longer than it must a replica remembers. Only such a time can be backfilled. */
    static int longerS(World world) {
        return world.dwellsOnCorrections || world.archives ? 1000 : world.oneOf(LONGER_S);
    }

    /** What a snapshot at that index holds; or, for a later index, what a restart finds on disk. */
    private MemoryIdentities through(long index, LongSupplier inherited) {
        MemoryIdentities copy = new MemoryIdentities(world, inherited);
        closed.stream().filter(generation -> generation.lastIndex <= index).forEach(copy.closed::add);
        copy.coveredIndex = Math.min(index, coveredIndex);
        copy.forgottenThroughS = forgottenThroughS;
        copy.rememberedSinceS = rememberedSinceS;
        return copy;
    }

    @Override
    public boolean covers(long index) {
        return index <= coveredIndex;
    }

    @Override
    public void add(Fingerprints identities, long earliestS, long latestS) {
        for (int i = 0; i < identities.size(); i++) {
            Print print = new Print(identities.high(i), identities.low(i));
            if (!claims.isEmpty() && claims.iterator().next().equals(print)) {
                claims.remove(print);
            } else {
                claims.clear();
            }
            open.add(print);
            openLatestS = Math.max(openLatestS, latestS);
        }
    }

    @Override
    public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
        boolean searches = false;
        for (int i = 0; i < identities.size(); i++) {
            Print print = new Print(identities.high(i), identities.low(i));
            found[i] = open.contains(print);
            for (Generation each : closed) {
                boolean inMemory = each.keepThrough >= served;
                searches |= !inMemory;
                found[i] |= (inMemory || finished != null) && each.prints.contains(print);
            }
        }
        return searches && finished == null ? () -> {} : null;
    }

    @Override
    public void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        for (int i = 0; i < identities.size(); i++) {
            Print print = new Print(identities.high(i), identities.low(i));
            found[i] |= claims.contains(print);
            if (wanted[i] && !found[i]) {
                claims.add(print);
            }
        }
    }

    @Override
    public long heldThroughS(Fingerprints identities, int index) {
        Print print = new Print(identities.high(index), identities.low(index));
        return closed.stream()
                .filter(generation -> generation.prints.contains(print))
                .mapToLong(Generation::latestS)
                .reduce(open.contains(print) ? openLatestS : Long.MIN_VALUE, Math::max);
    }

    @Override
    public void claimAgain(Fingerprints identities) {
        for (int i = 0; i < identities.size(); i++) {
            claims.add(new Print(identities.high(i), identities.low(i)));
        }
    }

    @Override
    public long forgottenThroughS() {
        return Math.max(forgottenThroughS, inheritedThroughS.getAsLong());
    }

    @Override
    public long rememberedSinceS() {
        return rememberedSinceS;
    }

    @Override
    public long inheritedThroughS() {
        return inheritedThroughS.getAsLong();
    }

    @Override
    public long forgottenBeforeS() {
        return closed.isEmpty() ? openedAtS : closed.get(0).openedAtS;
    }

    @Override
    public void dropClaims() {
        claims.clear();
    }

    @Override
    public void closeGeneration(long index, long keepThrough, long logTimeS) {
        if (!covers(index)) {
            if (!open.isEmpty()) {
                closed.add(new Generation(index, keepThrough, openLatestS, openedAtS, logTimeS, open));
            }
            open = new HashSet<>();
            openLatestS = Long.MIN_VALUE;
            coveredIndex = index;
        }
        openedAtS = logTimeS;
    }

    @Override
    public void forget(long servedNow, long logTimeS) {
        served = servedNow;
        for (Generation generation : List.copyOf(closed)) {
            if (generation.keepThrough + longerS < served) {
                forgottenThroughS = Math.max(forgottenThroughS, generation.latestS);
                rememberedSinceS = Math.max(rememberedSinceS, generation.closedAtS);
                closed.remove(generation);
            }
        }
    }

    @Override
    public void olderReleaseStoppedBy(long logTimeS) {}
}
