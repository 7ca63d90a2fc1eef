package dev.switchyard.raft.gate;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a founder with an empty disk whether to found the cluster or to join it. It founds only if there was a moment at
 * which no founder had ever been in the cluster.
 *
 * <p>Founders that were all wiped say the same, though the cluster runs on other nodes. So the first to found also needs the operator's order.
 *
 * <p>The first to see that moment ends it, by founding. So each empty disk draws a number, and a founder keeps the numbers of
 * the disks that it saw. Those disks found too, and any later one joins.
 */
public final class FoundingRule {
    public enum Standing {
        /** It has never been in the cluster, and is ready to found it. */
        NEW,
        /** The same, but it was not told to found. */
        WAITING_TO_JOIN,
        MEMBER
    }

    /**
     * What a founder says of itself.
     *
     * @param disk the number that its disk drew
     * @param foundedOn the disks of all founders, if it has founded with them
     */
    public record Word(Standing standing, long disk, Set<Long> foundedOn) {}

    public sealed interface Verdict {}

    /** @param on must be on this founder's disk before it makes a replica */
    public record Found(Set<Long> on) implements Verdict {}

    public record Join() implements Verdict {}

    public record Wait(List<String> forFounders) implements Verdict {}

    private final List<String> founders;
    private final long disk;
    private Map<String, Word> lastRound = Map.of();

    public FoundingRule(List<String> founders, long disk) {
        this.founders = founders;
        this.disk = disk;
    }

    /**
     * Takes the founders' answers, this one's too, to questions that were all asked after the last round had ended.
     *
     * @param ordered whether the operator's order to found is on this disk
     */
    public Verdict weigh(Map<String, Word> round, boolean ordered) {
        for (Word word : round.values()) {
            if (word.foundedOn.contains(disk)) {
                return new Found(word.foundedOn);
            }
        }
        if (round.values().stream().anyMatch(word -> word.standing == Standing.MEMBER)) {
            return new Join();
        }
        List<String> missing = founders.stream()
                .filter(founder -> !round.containsKey(founder) || round.get(founder).standing != Standing.NEW)
                .toList();
        // The answers of one round are from different moments. If the next repeats them, all were true in between.
        boolean repeated = round.equals(lastRound);
        lastRound = round;
        return missing.isEmpty() && repeated && ordered
                ? new Found(round.values().stream().map(Word::disk).collect(Collectors.toSet()))
                : new Wait(missing);
    }
}
