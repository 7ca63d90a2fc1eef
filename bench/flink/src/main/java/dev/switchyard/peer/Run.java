package dev.switchyard.peer;

import dev.switchyard.peer.job.JobMain;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.flink.util.FileUtils;

/** One run: starts the brokers and the job, times them under a flat-out load, and checks every total. */
public final class Run {
    private static final int WARM_UP_PERCENT = Integer.getInteger("warmUpPercent", 25);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Brokers brokers;
    private final Process job;
    private final BufferedReader progress;
    private final List<Generator> generators;

    private Run(Brokers brokers, Process job, long events) {
        this.brokers = brokers;
        this.job = job;
        progress = job.inputReader();
        generators = IntStream.range(0, Generator.THREADS)
                .mapToObj(index -> new Generator(index, brokers.addresses(), events / Generator.THREADS))
                .toList();
    }

    /** Arguments: heap or rocksdb, the number of events, the first port, and where to put the data. */
    public static void main(String[] args) throws Exception {
        String state = args[0];
        int port = Integer.parseInt(args[2]);
        Path dir = Files.createTempDirectory(Path.of(args[3]), "flink-peer");
        Jvms jvms = new Jvms(dir);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            jvms.killAll();
            FileUtils.deleteDirectoryQuietly(dir.toFile());
        }));
        try {
            Brokers brokers = Brokers.start(jvms, dir, port);
            Process job = jvms.start("job", jobCommand(state, brokers, dir, port + Brokers.PORTS));
            System.exit(new Run(brokers, job, Long.parseLong(args[1])).measure() ? 0 : 1);
        } catch (Exception e) {
            jvms.printLogTails();
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static List<String> jobCommand(String state, Brokers brokers, Path dir, int port) {
        String heap = state.equals("heap") ? "26g" : "8g";
        String options = "-Xms%s -Xmx%1$s -XX:+AlwaysPreTouch -XX:+UseParallelGC %s"
                .formatted(heap, System.getenv().getOrDefault("JOB_OPTS", ""));
        List<String> command = new ArrayList<>(List.of(options.split("\\s+")));
        command.addAll(List.of("--add-opens=java.base/java.util=ALL-UNNAMED", "-cp", "target/classes:target/flink/*"));
        command.addAll(List.of(JobMain.class.getName(), state, brokers.addresses(), dir.toString(), "" + port));
        return command;
    }

    private boolean measure() throws Exception {
        sendAndDrain(WARM_UP_PERCENT);
        Sample before = sample();
        sendAndDrain(100);
        Sample after = sample();
        generators.parallelStream().forEach(Generator::closeEveryWindow);
        Totals expected = new Totals();
        generators.forEach(generator -> expected.addAll(generator.expected()));
        long wrong = TotalsCheck.countWrong(brokers.addresses(), expected);

        double millions = (after.sent - before.sent) / 1e6;
        double brokersCost = (after.brokersCpuS - before.brokersCpuS) / millions;
        double jobCost = (after.jobCpuS - before.jobCpuS) / millions;
        System.out.printf(
                Locale.ROOT,
                "{\"events_per_s\": %.0f, \"cpu_s_per_million\": %.2f, \"brokers\": %.2f, \"job\": %.2f,"
                        + " \"generator_left_out\": %.2f, \"wrong_totals\": %d, \"exact\": %b}%n",
                millions * 1e6 / (after.atS - before.atS),
                brokersCost + jobCost,
                brokersCost,
                jobCost,
                (after.generatorCpuS - before.generatorCpuS) / millions,
                wrong,
                wrong == 0);
        return wrong == 0;
    }

    /** Returns when the last event has left de-duplication. */
    private void sendAndDrain(int upToPercent) throws Exception {
        passed();
        Executor threadEach = task -> new Thread(task).start();
        CompletableFuture.allOf(generators.stream()
                        .map(generator -> CompletableFuture.runAsync(() -> generator.sendUpTo(upToPercent), threadEach))
                        .toArray(CompletableFuture[]::new))
                .join();
        long distinct = generators.stream().mapToLong(Generator::distinct).sum();
        Instant deadline = Instant.now().plus(PATIENCE);
        while (passed() < distinct) {
            if (Instant.now().isAfter(deadline)) {
                throw new TimeoutException("the job has not caught up after " + PATIENCE);
            }
            Thread.sleep(50);
        }
    }

    private long passed() throws IOException {
        job.getOutputStream().write('?');
        job.getOutputStream().flush();
        return Long.parseLong(Objects.requireNonNull(progress.readLine(), "the job ended"));
    }

    private Sample sample() {
        return new Sample(
                System.nanoTime() / 1e9,
                generators.stream().mapToLong(Generator::sent).sum(),
                brokers.processes().stream()
                        .map(Process::toHandle)
                        .mapToDouble(Run::cpuS)
                        .sum(),
                cpuS(job.toHandle()),
                cpuS(ProcessHandle.current()));
    }

    /** User and kernel time. */
    private static double cpuS(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    private record Sample(double atS, long sent, double brokersCpuS, double jobCpuS, double generatorCpuS) {}
}
