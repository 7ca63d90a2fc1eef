package dev.switchyard.chaos.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the data folders of nodes that are down. */
record Disks(Machines machines, SplittableRandom random) {
    private static final int MAX_TORN_BYTES = 100_000;

    private interface Damage {
        /** @param length up to its last byte that is not zero: an open log is followed by zeros */
        void apply(FileChannel file, int length) throws IOException;
    }

    void wipe(String node) throws IOException {
        Folders.delete(machines.data(node));
    }

    /** Keeps the first copy until it is restored, so that it grows old. */
    void save(String node) throws IOException, InterruptedException {
        if (!hasCopy(node)) {
            run("cp", "-a", machines.data(node).toString(), copyOf(node).toString());
        }
    }

    boolean hasCopy(String node) {
        return Files.exists(copyOf(node));
    }

    void restore(String node) throws IOException {
        wipe(node);
        Files.move(copyOf(node), machines.data(node));
    }

    void tearLogs(String node) throws IOException {
        damage(
                node,
                "log_inprogress_.*",
                1,
                (file, length) -> file.truncate(length - 1 - random.nextInt(Math.min(length, MAX_TORN_BYTES))));
    }

    void flipLogs(String node) throws IOException {
        damage(node, "log_.*", 2, this::flip);
    }

    void flipFiles(String node) throws IOException {
        damage(node, ".*", 8, this::flip);
    }

    /** The process's limit on a file's size stands in for a full file system, which only root could make. */
    void setFull(String node, boolean full) throws IOException, InterruptedException {
        for (long pid : machines.pid(node).stream().toArray()) {
            limitFileSize(pid, full ? "0" : "unlimited");
            // A worker that began meanwhile has inherited the limit.
            for (ProcessHandle worker : ProcessHandle.of(pid).stream()
                    .flatMap(ProcessHandle::children)
                    .toList()) {
                limitFileSize(worker.pid(), "unlimited");
            }
        }
    }

    private static void limitFileSize(long pid, String bytes) throws IOException, InterruptedException {
        run("prlimit", "--pid", String.valueOf(pid), "--fsize=" + bytes + ":");
    }

    /** A JVM raises its soft limit to the hard one as it starts, and this process has the same. */
    void setOutOfDescriptors(String node, boolean out) throws IOException, InterruptedException {
        long usual =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        for (long pid : machines.pid(node).stream().toArray()) {
            run("prlimit", "--pid", String.valueOf(pid), "--nofile=" + (out ? 3 : usual) + ":");
        }
    }

    private Path copyOf(String node) {
        return machines.data(node).resolveSibling(node + ".old");
    }

    private void flip(FileChannel file, int length) throws IOException {
        int at = random.nextInt(length);
        ByteBuffer one = ByteBuffer.allocate(1);
        file.read(one, at);
        file.write(one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8)))).rewind(), at);
    }

    private void damage(String node, String names, int oneIn, Damage damage) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(machines.data(node))) {
            files = all.filter(path -> Files.isRegularFile(path)
                            && path.getFileName().toString().matches(names))
                    .sorted()
                    .toList();
        }
        SplittableRandom picks = random.split();
        for (Path path : files) {
            int length = picks.nextInt(oneIn) == 0 ? usedLength(Files.readAllBytes(path)) : 0;
            if (length > 0) {
                try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    damage.apply(file, length);
                }
            }
        }
    }

    private static int usedLength(byte[] bytes) {
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    private static void run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0 && !output.contains("No such process")) {
            throw new IOException(String.join(" ", command) + ": " + output);
        }
    }
}
