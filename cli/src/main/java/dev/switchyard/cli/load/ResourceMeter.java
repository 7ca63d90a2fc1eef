package dev.switchyard.cli.load;

import dev.switchyard.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The CPU time, disk writes and memory of a local cluster's processes. */
final class ResourceMeter {
    private final LocalCluster cluster;
    /** By pid, and kept after a node's death. */
    private final Map<Long, Duration> nodeCpu = new HashMap<>();

    private final Map<Long, Long> nodeWrites = new HashMap<>();

    /** User and kernel time, and what the nodes sent to disk. The generator is this process. */
    record Cpu(double nodesS, double workersS, double generatorS, long writtenBytes) {
        Cpu since(Cpu start) {
            return new Cpu(
                    nodesS - start.nodesS,
                    workersS - start.workersS,
                    generatorS - start.generatorS,
                    writtenBytes - start.writtenBytes);
        }

        double clusterS() {
            return nodesS + workersS;
        }
    }

    /** Resident memory, summed over the processes of each kind. */
    record Memory(long nodesMib, long workersMib, long generatorMib, long mostNodeThreads) {}

    ResourceMeter(LocalCluster cluster) {
        this.cluster = cluster;
    }

    Cpu cpu() {
        nodes().forEach(node -> node.info().totalCpuDuration().ifPresent(time -> nodeCpu.put(node.pid(), time)));
        double nodesS = seconds(nodeCpu.values().stream().reduce(Duration.ZERO, Duration::plus));
        Duration own = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        return new Cpu(nodesS, seconds(cluster.cpuTime()) - nodesS, seconds(own), writtenBytes());
    }

    Memory memory() {
        return new Memory(
                residentMib(nodes()),
                residentMib(nodes().flatMap(ProcessHandle::descendants)),
                residentMib(Stream.of(ProcessHandle.current())),
                nodes().mapToLong(node -> field(node, "status", "Threads:"))
                        .max()
                        .orElse(0));
    }

    private long writtenBytes() {
        nodes().forEach(node -> nodeWrites.merge(node.pid(), field(node, "io", "write_bytes:"), Math::max));
        return nodeWrites.values().stream().mapToLong(Long::longValue).sum();
    }

    private Stream<ProcessHandle> nodes() {
        return cluster.names().stream()
                .flatMap(name -> cluster.pid(name).stream().boxed())
                .flatMap(pid -> ProcessHandle.of(pid).stream());
    }

    private static double seconds(Duration time) {
        return time.toMillis() / 1000.0;
    }

    private static long residentMib(Stream<ProcessHandle> processes) {
        return processes
                        .mapToLong(process -> field(process, "status", "VmRSS:"))
                        .sum()
                >> 10;
    }

    private static long field(ProcessHandle process, String file, String name) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/" + file)).stream()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0; // It has just ended.
        }
    }
}
