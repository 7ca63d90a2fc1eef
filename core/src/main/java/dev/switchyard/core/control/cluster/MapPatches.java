package dev.switchyard.core.control.cluster;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Takes the difference between two maps, and applies it again. */
public final class MapPatches {
    private MapPatches() {}

    public static <K, V> NavigableMap<K, V> differing(Map<K, V> older, Map<K, V> newer) {
        NavigableMap<K, V> differing = new TreeMap<>(newer);
        differing.entrySet().removeIf(entry -> entry.getValue().equals(older.get(entry.getKey())));
        return differing;
    }

    public static <K, V> List<K> removed(Map<K, V> older, Map<K, V> newer) {
        return older.keySet().stream()
                .filter(key -> !newer.containsKey(key))
                .sorted()
                .toList();
    }

    public static <K, V> NavigableMap<K, V> overlaid(Map<K, V> older, Map<K, V> differing, List<K> removed) {
        NavigableMap<K, V> all = new TreeMap<>(older);
        all.putAll(differing);
        removed.forEach(all::remove);
        return all;
    }
}
