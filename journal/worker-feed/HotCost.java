import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.*;
import dev.switchyard.job.Job;
import dev.switchyard.job.internal.JobCall;
import java.lang.management.ManagementFactory;
import java.util.*;

/** WorkerCost's log computed flat out in this process, with warm code and caches: HotCost meterline|small JOB */
public class HotCost {
    public static void main(String[] args) throws Exception {
        boolean small = args[0].equals("small");
        int rate = small ? 66_000 : 200_000;
        List<LogEntry> log = WorkerCost.log(rate, small ? 530_000 : 53_000, small ? 25 : 2);
        Class<? extends Job> type = WorkerCost.JARS.get(args[1]);
        Job own = type == null ? new StockJob() : type.getConstructor().newInstance();
        own.configure(WorkerCost.settings(args[1]));
        Job job = type == null ? own : (event, meters) -> JobCall.run(own, event, meters, late -> {});
        long best = Long.MAX_VALUE, garbage = 0;
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 6; round++) {
            long start = threads.getCurrentThreadCpuTime(), allocated = threads.getCurrentThreadAllocatedBytes();
            Computation run = new Computation(WorkerCost.SETTINGS, new Task(Lane.owner("v1"), 0, 0, 0, null), Checkpoint.START, job, "b", 512 << 10, commit -> {});
            log.forEach(entry -> run.apply(entry.index(), entry.bytes()));
            best = Math.min(best, threads.getCurrentThreadCpuTime() - start);
            garbage = threads.getCurrentThreadAllocatedBytes() - allocated;
        }
        System.out.printf("%s %s %s: %d ns and %d bytes an event%n", args[0], args[1], System.getenv("LABEL"), best / rate / WorkerCost.SECONDS, garbage / rate / WorkerCost.SECONDS);
    }
}
