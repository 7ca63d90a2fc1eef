package dev.switchyard.cli.load;

import dev.switchyard.choice.Phase;
import dev.switchyard.cli.Table;
import dev.switchyard.load.Phases;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a load's time went, from the end of its steps.
 *
 * @param phases null through the Java client
 * @param machines by node and use, in percent of its cores' time
 */
record TimeSpent(Spans.@Nullable Summary spans, @Nullable Phases phases, Map<String, Map<String, Double>> machines) {
    private static final List<Map.Entry<String, String>> USES = List.of(
            Map.entry("node", "computing, in the node"),
            Map.entry("workers", "computing, in workers"),
            Map.entry("node_kernel", "sending and writing, in the kernel"),
            Map.entry("other", "interrupts and other programs"),
            Map.entry("disk_wait", "waiting for the disk"),
            Map.entry("stolen", "taken by the host"),
            Map.entry("idle", "idle"));

    String text() {
        StringBuilder text = new StringBuilder();
        if (spans != null) {
            text.append(String.format(
                    Locale.ROOT,
                    "The ack p99 passed %d ms in %d of %d spans. In half it was within %.0f ms, in 90%% within %.0f, and at"
                            + " worst %.0f.%n%n",
                    spans.boundMs(),
                    spans.over(),
                    spans.count(),
                    spans.medianP99Ms(),
                    spans.ninetiethP99Ms(),
                    spans.worstP99Ms()));
        }
        if (phases != null) {
            text.append(waits(phases));
            text.append(String.format(
                    Locale.ROOT,
                    "%,d of %,d requests were also sent to a second node.%n%n",
                    phases.hedged(),
                    phases.requests()));
        }
        if (!machines.isEmpty()) {
            text.append(shares()).append('\n');
        }
        if (phases != null && !phases.last().isEmpty()) {
            text.append(last(phases)).append('\n');
        }
        return text.toString();
    }

    private static Table waits(Phases phases) {
        Table table = new Table("AN ACK'S MILLISECONDS", "TYPICAL", "SLOWEST 1%");
        phases.typicalMs()
                .forEach((phase, typicalMs) -> table.row(
                        phase.equals(Phase.SLOWEST.label()) ? "of all that, for the slowest log" : phase,
                        typicalMs,
                        phases.slowestMs().get(phase)));
        return table;
    }

    private Table shares() {
        Table table = new Table("PERCENT OF A MACHINE'S TIME", "MEDIAN", "90%", "MOST", "WHICH");
        for (Map.Entry<String, String> use : USES) {
            List<String> ranked = machines.keySet().stream()
                    .sorted(Comparator.comparingDouble(node -> share(node, use.getKey())))
                    .toList();
            List<Double> sorted =
                    ranked.stream().map(node -> share(node, use.getKey())).toList();
            table.row(
                    use.getValue(),
                    Spans.at(sorted, 0.5),
                    Spans.at(sorted, 0.9),
                    Spans.at(sorted, 1),
                    ranked.get(ranked.size() - 1));
        }
        return table;
    }

    private Table last(Phases known) {
        Table table = new Table("ANSWERED LAST", "% OF THAT WAIT", "MOSTLY IN", "% IDLE", "% DISK", "% TAKEN");
        for (Phases.Last last : known.last()) {
            Map<String, Double> uses = machines.getOrDefault(last.node(), Map.of());
            table.row(
                    last.node(),
                    last.percent(),
                    last.phase(),
                    uses.get("idle"),
                    uses.get("disk_wait"),
                    uses.get("stolen"));
        }
        return table;
    }

    private double share(String node, String use) {
        return machines.getOrDefault(node, Map.of()).getOrDefault(use, 0.0);
    }
}
