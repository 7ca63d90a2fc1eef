import dev.switchyard.core.block.*;
import dev.switchyard.core.partition.*;
import dev.switchyard.core.rows.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.core.worker.*;
import dev.switchyard.job.*;
import dev.switchyard.protocol.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * CPU time of one thread for a worker's computation, and for adding its commits to a ledger's table. One case a JVM:
 * java -XX:+UseSerialGC -Xmx3g -cp LIB/* MeterCost.java CASE TENANTS.
 */
public class MeterCost {
    static final long NOW_S = 1_800_000_000;
    static final int SECONDS = 20, PER_SECOND = 50_000;

    public static void main(String[] args) throws Exception {
        List<Bytes> log = log(Integer.parseInt(args[1]));
        Settings settings = new Settings(List.of(60L), 900, 0, 2, 1, 1, 20);
        Job job = job(args[0]);
        double[] work = new double[9], add = new double[9];
        RowTable table = null;
        for (int round = 0; round < 9; round++) {
            List<Commit> commits = new ArrayList<>();
            Computation run = new Computation(settings, new Task(Lane.owner("v1"), 0, 0, 0, null), Checkpoint.START,
                    job, "b", Computation.CHUNK_BYTES, commits::add);
            long start = cpu();
            for (int i = 0; i < log.size(); i++) run.apply(i, log.get(i));
            work[round] = (cpu() - start) / (double) (SECONDS * PER_SECOND);
            // Into a new table, and then again as later commits would be.
            table = new RowTable();
            int passes = Math.max(4, 20_000_000 / commits.stream().mapToInt(Commit::bytes).sum());
            start = cpu();
            for (int pass = 0; pass < passes; pass++)
                for (Commit commit : commits) for (Commit.Block block : commit.blocks()) table.addAll(block.rows());
            add[round] = (cpu() - start) / (double) passes / table.size();
        }
        Arrays.sort(work);
        Arrays.sort(add);
        System.out.printf("%-14s %7s tenants: worker %6.1f ns/event, ledger %5.1f ns/row, %7d rows of %d bytes%n",
                args[0], args[1], work[4], add[4], table.size(), table.memoryBytes() / table.size());
    }

    static Job job(String name) throws Exception {
        Job job = name.equals("stock") || name.contains(":") ? new StockJob() : name.equals("jar-sent")
                ? (event, meters) -> meters.addAsSent() : (event, meters) -> meters.add("other", event.value());
        if (name.contains(":")) { // aggregate:field[:dimension]
            String[] part = name.split(":");
            job.configure(Map.of("meters", "[{'name':'m','type':'vm','aggregate':'%s','value':'%s','by':[%s]}]"
                    .formatted(part[0], part[1], part.length > 2 ? "'" + part[2] + "'" : "").replace('\'', '"')));
        }
        try {
            var wrap = Class.forName("dev.switchyard.worker.UserJob").getDeclaredConstructors()[0];
            wrap.setAccessible(true);
            java.util.function.Consumer<Object> none = late -> {};
            return job instanceof StockJob ? job : (Job) wrap.newInstance(job, none);
        } catch (ClassNotFoundException olderRelease) {
            return job;
        }
    }

    static List<Bytes> log(int tenants) throws Exception {
        Random random = new Random(1);
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
        List<Bytes> log = new ArrayList<>(List.of(new PartitionEntry.Barrier(0).encode()));
        for (int second = 0; second <= SECONDS; second++) {
            Encoder events = new Encoder();
            for (int i = 0; second > 0 && i < PER_SECOND; i++) {
                String data = "{'data':{'n':%d,'region':'r%d','user':'user-%d'}}"
                        .formatted(random.nextInt(999), random.nextInt(4), random.nextInt(50));
                EventFormat.write(events, EventFormat.nanos(NOW_S + second - 1, 1_000_000 * (i % 1000)),
                        Bytes.utf8("tenant-" + random.nextInt(tenants)), Bytes.utf8("vm"), Bytes.utf8("s"),
                        Bytes.utf8("e" + i), new Amount().set(i, 0), Bytes.utf8(data.replace('\'', '"')));
            }
            for (EventReader event = new EventReader(events.bytes()); event.next(); ) writer.add(event, new Fingerprints());
            Advance tick = second == 0 ? new Advance(0, 0, List.of(Epoch.first("v1")), new long[] {NOW_S})
                    : new Advance(NOW_S + second - 1, 1, List.of(), new long[] {NOW_S + second});
            List<Object> parts = new ArrayList<>(List.of(0, second, 0, 0, tick, List.of(), writer.take(false)));
            var batch = PartitionEntry.Batch.class.getConstructors()[0];
            if (batch.getParameterCount() > parts.size()) parts.add(batch.getParameterTypes()[7].getField("NONE").get(null));
            log.add(((PartitionEntry) batch.newInstance(parts.toArray())).encode());
        }
        return log;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
