package dev.switchyard.core.level;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the newest of each scope and time on the heap, for the simulator and for tests. */
public final class HeapCheckpoints implements LevelCheckpoints {
    private final Map<Scope, NavigableMap<Long, Stored>> byScope = new HashMap<>();

    @Override
    public synchronized @Nullable Stored find(Scope scope, long latestS, long mostBytes) {
        return byScope.getOrDefault(scope, new TreeMap<>()).headMap(latestS, true).descendingMap().values().stream()
                .filter(stored -> stored.bytes() <= mostBytes)
                .findFirst()
                .orElse(null);
    }

    private synchronized void keep(Scope scope, Stored stored) {
        byScope.computeIfAbsent(scope, first -> new TreeMap<>()).put(stored.atS(), stored);
    }

    @Override
    public Writer create(Scope scope, long atS, Corrected corrected) {
        Encoder all = new Encoder();
        return new Writer() {
            @Override
            public void append(Bytes block) {
                all.putRaw(block);
            }

            @Override
            public void finish() {
                keep(scope, new Stored(atS, corrected, all.size(), visitor -> visitor.accept(all.bytes())));
            }

            @Override
            public void close() {}
        };
    }
}
