package dev.switchyard.raft.gate;

import static dev.switchyard.raft.gate.Invariants.require;

import dev.switchyard.raft.gate.FoundingRule.Standing;
import dev.switchyard.raft.gate.FoundingRule.Word;
import dev.switchyard.raft.gate.Invariants.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Three to five founders that are told to found at every start, and crash, lose answers and lose their disks, as a seed decides.
 * The one limit on faults is that the last disk which has been in the cluster is never lost.
 */
final class FoundingSimulation {
    private static final int STORMY_STEPS = 600;
    private static final int CALM_STEPS = 2_000;

    enum Mistake {
        NONE,
        TAKES_SILENCE_FOR_NEW,
        TRUSTS_ONE_ROUND,
        FOUNDS_WITH_WHOEVER_HAS_FOUNDED,
        KEEPS_NO_DISKS
    }

    private static final class Disk {
        final long number;
        /** Whether the cluster was there before this disk, so that an earlier one may have held its replicas. */
        final boolean late;

        Set<Long> foundedOn = Set.of();
        boolean joined;

        Disk(long number, boolean late) {
            this.number = number;
            this.late = late;
        }

        boolean isMember() {
            return joined || !foundedOn.isEmpty();
        }
    }

    private final class Node {
        final String name;
        Disk disk = newDisk();
        /** Null while it is down. */
        FoundingRule rule;

        final List<Node> unasked = new ArrayList<>();
        Map<String, Word> round;

        Node(String name) {
            this.name = name;
        }

        Word word() {
            Set<Long> told = mistake == Mistake.KEEPS_NO_DISKS ? Set.of() : disk.foundedOn;
            return new Word(disk.isMember() ? Standing.MEMBER : Standing.NEW, disk.number, told);
        }
    }

    private final Mistake mistake;
    private final SplittableRandom random;
    private final List<Node> nodes;
    private long disks;
    private boolean founded;
    private boolean stormy = true;

    FoundingSimulation(long seed, Mistake mistake) {
        this.mistake = mistake;
        random = new SplittableRandom(seed);
        nodes = IntStream.range(0, random.nextInt(3, 6))
                .mapToObj(i -> new Node("n" + i))
                .toList();
    }

    private Disk newDisk() {
        return new Disk(++disks, founded);
    }

    void run() {
        boolean losesDisks = random.nextInt(4) > 0;
        int faultEvery = 4 << random.nextInt(5);
        for (int i = 0; i < STORMY_STEPS; i++) {
            Node node = pick();
            if (random.nextInt(faultEvery) > 0) {
                step(node);
            } else {
                node.rule = null;
                if (losesDisks
                        && (!founded || nodes.stream().anyMatch(other -> other != node && other.disk.isMember()))) {
                    node.disk = newDisk();
                }
            }
        }
        stormy = false;
        for (int i = 0; i < CALM_STEPS; i++) {
            step(pick());
        }
        require(Name.EVERY_FOUNDER_FOUNDS_OR_JOINS, nodes.stream().allMatch(node -> node.disk.isMember()));
        // A group whose three nodes all joined would never exist.
        require(Name.EVERY_FIRST_DISK_FOUNDS, losesDisks || nodes.stream().noneMatch(node -> node.disk.joined));
    }

    /** A start, one question, or the end of a round. So any time can pass between two answers. */
    private void step(Node node) {
        if (node.rule == null) {
            node.rule = new FoundingRule(nodes.stream().map(each -> each.name).toList(), node.disk.number);
            beginRound(node);
        } else if (!node.unasked.isEmpty()) {
            ask(node, node.unasked.remove(random.nextInt(node.unasked.size())));
        } else if (!node.disk.isMember()) {
            if (mistake == Mistake.TRUSTS_ONE_ROUND) {
                node.rule.weigh(node.round, true);
            }
            obey(node, node.rule.weigh(node.round, true));
            beginRound(node);
        }
    }

    private void beginRound(Node node) {
        node.round = new HashMap<>(Map.of(node.name, node.word()));
        node.unasked.clear();
        nodes.stream().filter(other -> other != node).forEach(node.unasked::add);
    }

    private void ask(Node asker, Node asked) {
        if (asked.rule != null && !(stormy && random.nextInt(8) == 0)) {
            asker.round.put(asked.name, asked.word());
        } else if (mistake == Mistake.TAKES_SILENCE_FOR_NEW) {
            asker.round.put(asked.name, new Word(Standing.NEW, 0, Set.of()));
        }
    }

    private void obey(Node node, FoundingRule.Verdict verdict) {
        boolean joins = verdict instanceof FoundingRule.Join;
        if (verdict instanceof FoundingRule.Found found) {
            found(node, found.on());
        } else if (joins && mistake == Mistake.FOUNDS_WITH_WHOEVER_HAS_FOUNDED) {
            found(node, Set.of(node.disk.number));
        } else {
            node.disk.joined = joins;
        }
    }

    private void found(Node node, Set<Long> on) {
        require(Name.NO_DISK_FOUNDS_A_CLUSTER_THAT_IS_OLDER, !node.disk.late);
        node.disk.foundedOn = on;
        founded = true;
    }

    private Node pick() {
        return nodes.get(random.nextInt(nodes.size()));
    }
}
