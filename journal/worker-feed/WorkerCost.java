import dev.switchyard.core.block.*;
import dev.switchyard.core.feed.*;
import dev.switchyard.core.partition.*;
import dev.switchyard.core.rows.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.core.worker.*;
import dev.switchyard.job.*;
import dev.switchyard.job.testing.JobPacker;
import dev.switchyard.protocol.*;
import dev.switchyard.server.worker.WorkerProcess;
import java.math.BigDecimal;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * CPU of one real worker process from its start, fed in real time as on one node of three, with half of the buckets.
 * javac -cp 'LIB/*' -d out WorkerCost.java; java -cp 'out:LIB/*' WorkerCost meterline|small|chaos JOB[,JOB...]
 * _JAVA_OPTIONS reaches the workers, and overrides their own.
 */
public class WorkerCost {
    static final long NOW_S = 1_800_000_000;
    static final int COLD_S = 15, SECONDS = 30, ENTRIES_PER_S = Integer.getInteger("entries", 40);
    static final int GATHERED_BYTES = Integer.getInteger("gather", 2 << 20);
    /** Seconds of the log that are due at once, as in a new leader's replay. */
    static final int BACKLOG_S = Integer.getInteger("backlog", 0);
    static final Settings SETTINGS = new Settings(List.of(10L), 15, 0, 2, 2, 1, 5);

    public static class Named implements Job {
        public void process(Event event, Meters meters) {
            BigDecimal rate = "eu-1".equals(event.data().get("region")) ? BigDecimal.TEN : BigDecimal.ONE;
            meters.add(event.meter(), event.value().multiply(rate));
        }
    }

    public static class By implements Job {
        static final Meter COST = Meter.sum("cost");

        public void process(Event event, Meters meters) {
            meters.add(COST.by("region", event.data().get("region")), event.value());
        }
    }

    public static class Multiplies implements Job {
        public void process(Event event, Meters meters) {
            meters.add(event.value().multiply(event.meter().equals("meter_0") ? BigDecimal.TEN : BigDecimal.ONE));
        }
    }

    /** 15 us an event, which one thread cannot keep up with. */
    public static class Slow implements Job {
        public void process(Event event, Meters meters) {
            for (long until = System.nanoTime() + 15_000; System.nanoTime() < until; ) Thread.onSpinWait();
            meters.addAsSent();
        }
    }

    public static void main(String[] args) throws Exception {
        boolean small = args[0].equals("small");
        int rate = small ? 66_000 : args[0].equals("chaos") ? 44_000 : Integer.getInteger("rate", 200_000);
        List<LogEntry> log = log(rate, small ? 530_000 : 53_000, small ? 25 : 2);
        List<Thread> cases = new ArrayList<>();
        for (String job : args[1].split(",")) {
            Set<ProcessHandle> others = new HashSet<>(ProcessHandle.current().children().toList());
            WorkerProcess worker = start(job);
            long pid = ProcessHandle.current().children().filter(p -> !others.contains(p)).findAny().get().pid();
            worker.ready().join();
            String name = String.join(" ", job, args[0], System.getenv().getOrDefault("LABEL", ""));
            cases.add(new Thread(() -> run(name, worker, pid, log, rate)));
        }
        for (Thread each : cases) { each.start(); Thread.sleep(37); }
    }

    static final Map<String, Class<? extends Job>> JARS = Map.of("reads", dev.switchyard.load.DataReadingJob.class, "named", Named.class, "by", By.class, "slow", Slow.class, "multiplies", Multiplies.class);

    static Map<String, String> settings(String job) {
        String how = job.equals("dimension") ? "'by':['region']" : "'aggregate':'" + job + "'";
        String defined = String.join(",", IntStream.range(0, 4).mapToObj(m -> "{'name':'ms" + m + "','type':'meter_" + m + "','value':'" + (job.equals("distinct") ? "sku" : "ms") + "'," + how + "}").toList());
        return !JARS.containsKey(job) && !job.equals("stock") ? Map.of("meters", "[" + defined.replace('\'', '"') + "]") : Map.of();
    }

    static WorkerProcess start(String job) throws Exception {
        Class<? extends Job> type = JARS.get(job);
        Path jar = type == null ? null : Files.write(Files.createTempFile("job", ".jar"), JobPacker.pack(type));
        var make = WorkerProcess.class.getConstructors()[0]; // Earlier builds lack the last parameter.
        Object[] all = {job, SETTINGS, new Build("b", jar == null ? null : "sha", settings(job)), jar, (java.util.function.Consumer<String>) System.out::println};
        return (WorkerProcess) make.newInstance(Arrays.copyOf(all, make.getParameterCount()));
    }

