package dev.switchyard.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * How busy the cores are that this process may use. The JVM's own reading ignores affinity, and counts the time that a host
 * steals from its guest as idle, which makes the worst machine of a cluster look like the best.
 */
public final class CpuMeter implements Supplier<CpuMeter.Reading> {
    /** The columns of /proc/stat, after a core's name. Those for guests, which follow, repeat others. */
    private static final int NICE = 1;

    private static final int IDLE = 3;
    private static final int IO_WAIT = 4;
    private static final int STOLEN = 7;
    private static final int COLUMNS = 8;

    /** Shares of the time since the last reading. {@code urgent} leaves out threads that give way, such as compilers. */
    public record Reading(double busy, double urgent) {
        static final Reading NONE = new Reading(1, 0);
    }

    record Ticks(long busy, long diskWait, long stolen, long idle) {}

    private final Path proc;
    private final int usableCores;
    private final DoubleSupplier quotaLoad;
    private BitSet cores = new BitSet();
    private long[] last = new long[COLUMNS];

    public CpuMeter() {
        this(
                Path.of("/proc"),
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad);
    }

    /** @param quotaLoad asked only if fewer cores are usable than allowed, as under a container's quota */
    CpuMeter(Path proc, int usableCores, DoubleSupplier quotaLoad) {
        this.proc = proc;
        this.usableCores = usableCores;
        this.quotaLoad = quotaLoad;
    }

    @Override
    public Reading get() {
        try {
            cores = cores.isEmpty() ? allowedCores() : cores;
            return usableCores < cores.cardinality() ? ofQuota() : since(ticks());
        } catch (IOException | UncheckedIOException | NumberFormatException notLinux) {
            return ofQuota();
        }
    }

    /** Of the cores that this process is allowed. */
    Ticks sinceBoot() throws IOException {
        cores = cores.isEmpty() ? allowedCores() : cores;
        long[] all = ticks();
        long busy = Arrays.stream(all).sum() - all[IO_WAIT] - all[STOLEN] - all[IDLE];
        return new Ticks(busy, all[IO_WAIT], all[STOLEN], all[IDLE]);
    }

    private Reading ofQuota() {
        double load = quotaLoad.getAsDouble();
        return load >= 0 ? new Reading(load, load) : Reading.NONE; // Negative or NaN if there is no reading.
    }

    private Reading since(long[] now) {
        long[] spent = new long[COLUMNS];
        Arrays.setAll(spent, column -> Math.max(0, now[column] - last[column]));
        last = now;
        double all = Arrays.stream(spent).sum();
        double busy = all - spent[IDLE] - spent[IO_WAIT];
        return all == 0 ? Reading.NONE : new Reading(busy / all, (busy - spent[NICE]) / all);
    }

    private long[] ticks() throws IOException {
        long[] ticks = new long[COLUMNS];
        for (String line : linesOf("stat", "cpu")) {
            String[] words = line.split(" ", -1);
            if (words.length > COLUMNS && !words[0].isEmpty() && cores.get(Integer.parseInt(words[0]))) {
                Arrays.setAll(ticks, column -> ticks[column] + Long.parseLong(words[1 + column]));
            }
        }
        return ticks;
    }

    private BitSet allowedCores() throws IOException {
        BitSet allowed = new BitSet();
        for (String list : linesOf("self/status", "Cpus_allowed_list:")) {
            for (String range : list.strip().split(",", -1)) {
                String[] ends = range.split("-", -1);
                allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
            }
        }
        return allowed;
    }

    /** The rest of each line in the first run of lines that start so. */
    private List<String> linesOf(String file, String start) throws IOException {
        try (Stream<String> lines = Files.lines(proc.resolve(file), ISO_8859_1)) {
            return lines.dropWhile(line -> !line.startsWith(start))
                    .takeWhile(line -> line.startsWith(start))
                    .map(line -> line.substring(start.length()))
                    .toList();
        }
    }
}
