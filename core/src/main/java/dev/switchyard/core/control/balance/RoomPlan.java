package dev.switchyard.core.control.balance;

import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The moves for room that have yet to begin. A replica that is planned to move twice is copied once, straight to its last
 * place. Only control's leader has it, and the next one makes its own.
 */
final class RoomPlan {
    record Step(GroupId group, String from, String to) {}

    private final Map<GroupId, List<Step>> steps = new TreeMap<>();

    /** @param from where the plan has it so far */
    void add(GroupId group, String from, String to) {
        String origin = originOf(group, from);
        removeIf(step -> step.group.equals(group) && step.from.equals(origin));
        if (!origin.equals(to)) {
            steps.computeIfAbsent(group, first -> new ArrayList<>()).add(new Step(group, origin, to));
        }
    }

    /** Where the replica is now that is to end up on this node. */
    String originOf(GroupId group, String node) {
        return otherEnd(group, node, Step::to, Step::from);
    }

    String goalOf(GroupId group, String node) {
        return otherEnd(group, node, Step::from, Step::to);
    }

    private String otherEnd(GroupId group, String node, Function<Step, String> known, Function<Step, String> wanted) {
        return steps.getOrDefault(group, List.of()).stream()
                .filter(step -> known.apply(step).equals(node))
                .map(wanted)
                .findAny()
                .orElse(node);
    }

    List<Step> steps() {
        return steps.values().stream().flatMap(List::stream).toList();
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    void removeIf(Predicate<Step> over) {
        steps.values().forEach(ofGroup -> ofGroup.removeIf(over));
        steps.values().removeIf(List::isEmpty);
    }
}
