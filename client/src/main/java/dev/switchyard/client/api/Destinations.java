package dev.switchyard.client.api;

import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The nodes that take a tenant's events at the least cost. It is only advice: every node takes any event.
 *
 * @param groups each is the {@code host:port} of the nodes that lead one set of logs
 * @param groupOfBucket each bucket's place in {@code groups}
 */
public record Destinations(List<List<String>> groups, List<Integer> groupOfBucket) {
    public static Destinations of(Partitioner partitioner, IntFunction<List<String>> nodesOfLog) {
        Map<List<Integer>, Integer> places = new LinkedHashMap<>();
        List<Integer> groupOfBucket = new ArrayList<>();
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            groupOfBucket.add(places.computeIfAbsent(partitioner.logsOf(bucket), logs -> places.size()));
        }
        List<List<String>> groups = places.keySet().stream()
                .map(logs -> logs.stream()
                        .flatMap(log -> nodesOfLog.apply(log).stream())
                        .distinct()
                        .toList())
                .toList();
        return new Destinations(groups, groupOfBucket);
    }

    public List<String> nodesOf(int bucket) {
        return groups.get(groupOfBucket.get(bucket));
    }
}
