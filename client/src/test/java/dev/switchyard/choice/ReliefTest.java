package dev.switchyard.choice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three senders, one in each zone, against nodes that are as busy as their other work and their requests make them. */
class ReliefTest {
    private static final int NODES = 12;
    private static final int ZONES = 3;
    private static final int REQUESTS_A_READING = 1_200;
    private static final long NS_APART = 500_000_000 / REQUESTS_A_READING;

    private final SplittableRandom random = new SplittableRandom(1);
    private final NodeChoice[] senders = IntStream.range(0, ZONES)
            .mapToObj(zone -> new NodeChoice(NODES, node -> node % ZONES == zone, random))
            .toArray(NodeChoice[]::new);
    private final double[] otherWork = new double[NODES];
    private final double[] busy = new double[NODES];
    private long nowNs = -1_000_000_000_000L;
    private int abroad;

    @Test
    void aNodeThatLeadsTwoLogsEndsUpNoBusierThanTheOthers() {
        Arrays.fill(otherWork, 0.4);
        otherWork[4] = 0.7;

        send(15, 0.4);

        assertThat(DoubleStream.of(send(15, 0.4))).allMatch(mean -> mean < 0.87);
    }

    @Test
    void aZoneThatIsTooBusyIsHelpedByTheOthers() {
        Arrays.setAll(otherWork, node -> node % ZONES == 0 ? 0.6 : 0.3);

        send(20, 0.4);

        assertThat(DoubleStream.of(send(15, 0.4))).allMatch(mean -> mean < 0.85);
    }

    @Test
    void sendersStayInTheirZonesWhileEveryNodeHasRoom() {
        otherWork[4] = 0.3;

        send(20, 0.25);

        assertThat(abroad).isZero();
    }

    @Test
    void aNodeHasItsShareBackOnceItHasRoom() {
        otherWork[4] = 1;
        assertThat(send(30, 0.4)[7]).isGreaterThan(0.45);

        otherWork[4] = 0;
        send(5, 0.4);

        assertThat(send(10, 0.4)[4]).isBetween(0.35, 0.45);
    }

    /** Returns how busy each node was on average. An even share of the requests takes {@code work} of a node's cores. */
    private double[] send(int seconds, double work) {
        double[] means = new double[NODES];
        for (int reading = 0; reading < 2 * seconds; reading++) {
            int[] taken = new int[NODES];
            for (int request = 0; request < REQUESTS_A_READING; request++) {
                nowNs += NS_APART;
                NodeChoice sender = senders[request % ZONES];
                int node = sender.choose(nowNs);
                taken[node]++;
                abroad += node % ZONES == request % ZONES ? 0 : 1;
                AckTiming timing = new AckTiming().busy((int) Math.min(100, 100 * busy[node]));
                sender.answered(sender.begin(node, nowNs), timing, nowNs + 1_000);
            }
            Arrays.setAll(busy, node -> otherWork[node] + work * taken[node] * NODES / REQUESTS_A_READING);
            Arrays.setAll(means, node -> means[node] + busy[node] / (2 * seconds));
        }
        return means;
    }
}
