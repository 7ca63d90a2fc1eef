import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.SplittableRandom;
import java.util.concurrent.*;

/** CPU and memory of one store, horizon by horizon. Arguments: millions of identities, generations, leader|follower. */
public class GrowthBench {
    public static void main(String[] args) throws Exception {
        long size = Long.parseLong(args[0]) * 1_000_000;
        int generations = Integer.parseInt(args[1]);
        boolean leader = args[2].equals("leader");
        var os = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
        Path folder = Files.createTempDirectory("identities");
        ExecutorService background = Executors.newFixedThreadPool(2);
        DiskIdentityStore store = DiskIdentityStore.open(folder, null, -1, background);
        SplittableRandom random = new SplittableRandom(1);
        Fingerprints batch = new Fingerprints();
        boolean[] found = new boolean[4000];
        boolean[] wanted = new boolean[4000];
        java.util.Arrays.fill(wanted, true);
        long index = 0;
        for (int horizon = 0; horizon < 3; horizon++) {
            long cpu = os.getProcessCpuTime(), findNs = 0, addNs = 0, longest = 0;
            double most = 0, sum = 0, looks = 0;
            for (int g = 0; g < generations; g++) {
                for (long n = 0; n < size / generations; n += found.length) {
                    batch.clear();
                    for (int i = 0; i < found.length; i++) batch.add(random.nextLong(), random.nextLong());
                    long t0 = System.nanoTime();
                    if (leader) store.findOrClaim(batch, wanted, found);
                    long t1 = System.nanoTime();
                    store.add(batch);
                    long t2 = System.nanoTime();
                    findNs += t1 - t0;
                    addNs += t2 - t1;
                    longest = Math.max(longest, t2 - t1);
                    if (store.size() > 3_000_000) {
                        double each = (double) store.memoryBytes() / store.size();
                        most = Math.max(most, each);
                        sum += each;
                        looks++;
                    }
                }
                store.closeGeneration(++index, index + generations - 1);
                store.forget(index);
            }
            long rssKb = Files.readAllLines(Path.of("/proc/self/status")).stream().filter(l -> l.startsWith("VmRSS"))
                    .mapToLong(l -> Long.parseLong(l.replaceAll("\\D", ""))).sum();
            System.out.printf("horizon %d: cpu %.1f ns (add %.1f, find %.1f), bytes mean %.2f most %.2f, longest %d ms, rss %d MB%n",
                    horizon, (os.getProcessCpuTime() - cpu) / (double) size, addNs / (double) size, findNs / (double) size,
                    sum / looks, most, longest / 1_000_000, rssKb >> 10);
        }
        store.close();
        long start = System.nanoTime(), cpu = os.getProcessCpuTime();
        store = DiskIdentityStore.open(folder, null, -1, background);
        System.out.printf("reopen: %.1f ns, cpu %.1f ns%n", (System.nanoTime() - start) / (double) store.size(),
                (os.getProcessCpuTime() - cpu) / (double) store.size());
        store.close();
        background.shutdown();
        Folders.delete(folder);
    }
}
