package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.storage.refusal.RefusalReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** One log's list as its readers see it: by key, each identity once. */
record IndexedList(RefusalReader records, RefusalIndex index, RefusalKeys keys, long forgottenS) {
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
            for (Map.Entry<byte[], Standing> found : withRank(rank).entrySet()) {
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

    long unsettledInOldestFile() throws IOException {
        long count = 0;
        Bytes oldest = records.start() < records.end() ? records.recordsFrom(records.start()) : Bytes.EMPTY;
        for (Decoder in = new Decoder(oldest); in.hasMore(); ) {
            Refusal refusal = Refusal.read(in);
            count += refusal.isSettled() || (!index.isEmpty() && isSettled(keys.of(refusal))) ? 0 : 1;
        }
        return count;
    }

    /** It stops at the first settlement, since an identity can have very many. */
    private boolean isSettled(byte[] key) throws IOException {
        for (long position : index.positionsOf(RefusalKeys.rank(key))) {
            Refusal found = position >= records.start() && position < records.end() ? records.at(position) : null;
            if (found != null && found.isSettled() && Arrays.equals(keys.of(found), key)) {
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
        for (long position : index.positionsOf(rank)) {
            if (position >= records.start() && position < records.end()) {
                Refusal refusal = records.at(position);
                Standing alone = new Standing(
                        refusal, RefusalKeys.LENGTH + refusal.event().length());
                byKey.merge(keys.of(refusal), alone, (earlier, later) -> earlier.then(later, forgottenS));
            }
        }
        return byKey;
    }
}
