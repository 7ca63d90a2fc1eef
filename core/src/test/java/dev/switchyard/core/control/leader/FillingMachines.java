package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat.Memory;
import dev.switchyard.core.control.cluster.Heartbeat.Remembered;
import dev.switchyard.core.control.cluster.Stock;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Nodes whose logs grow with the events that they are sent, as the manual's sizing says. A copy takes 20 s. */
final class FillingMachines {
    static final long GB = 1_000_000_000;

    private static final int ENTRY_BYTES = 37;
    private static final int IDENTITY_BYTES = 17;
    private static final int COPY_S = 20;

    record Move(GroupId group, String from, String to) {}

    final Rig rig;
    final Map<GroupId, Double> eventsPerS = new TreeMap<>();
    final Map<String, Long> mostIdentities = new HashMap<>();
    /** Of logs, since nothing else takes room here. */
    final List<Move> moves = new ArrayList<>();

    int mostCopiesAtOnce;
    long keptS = 86_400;
    boolean sharesDisk;
    private final Random random;
    private final Map<GroupId, Deque<Long>> seconds = new HashMap<>();
    private final Map<GroupId, Long> events = new HashMap<>();

    /** With one log for each node, of up to 1.7 times the usual rate. */
    FillingMachines(int nodes, int zones, double usualPerS, long seed) {
        rig = new Rig(Rig.members(nodes, zones), nodes);
        random = new Random(seed);
        for (int log = 0; log < nodes; log++) {
            eventsPerS.put(GroupId.partition(log), usualPerS * Math.min(1.7, Math.exp(0.33 * random.nextGaussian())));
        }
    }

    /** By turns within each zone of three. */
    FillingMachines withDisksOf(long... gigabytes) {
        for (int node = 0; node < rig.nodes.size(); node++) {
            rig.diskBytes.put("n" + node, gigabytes[node / 3 % gigabytes.length] * GB);
        }
        return this;
    }

    FillingMachines withMemoryFor(long... millions) {
        for (int node = 0; node < rig.nodes.size(); node++) {
            mostIdentities.put("n" + node, millions[node / 3 % millions.length] * 1_000_000);
        }
        return this;
    }

    /** Stricter than a real cluster, whose ingest outlasts one full disk. */
    void runUntilANodeIsFull() {
        while (rig.nodes.keySet().stream().noneMatch(this::isFull)) {
            run(1);
        }
    }

    boolean isFull(String node) {
        return identitiesOn(node) > limitOf(node)
                || bytesOn(node) > rig.diskBytes.getOrDefault(node, Long.MAX_VALUE) - Rig.RESERVE_BYTES;
    }

    double diskUsed() {
        return rig.nodes.keySet().stream().mapToDouble(this::bytesOn).sum()
                / rig.diskBytes.values().stream().mapToLong(bytes -> bytes).sum();
    }

    double memoryUsed() {
        return rig.nodes.keySet().stream().mapToDouble(this::identitiesOn).sum()
                / mostIdentities.values().stream().mapToLong(most -> most).sum();
    }

    void run(int forS) {
        for (int second = 0; second < forS; second++) {
            eventsPerS.forEach(this::grow);
            rig.nodes.keySet().forEach(this::report);
            Map<GroupId, List<String>> before = new HashMap<>(rig.replicas);
            rig.copying = rig.nowMs / 1000 % COPY_S == 0;
            rig.run(1);
            before.keySet().removeIf(group -> !group.isPartition());
            mostCopiesAtOnce = Math.max(mostCopiesAtOnce, (int) rig.state.roster().moves().keySet().stream()
                    .filter(GroupId::isPartition)
                    .count());
            before.forEach(this::noteMove);
        }
    }

    private void grow(GroupId log, double perS) {
        Deque<Long> kept = seconds.computeIfAbsent(log, first -> new ArrayDeque<>());
        kept.addLast((long) perS);
        long expired = kept.size() > keptS ? kept.removeFirst() : 0;
        rig.replicaBytes.put(log, (ENTRY_BYTES + IDENTITY_BYTES) * events.merge(log, (long) perS - expired, Long::sum));
    }

    private void report(String node) {
        Map<GroupId, Growth.Log> logs = new HashMap<>();
        for (GroupId log : logsOn(node)) {
            long held = events.get(log);
            int spanS = seconds.get(log).size();
            double perS = eventsPerS.get(log) * (1 + 0.05 * random.nextGaussian());
            logs.put(
                    log,
                    new Growth.Log(
                            new Stock(held, spanS, perS, keptS),
                            new Stock(ENTRY_BYTES * held, spanS, ENTRY_BYTES * perS, keptS)));
        }
        long limit = limitOf(node);
        long held = identitiesOn(node);
        long withOneMore = held + held / Math.max(1, logs.size());
        rig.memories.put(node, held > limit ? Memory.FULL : withOneMore > limit ? Memory.TIGHT : Memory.ENOUGH);
        rig.remembered.put(
                node,
                new Remembered(
                        0, 0, null, Long.MAX_VALUE, new Growth(logs, Collections.nCopies(3, limit), sharesDisk)));
    }

    private void noteMove(GroupId group, List<String> before) {
        List<String> after = rig.replicas.get(group);
        before.stream()
                .filter(node -> !after.contains(node))
                .forEach(from -> after.stream()
                        .filter(node -> !before.contains(node))
                        .forEach(to -> moves.add(new Move(group, from, to))));
    }

    List<GroupId> logsOn(String node) {
        return rig.heldBy(node).stream().filter(GroupId::isPartition).toList();
    }

    private long limitOf(String node) {
        return mostIdentities.getOrDefault(node, 1L << 50);
    }

    private long identitiesOn(String node) {
        return logsOn(node).stream()
                .mapToLong(log -> events.getOrDefault(log, 0L))
                .sum();
    }

    private long bytesOn(String node) {
        return (ENTRY_BYTES + IDENTITY_BYTES) * identitiesOn(node);
    }
}
