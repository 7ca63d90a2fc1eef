package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.balance.CallTails;
import dev.switchyard.core.control.balance.Complaints;
import dev.switchyard.core.control.cluster.Heartbeat.Strain;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A loaded cluster on shared hosts, a second at a time. Each host steals 6 to 23% of its guest's time in stalls of very
 * different lengths, and now and then has a spell in which they are three times as long. Every node times its calls with
 * the real {@link CallTails}, and a call waits for the stalls of both its ends.
 */
final class StallingMachines {
    private static final double USUAL_STALL_MS = 7;
    private static final double SPELL_EVERY_S = 300;

    /** Most lost packets are made up for by the next. This gives a caller a timeout in a third of all seconds at 5%. */
    private static final int LAST_PACKETS_PER_S = 8;

    private static final int RESEND_MS = 205;

    final Rig rig;
    final Map<String, Machine> machines = new TreeMap<>();

    /** Of each second, the longest stall of any leader. A mixed request waits for that one. */
    final List<Integer> worstMs = new ArrayList<>();

    private final Random random;
    private int second;

    final class Machine {
        private final CallTails followers = CallTails.ofFollowers();
        private final CallTails leaders = CallTails.ofLeaders();
        private double steal = 0.06 + 0.17 * Math.pow(random.nextDouble(), 5);
        private int spellEndS;
        private int longestMs;
        int stutterMs;
        int stutterEveryS = 1;
        double loss;
        int distanceMs;
        Consumer<Complaints.Builder> adds = said -> {};

        /** As on the best of hosts. */
        void heal() {
            stutterMs = 0;
            steal = 0.06;
        }

        private void stall() {
            if (random.nextDouble() < 1 / SPELL_EVERY_S) {
                spellEndS = second + 3 + random.nextInt(15);
            }
            longestMs = second % stutterEveryS == 0 ? stutterMs : 0;
            for (double leftMs = 1000 * stolen(); leftMs > 0; ) {
                double stallMs = (second < spellEndS ? 3 : 1) * USUAL_STALL_MS * Math.exp(random.nextGaussian());
                longestMs = Math.max(longestMs, (int) stallMs);
                leftMs -= stallMs;
            }
        }

        private double stolen() {
            return second < spellEndS ? 2 * steal : steal;
        }
    }

    StallingMachines(int nodes, long seed) {
        random = new Random(seed);
        rig = new Rig(Rig.members(nodes, 3), nodes);
        rig.nodes.keySet().forEach(node -> machines.put(node, new Machine()));
        rig.run(120);
        rig.gauge = this::strain;
        run(120);
        rig.handovers.clear();
        worstMs.clear();
    }

    void run(int seconds) {
        for (int end = second + seconds; second < end; second++) {
            machines.values().forEach(Machine::stall);
            List<String> leading = rig.leaders.entrySet().stream()
                    .filter(lead -> lead.getKey().isPartition())
                    .map(Map.Entry::getValue)
                    .distinct()
                    .toList();
            worstMs.add(leading.stream()
                    .mapToInt(node -> machines.get(node).longestMs)
                    .max()
                    .orElseThrow());
            rig.leaders.forEach((group, leader) ->
                    rig.replicas.get(group).forEach(node -> call(machines.get(leader).followers, leader, node, 3)));
            machines.forEach((node, machine) -> {
                leading.forEach(leader -> call(machine.leaders, node, leader, 30));
                Complaints.Builder said = Complaints.newBuilder()
                        .setNode(node)
                        .addAllLateFollowers(machine.followers.endSecond(rig.nowMs))
                        .addAllLateLeaders(machine.leaders.endSecond(rig.nowMs));
                machine.adds.accept(said);
                rig.leader.hear(said.build(), rig.nowMs);
            });
            rig.run(1);
        }
    }

    /** The quickest and the slowest of a second's calls. */
    private void call(CallTails tails, String caller, String callee, int workMs) {
        Machine from = machines.get(caller);
        Machine to = machines.get(callee);
        if (!caller.equals(callee)) {
            boolean lost = random.nextDouble() > Math.pow((1 - from.loss) * (1 - to.loss), LAST_PACKETS_PER_S);
            int wayMs = from.distanceMs + to.distanceMs + 1;
            tails.answered(callee, wayMs, rig.nowMs);
            tails.answered(
                    callee,
                    wayMs + workMs + Math.max(lost ? RESEND_MS : 0, Math.max(from.longestMs, to.longestMs)),
                    rig.nowMs - (lost ? random.nextInt(1000) : 500));
        }
    }

    private Strain strain(String node) {
        Map<GroupId, Long> intake = new HashMap<>();
        rig.ledBy(node).stream().filter(GroupId::isPartition).forEach(log -> intake.put(log, 1_000_000L));
        double cpu = (0.25 + 0.09 * intake.size()) * (0.92 + 0.16 * random.nextDouble())
                + machines.get(node).stolen();
        return new Strain(cpu, cpu, false, false, intake);
    }

    /** One that leads a log, chosen by the seed. */
    String anyLeader() {
        return rig.leaders.get(GroupId.partition(random.nextInt(machines.size())));
    }
}
