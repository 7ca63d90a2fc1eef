package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.storage.refusal.RefusalReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One log's list as its readers see it: by key, each identity once. */
record IndexedList(RefusalReader records, RefusalIndex index, RefusalKeys keys, long forgottenS) {
    /** Marking costs a read of each billed event, so after a longer gap it is left to the pages that meet them. */
    private static final long MOST_MARKED_BYTES = 4 << 20;

    void catchUp() throws IOException {
        long from = Math.max(index.end(), records.start());
        index.catchUp(records, keys);
        while (from < records.end() && records.end() - from <= MOST_MARKED_BYTES) {
            Bytes added = records.recordsFrom(from);
            from += added.length();
            LongStream.Builder ranks = LongStream.builder();
            for (Decoder in = new Decoder(added); in.hasMore(); ) {
                Refusal refusal = Refusal.read(in);
                if (refusal.isSettled()) {
                    ranks.add(RefusalKeys.rank(keys.of(refusal)));
                }
            }
            for (long rank : ranks.build().distinct().toArray()) {
                markIfBilled(rank, withRank(rank));
            }
        }
    }

    /** A question can be about an earlier place in the log than the index has reached, and then misses some of a rank's records. */
    private void markIfBilled(long rank, Map<byte[], Standing> all) {
        if (records.end() == index.end() && all.values().stream().allMatch(each -> each.refusal.isSettled())) {
            index.markBilled(rank);
        }
    }

    RefusalPage page(RefusalQuery query) throws IOException {
        byte[] prefix = keys.prefix(query.tenant());
        byte[] after = query.after();
        long first = Math.max(RefusalKeys.firstRank(prefix), after == null ? 0 : RefusalKeys.rank(after));
        long last = RefusalKeys.lastRank(prefix);
        List<RefusalPage.Entry> entries = new ArrayList<>();
        byte[] readTo = null;
        int listed = 0;
        long bytes = 0;
        for (long rank = index.rankFrom(first); rank <= last; rank = index.rankFrom(rank + 1)) {
            Map<byte[], Standing> all = withRank(rank);
            markIfBilled(rank, all);
            for (Map.Entry<byte[], Standing> found : all.entrySet()) {
                byte[] key = found.getKey();
                if (after != null && RefusalKeys.ORDER.compare(key, after) <= 0) {
                    continue;
                }
                if (listed >= query.maxEntries() || bytes >= query.maxBytes()) {
                    return new RefusalPage(entries, readTo, records.dropped());
                }
                readTo = key;
                bytes += found.getValue().readBytes;
                if (Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
                    entries.add(new RefusalPage.Entry(key, found.getValue().refusal));
                    listed += found.getValue().refusal.isSettled() ? 0 : 1;
                }
            }
        }
        return new RefusalPage(entries, null, records.dropped());
    }

    /** @param wanted is given a candidate, and the record that tells how its identity stands, if there is one */
    List<Refusal> select(List<Refusal> candidates, BiPredicate<Refusal, Optional<Refusal>> wanted) throws IOException {
        List<Refusal> selected = new ArrayList<>();
        for (Refusal candidate : candidates) {
            byte[] key = keys.of(candidate);
            Standing standing = withRank(RefusalKeys.rank(key)).get(key);
            if (wanted.test(candidate, Optional.ofNullable(standing).map(Standing::refusal))) {
                selected.add(candidate);
            }
        }
        return selected;
    }

    ListCheck check() {
        return index.checkBefore(records.end());
    }

    /** See {@link dev.switchyard.server.late.LateHost#lookUpInList}. */
    long clearBeforeS(EventReader event) throws IOException {
        byte[] key = keys.of(event);
        long[] positions = index.positionsOf(RefusalKeys.rank(key));
        for (int i = positions.length - 1; i >= 0; i--) {
            Refusal found = at(positions[i]);
            long clearBeforeS = found == null ? ListCheck.UNKNOWN_S : check().clearBeforeS(found, positions[i]);
            if (found != null
                    && clearBeforeS != ListCheck.UNKNOWN_S
                    && found.decoded().timeNanos() == event.timeNanos()
                    && Arrays.equals(keys.of(found), key)) {
                // No check has looked at a settled one. Earlier records are settled if this one is.
                return isBilled(found) ? ListCheck.UNKNOWN_S : clearBeforeS;
            }
        }
        return ListCheck.UNKNOWN_S;
    }

    private @Nullable Refusal at(long position) throws IOException {
        return position >= records.start() && position < records.end() ? records.at(position) : null;
    }

    /** It stops at the first settlement, since an identity can have very many. */
    boolean isBilled(Refusal late) throws IOException {
        if (index.isEmpty()) {
            return false;
        }
        byte[] key = keys.of(late);
        for (long position : index.positionsOf(RefusalKeys.rank(key))) {
            Refusal found = at(position);
            if (found != null
                    && found.isSettled()
                    && found.supersedes(late, forgottenS)
                    && Arrays.equals(keys.of(found), key)) {
                return true;
            }
        }
        return false;
    }

    /** @param readBytes of all the identity's records, since a sender may have repeated it very often */
    private record Standing(Refusal refusal, long readBytes) {
        Standing then(Standing next, long forgottenS) {
            return new Standing(Refusal.standing(refusal, next.refusal, forgottenS), readBytes + next.readBytes);
        }
    }

    private Map<byte[], Standing> withRank(long rank) throws IOException {
        Map<byte[], Standing> byKey = new TreeMap<>(RefusalKeys.ORDER);
        ListCheck check = check();
        // Once the list is checked, a record's flag says whether it can be billed.
        long unbillableS = check.equals(ListCheck.NONE) ? forgottenS : Long.MIN_VALUE;
        for (long position : index.positionsOf(rank)) {
            Refusal stored = at(position);
            if (stored != null) {
                boolean lost = check.hasLost(stored, position) && !stored.hasBillableTime(forgottenS);
                Refusal refusal = lost ? stored.doubted() : stored;
                Standing alone = new Standing(
                        refusal, RefusalKeys.LENGTH + refusal.event().length());
                byKey.merge(keys.of(refusal), alone, (earlier, later) -> earlier.then(later, unbillableS));
            }
        }
        return byKey;
    }
}
