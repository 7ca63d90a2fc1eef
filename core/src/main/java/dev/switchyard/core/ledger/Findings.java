package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.reply.Finding;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The newest comparisons of guarded windows, kept for operators to see. No decision rests on them. */
final class Findings {
    private static final int WINDOWS_KEPT = 64;
    private static final int LISTED_DIFFERENCES = 100;

    /** Oldest first, at most one for each window and shard. */
    private final List<Finding> parts = new ArrayList<>();
    /** By shard, the number of its newest. */
    private final Map<Integer, Long> newest = new TreeMap<>();

    void add(int shard, Comparison part) {
        take(new Finding(shard, newest(shard) + 1, part));
    }

    /** One that it already has is ignored. */
    void take(Finding found) {
        if (found.number() <= newest(found.shard())) {
            return;
        }
        newest.put(found.shard(), found.number());
        parts.removeIf(old -> old.shard() == found.shard() && old.window().equals(found.window()));
        parts.add(found);
        if (parts.stream().map(Finding::window).distinct().count() > WINDOWS_KEPT) {
            Window oldest = parts.get(0).window();
            parts.removeIf(old -> old.window().equals(oldest));
        }
    }

    long newest(int shard) {
        return newest.getOrDefault(shard, 0L);
    }

    List<Finding> after(long number, int limit) {
        return parts.stream()
                .filter(part -> part.number() > number)
                .limit(limit)
                .toList();
    }

    /** Each over the shards that have spoken of its window. */
    List<Comparison> comparisons() {
        return parts.stream()
                .collect(Collectors.groupingBy(
                        Finding::window, LinkedHashMap::new, Collectors.mapping(Finding::part, Collectors.toList())))
                .values()
                .stream()
                .map(ofWindow -> ofWindow.size() == 1
                        ? ofWindow.get(0)
                        : Differences.join(ofWindow, LISTED_DIFFERENCES).brief())
                .toList();
    }

    void write(Encoder out) {
        out.putList(parts, out::putJson);
        out.putList(newest.entrySet(), shard -> out.putVarint(shard.getKey()).putVarint(shard.getValue()));
    }

    void read(Decoder in) {
        parts.addAll(in.getList(each -> each.getJson(Finding.class)));
        for (int left = in.getInt(); left > 0; left--) {
            newest.put(in.getInt(), in.getVarint());
        }
    }
}
