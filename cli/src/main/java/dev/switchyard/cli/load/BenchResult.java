package dev.switchyard.cli.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.switchyard.cli.Table;
import dev.switchyard.load.Figures;
import dev.switchyard.load.LoadReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code bench} reports. Rate and cost are those with two versions live; latencies span all phases but the first,
 * or with {@code --warm} only the last.
 *
 * @param young the warm-up, from the cluster's first event
 * @param ackGapMs the longest time without an ack, through the ramp step and any kill
 * @param shadow a guarded ramp before its first step
 * @param idleCores what the cluster used after the load had ended
 * @param notes how the run differs from production
 */
record BenchResult(
        long eventsPerS,
        @JsonProperty("cpu_s_per_million") double cpuSPerMillion,
        @Nullable Double ackP99Ms,
        @Nullable Double ackP999Ms,
        @Nullable Double readP99Ms,
        @Nullable Double finalP99Ms,
        @Nullable Double finalMaxMs,
        long finalSamples,
        boolean exact,
        long ackGapMs,
        Phase young,
        Phase oneVersion,
        @Nullable Phase shadow,
        Phase twoVersions,
        double idleCores,
        Figures whole,
        ResourceMeter.Memory memory,
        LoadReport check,
        Map<String, Object> ranWith,
        List<String> notes) {

    /** @param cores how many the cluster kept busy */
    record Phase(
            double seconds,
            long eventsPerS,
            @JsonProperty("cpu_s_per_million") double cpuSPerMillion,
            @JsonProperty("nodes_cpu_s_per_million") double nodesCpuSPerMillion,
            @JsonProperty("workers_cpu_s_per_million") double workersCpuSPerMillion,
            @JsonProperty("generator_cpu_s_per_million") double generatorCpuSPerMillion,
            double cores,
            long diskBytesPerEvent,
            Figures.@Nullable Latency ack,
            Figures.@Nullable Latency tenantRead) {
        static Phase of(Figures figures, ResourceMeter.Cpu cpu) {
            double millions = Math.max(1, figures.events()) / 1e6;
            return new Phase(
                    figures.seconds(),
                    figures.eventsPerS(),
                    round(cpu.clusterS() / millions),
                    round(cpu.nodesS() / millions),
                    round(cpu.workersS() / millions),
                    round(cpu.generatorS() / millions),
                    round(cpu.clusterS() / figures.seconds()),
                    cpu.writtenBytes() / Math.max(1, figures.events()),
                    figures.ack(),
                    figures.tenantRead());
        }

        private static double round(double value) {
            return Math.round(value * 1000) / 1000.0;
        }

        private void addTo(Table table, String name) {
            table.row(
                    name,
                    seconds,
                    Summaries.number(eventsPerS),
                    cpuSPerMillion,
                    nodesCpuSPerMillion,
                    workersCpuSPerMillion,
                    cores,
                    diskBytesPerEvent,
                    generatorCpuSPerMillion,
                    Summaries.ms(ack, Figures.Latency::p99Ms));
        }
    }

    static BenchResult of(
            Phase young,
            Phase one,
            @Nullable Phase shadow,
            Phase two,
            double idleCores,
            Figures whole,
            ResourceMeter.Memory memory,
            LoadReport check,
            Map<String, Object> ranWith,
            List<String> notes) {
        Figures.Latency ack = whole.ack();
        Figures.Latency read = whole.tenantRead();
        Figures.Latency toFinal = whole.timeToFinal();
        return new BenchResult(
                two.eventsPerS(),
                two.cpuSPerMillion(),
                ack == null ? null : ack.p99Ms(),
                ack == null ? null : ack.p999Ms(),
                read == null ? null : read.p99Ms(),
                toFinal == null ? null : toFinal.p99Ms(),
                toFinal == null ? null : toFinal.maxMs(),
                toFinal == null ? 0 : toFinal.samples(),
                check.exact(),
                whole.ackGapMs(),
                young,
                one,
                shadow,
                two,
                Phase.round(idleCores),
                whole,
                memory,
                check,
                ranWith,
                notes);
    }

    String text() {
        Table phases = new Table(
                "PHASE",
                "SECONDS",
                "EVENTS/S",
                "CPU-S/MILLION",
                "NODES",
                "WORKERS",
                "CORES BUSY",
                "DISK B/EVENT",
                "GENERATOR",
                "ACK P99");
        young.addTo(phases, "young");
        oneVersion.addTo(phases, "one version");
        if (shadow != null) {
            shadow.addTo(phases, "in shadow");
        }
        twoVersions.addTo(phases, "two versions");
        return String.join(
                "\n",
                phases.toString(),
                Summaries.latencies(whole),
                "The longest gap in acks was " + ackGapMs + " ms.",
                "Resident memory: nodes %d MiB, workers %d MiB, generator %d MiB."
                        .formatted(memory.nodesMib(), memory.workersMib(), memory.generatorMib()),
                "Idle: " + idleCores + " cores. The most threads of a node: " + memory.mostNodeThreads() + ".",
                "",
                String.join("\n", notes),
                "",
                Summaries.verdict(check));
    }
}
