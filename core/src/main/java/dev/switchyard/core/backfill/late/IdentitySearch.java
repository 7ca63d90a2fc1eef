package dev.switchyard.core.backfill.late;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.core.partition.LoggedEvents;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One turn of a search of one log's past for some identities, with whatever times. It finds all that a store would have: accepted
 * and backfilled events, renewals, and what a restore brought.
 */
public final class IdentitySearch implements LoggedEvents {
    private final Bytes events;
    private final IdentityKey key;
    private final long fromS;
    private final long untilS;
    private final Wanted wanted;
    private final Map<KeySeeds, Wanted> underOtherKeys = new HashMap<>();
    private final Fingerprints seen = new Fingerprints();
    private final BitSet found = new BitSet();
    private final LateMessages.SearchAnswer.Builder answer = LateMessages.SearchAnswer.newBuilder();

    /** The 96 bits that a store keeps. */
    private record Print(long high, int low) {}

    private final class Wanted {
        private static final int SIEVE_MASK = (1 << 20) - 1;

        private final Map<Print, List<Integer>> indexes = new HashMap<>();
        /** Nearly all that is read is not wanted, and is passed over with no allocation. */
        private final BitSet sieve = new BitSet();

        Wanted(IdentityKey under) {
            Fingerprints all = fingerprints(events, under);
            for (int i = 0; i < all.size(); i++) {
                indexes.computeIfAbsent(new Print(all.high(i), (int) all.low(i)), print -> new ArrayList<>())
                        .add(i);
                sieve.set((int) all.high(i) & SIEVE_MASK);
            }
        }

        void findAmong(Fingerprints list) {
            for (int i = 0; i < list.size(); i++) {
                if (sieve.get((int) list.high(i) & SIEVE_MASK)) {
                    indexes.getOrDefault(new Print(list.high(i), (int) list.low(i)), List.of())
                            .forEach(found::set);
                }
            }
            list.clear();
        }
    }

    public IdentitySearch(Bytes events, IdentityKey key, long fromS, long untilS) {
        this.events = events;
        this.key = key;
        this.fromS = fromS;
        this.untilS = untilS;
        wanted = new Wanted(key);
        answer.setReachedS(fromS);
    }

    public static Fingerprints fingerprints(Bytes run, IdentityKey key) {
        Fingerprints all = new Fingerprints();
        new ScannedRun(key).scan(run, all);
        return all;
    }

    public long fromS() {
        return fromS;
    }

    public long untilS() {
        return untilS;
    }

    public BucketSet buckets() {
        IntStream.Builder buckets = IntStream.builder();
        for (EventReader event = new EventReader(events); event.next(); ) {
            buckets.add(event.bucket());
        }
        return BucketSet.of(buckets.build());
    }

    @Override
    public void events(long loggedS, boolean backfilled, BlockReader logged) {
        if (loggedS >= fromS) {
            logged.fingerprintAll(key, seen);
            wanted.findAmong(seen);
        }
    }

    public void carried(CarriedIdentities identities) {
        for (KeySeeds seeds : identities.keys()) {
            identities.addTo(seen);
            underOtherKeys
                    .computeIfAbsent(seeds, other -> new Wanted(new IdentityKey(other.high(), other.low())))
                    .findAmong(seen);
        }
    }

    /** Takes the log's next entry. */
    public void read(LogWalk walk, long index, Bytes bytes) {
        PartitionEntry entry = PartitionEntry.decode(bytes);
        boolean valid = walk.read(index, entry, this);
        if (entry instanceof PartitionEntry.Barrier barrier && barrier.arrival() != null) {
            carried(barrier.arrival().identities());
        } else if (valid
                && entry instanceof PartitionEntry.Batch batch
                && !batch.renewed().isEmpty()) {
            seen.setTo(batch.renewed());
            wanted.findAmong(seen);
        }
        reach(walk.timeS());
    }

    /** Says that it has been given all that was logged before this time. */
    public void reach(long loggedS) {
        answer.setReachedS(Math.max(answer.getReachedS(), loggedS));
    }

    public boolean hasAdvanced() {
        return answer.getReachedS() > fromS;
    }

    public boolean isDone() {
        return answer.getReachedS() >= untilS;
    }

    /** Says that the log has no more just now. */
    public void end() {
        answer.setEnded(true);
    }

    /** Says that its start is gone. */
    public void keptOnlyFrom(long loggedS) {
        answer.setKeptFromS(Math.max(fromS + 1, loggedS));
    }

    public LateMessages.SearchAnswer answer() {
        found.stream().forEach(answer::addFound);
        return answer.setEnded(answer.getEnded() || isDone()).build();
    }
}
