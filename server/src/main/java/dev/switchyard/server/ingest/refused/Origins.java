package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Placement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the ring of node names. A refusal belongs on the first three keepers from the name of the node that made it,
 * whether or not that node still exists.
 *
 * @param after the name before the stretch; if it is {@code last}, the stretch is the whole ring
 */
record Origins(String after, String last) {
    static final Origins ALL = new Origins("", "");

    /** Those whose refusals belong on a node; null if it is no keeper. */
    static @Nullable Origins keptBy(String node, List<Member> keepers) {
        if (keepers.stream().noneMatch(keeper -> keeper.name().equals(node))) {
            return null;
        }
        List<Member> others = following(node, keepers);
        return others.size() < Placement.REPLICAS
                ? ALL
                : new Origins(others.get(others.size() - Placement.REPLICAS).name(), node);
    }

    /** The other keepers, which come in the order of their names, once round the ring from a node. */
    static List<Member> following(String node, List<Member> keepers) {
        return Stream.concat(
                        keepers.stream().filter(keeper -> keeper.name().compareTo(node) > 0),
                        keepers.stream().filter(keeper -> keeper.name().compareTo(node) < 0))
                .toList();
    }

    boolean contains(String origin) {
        boolean pastStart = origin.compareTo(after) > 0;
        boolean beforeEnd = origin.compareTo(last) <= 0;
        return after.compareTo(last) < 0 ? pastStart && beforeEnd : pastStart || beforeEnd;
    }
}
