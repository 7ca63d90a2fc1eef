import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import dev.switchyard.server.metrics.NodeMetrics;
import java.lang.management.ManagementFactory;

/** The CPU that a gateway spends on timing one request: its clock readings, metrics and header. Run it with a build's jars. */
public class TimingCost {
    public static void main(String[] args) {
        NodeMetrics metrics = new NodeMetrics();
        for (int round = 0; round < 6; round++) {
            long beganNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            long bytes = 0;
            for (int request = 0; request < 1_000_000; request++) {
                AckTiming timing = new AckTiming().waitedFor(request % 60, "node-17");
                for (Phase phase : Phase.ALL) {
                    timing.add(phase, phase.index() < 5 ? System.nanoTime() % 9_000 : 4_000);
                }
                metrics.observe(timing);
                bytes += timing.header().length();
            }
            long spentNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beganNs;
            System.out.println(spentNs / 1_000_000 + " ns and " + bytes / 1_000_000 + " bytes a request");
        }
    }
}
