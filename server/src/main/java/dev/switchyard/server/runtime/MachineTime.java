package dev.switchyard.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the cores that this node may use have been doing, and what its machine has had to send again. It reads when asked. */
public final class MachineTime {
    /** Linux shows programs this rate, whatever its own is. */
    private static final double TICKS_PER_S = 100;

    /** The fields of /proc/self/stat, after the program's name. */
    private static final int USER = 11;

    private static final int KERNEL = 12;
    private static final int ENDED_CHILDREN_USER = 13;
    private static final int ENDED_CHILDREN_KERNEL = 14;

    private final Path proc = Path.of("/proc");
    private final CpuMeter cores = new CpuMeter();
    private final Map<String, Double> seconds = new HashMap<>();

    /** By use. They add up to the time of all those cores. */
    public synchronized Map<String, Double> cpuSeconds() {
        try {
            CpuMeter.Ticks machine = cores.sinceBoot();
            String stat = Files.readString(proc.resolve("self/stat"), ISO_8859_1);
            String[] own = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            double user = secondsIn(own, USER);
            double kernel = secondsIn(own, KERNEL);
            double workers =
                    secondsIn(own, ENDED_CHILDREN_USER) + secondsIn(own, ENDED_CHILDREN_KERNEL) + runningChildrenS();
            // They are not read at one instant, and a counter that fell would pass for a restart.
            Map.of(
                            "node",
                            user,
                            "node_kernel",
                            kernel,
                            "workers",
                            workers,
                            "other",
                            Math.max(0, machine.busy() / TICKS_PER_S - user - kernel - workers),
                            "disk_wait",
                            machine.diskWait() / TICKS_PER_S,
                            "stolen",
                            machine.stolen() / TICKS_PER_S,
                            "idle",
                            machine.idle() / TICKS_PER_S)
                    .forEach((use, now) -> seconds.merge(use, now, Math::max));
        } catch (IOException | UncheckedIOException unread) {
            // The other metrics matter most just when descriptors are short.
        }
        return Map.copyOf(seconds);
    }

    /** How many TCP segments were {@code sent} and {@code resent}, or nothing if the kernel does not say. */
    public Map<String, Double> tcpSegments() {
        try {
            List<List<String>> tcp = Files.readAllLines(proc.resolve("net/snmp"), ISO_8859_1).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(line -> Arrays.asList(line.split(" ", -1)))
                    .toList();
            return Map.of(
                    "sent", Double.valueOf(tcp.get(1).get(tcp.get(0).indexOf("OutSegs"))),
                    "resent", Double.valueOf(tcp.get(1).get(tcp.get(0).indexOf("RetransSegs"))));
        } catch (IOException | IndexOutOfBoundsException unread) {
            return Map.of();
        }
    }

    private static double secondsIn(String[] fields, int field) {
        return Long.parseLong(fields[field]) / TICKS_PER_S;
    }

    private static double runningChildrenS() {
        return ProcessHandle.current()
                        .descendants()
                        .map(child -> child.info().totalCpuDuration().orElse(Duration.ZERO))
                        .mapToLong(Duration::toMillis)
                        .sum()
                / 1000.0;
    }
}