    static void run(String name, WorkerProcess worker, long pid, List<LogEntry> log, int rate) {
        AtomicLong bytes = new AtomicLong(), committedS = new AtomicLong();
        long began = System.nanoTime();
        for (int run = 1; run <= 1; run++) {
            worker.open(new Task(Lane.owner("v1"), run - 1, 0, run, null), Checkpoint.START, new RunListener() {
                public void committed(Commit chunk) { bytes.addAndGet(chunk.bytes()); committedS.set(chunk.toS());
                    if (BACKLOG_S > 0 && chunk.last() && chunk.toS() == NOW_S + BACKLOG_S) System.out.printf("replayed in %d ms, CPU %d, JIT %d | %s%n", (System.nanoTime() - began) / 1_000_000, cpu(pid)[0] / 1_000_000, cpu(pid)[3] / 1_000_000, name);
                }
                public void credited(long bytes) {}
                public void reachedMark() {}
                public void ended(WorkerReport.Stuck stuck) { if (stuck != null) System.out.println("ENDED " + stuck); }
            });
        }
        long loaded = cpu(pid)[0];
        long start = System.nanoTime() - BACKLOG_S * 1_000_000_000L, size = 0;
        long[] cold = null, first = null;
        List<LogEntry> gathered = new ArrayList<>();
        for (int i = 0; i < log.size(); i++) {
            java.util.concurrent.locks.LockSupport.parkNanos(start + i * 1_000_000_000L / ENTRIES_PER_S - System.nanoTime());
            if (i == COLD_S * ENTRIES_PER_S + 20) cold = cpu(pid);
            if (i == 5 * ENTRIES_PER_S + 20) first = cpu(pid);
            gathered.add(log.get(i));
            size += log.get(i).bytes().length();
            if (i % ENTRIES_PER_S == 1 || size >= GATHERED_BYTES) {
                worker.feed(1, gathered);
                gathered = new ArrayList<>();
                size = 0;
            }
        }
        java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
        long[] end = cpu(pid);
        double events = (SECONDS - COLD_S) * (double) rate;
        System.out.printf("start %4d ms, by 5 s %4d, by %d s %4d (JIT %4d) | then ns/event: all %4.0f, job %4.0f, main %3.0f, JIT %3.0f | commits %4.1f B/event, %d s behind | %s%n", loaded / 1_000_000, first[0] / 1_000_000, COLD_S,
                cold[0] / 1_000_000, cold[3] / 1_000_000, (end[0] - cold[0]) / events, (end[1] - cold[1]) / events, (end[2] - cold[2]) / events,
                (end[3] - cold[3]) / events, bytes.get() / (double) SECONDS / rate, NOW_S + SECONDS - committedS.get(), name);
        worker.close();
    }

    /** Nanoseconds of the process, its job threads, its main thread and its compilers. */
    static long[] cpu(long pid) {
        long[] ns = {ProcessHandle.of(pid).get().info().totalCpuDuration().get().toNanos(), 0, 0, 0};
        try (var tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
            for (Path task : tasks.toList()) {
                String name = Files.readString(task.resolve("comm"));
                int kind = name.startsWith("job") ? 1 : name.startsWith("java") ? 2 : name.contains("Compiler") ? 3 : 0;
                if (kind > 0) ns[kind] += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
            }
        } catch (java.io.IOException threadEnded) {
            return cpu(pid);
        }
        return ns;
    }

    /** Series are drawn with a chance that falls as 1/rank. */
    static List<LogEntry> log(int rate, int seriesCount, int latePercent) {
        SplittableRandom random = new SplittableRandom(1);
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
        BucketSet half = BucketSet.of(IntStream.range(0, 2048));
        Epoch epoch = new Epoch(1, 0, Map.of("v1", half, "v2", half.complement()), Map.of(), null, null, null);
        List<LogEntry> log = new ArrayList<>(List.of(new LogEntry(0, new PartitionEntry.Barrier(0).encode())));
        for (int n = 0; n <= SECONDS * ENTRIES_PER_S; n++) {
            long nowS = NOW_S + (n - 1) / ENTRIES_PER_S;
            Encoder events = new Encoder();
            for (int i = 0; n > 0 && i < rate / ENTRIES_PER_S; i++) {
                int series = (int) Math.pow(seriesCount / 40.0 + 1, random.nextDouble()) * 40 - 1 - random.nextInt(40);
                String data = "{\"data\":{\"region\":\"eu-" + random.nextInt(7) + "\",\"sku\":\"m6g." + random.nextInt(24) + "\",\"resource\":\"vm-"
                        + Integer.toHexString(random.nextInt()) + "\",\"ms\":" + random.nextInt(4096) + "}}";
                long lateS = random.nextInt(100) < latePercent ? random.nextInt(14) : 0;
                String id = new UUID(random.nextLong(), random.nextLong()).toString();
                EventFormat.write(events, EventFormat.nanos(nowS - lateS, 1_000_000 * random.nextInt(1000)), Bytes.utf8("tenant-" + series / 4),
                        Bytes.utf8("meter_" + series % 4), Bytes.utf8("/hosts/h-" + random.nextInt(4000)), Bytes.utf8(i % 2 == 0 ? id : id.substring(6)),
                        new Amount().set(random.nextInt(99999), 3), Bytes.utf8(data));
            }
            for (EventReader event = new EventReader(events.bytes()); event.next(); ) writer.add(event, new Fingerprints());
            Advance tick = n == 0 ? new Advance(0, 0, List.of(epoch), new long[] {NOW_S})
                    : n % ENTRIES_PER_S == 0 ? new Advance(nowS, 1, List.of(), new long[] {nowS + 1}) : null;
            EventBlock block = writer.take(n % (5 * ENTRIES_PER_S) == 0);
            log.add(new LogEntry(n + 1, new PartitionEntry.Batch(0, n, 0, 0, tick, List.of(), block, Backfill.NONE).encode()));
        }
        return log;
    }
}
