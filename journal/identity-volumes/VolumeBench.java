import com.sun.management.OperatingSystemMXBean;
import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * One store, as a leader or a follower, through three horizons of 60 generations, in batches of 2,000 with 1% resends.
 * Arguments: a folder, millions of identities in a horizon, "leader" or "follower". Every answer is checked. The lines
 * that end in a comment are the only ones that differ for the rings.
 */
public class VolumeBench {
    static final int GENERATIONS = 60;
    static final int BATCH = 2000;
    static final ExecutorService POOL = Executors.newFixedThreadPool(4);
    static final ExecutorService SYNCER = Executors.newSingleThreadExecutor();

    static DiskIdentityStore open(Path folder) throws Exception {
        var host = new DiskIdentityStore.Host(Settings.of(List.of(60L), GENERATIONS, 0, 2, 1), () -> new Allowance(0, 0, 0), () -> 0, POOL, SYNCER, e -> {}); // host
        DiskIdentityStore store = DiskIdentityStore.open(folder, null, -1, host); // open
        store.load(Runnable::run);
        return store;
    }

    static void judge(DiskIdentityStore store, Fingerprints batch, long[] times, boolean[] wanted, boolean[] found) {
        if (store.find(batch, times, found, null) != null) throw new AssertionError("deferred"); // find
        store.claim(batch, wanted, found); // claim
    }

    static long mix(long x) {
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return x ^ x >>> 31;
    }

    static long cpuNs() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    static long io(String field) throws Exception {
        return Files.readAllLines(Path.of("/proc/self/io")).stream().filter(l -> l.startsWith(field)).mapToLong(l -> Long.parseLong(l.split(" ")[1])).sum();
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        Folders.delete(folder);
        long perGeneration = Long.parseLong(args[1]) * 1_000_000 / GENERATIONS;
        boolean leader = args[2].equals("leader");
        Fingerprints batch = new Fingerprints();
        Fingerprints fresh = new Fingerprints();
        long[] times = new long[BATCH];
        boolean[] wanted = new boolean[BATCH];
        boolean[] found = new boolean[BATCH];
        Arrays.fill(wanted, true);
        DiskIdentityStore store = open(folder);
        long next = 1;
        int generation = 0;
        for (int horizon = 0; horizon < 3; horizon++) {
            long cpu = cpuNs(), first = next, findNs = 0, addNs = 0, longestNs = 0, written = io("wchar"), reads = io("syscr");
            double sum = 0, most = 0;
            int samples = 0;
            for (int g = 0; g < GENERATIONS; g++, generation++) {
                for (long done = 0; done < perGeneration; done += BATCH) {
                    batch.clear();
                    fresh.clear();
                    long before = next;
                    for (int i = 0; i < BATCH; i++) {
                        boolean resend = i % 100 == 99;
                        long id = resend ? next - 1 - Long.remainderUnsigned(mix(next), Math.min(next - 1, perGeneration)) : next++;
                        batch.add(mix(id), mix(~id));
                        if (!resend) fresh.add(mix(id), mix(~id));
                    }
                    long t0 = System.nanoTime();
                    if (leader) {
                        judge(store, batch, times, wanted, found);
                        for (int i = 0; i < BATCH; i++) if (found[i] != (i % 100 == 99)) throw new AssertionError("wrong at " + before);
                    }
                    long t1 = System.nanoTime();
                    store.add(fresh, 1, 1); // add
                    long t2 = System.nanoTime();
                    findNs += t1 - t0;
                    addNs += t2 - t1;
                    longestNs = Math.max(longestNs, t2 - t0);
                    if (generation >= GENERATIONS / 3 && done / BATCH % 50 == 0) {
                        double each = (double) store.memoryBytes() / store.size();
                        sum += each;
                        most = Math.max(most, each);
                        samples++;
                    }
                }
                long t0 = System.nanoTime();
                store.closeGeneration(generation, generation + GENERATIONS, generation + 1); // close
                store.forget(generation + 1, generation + 1); // forget
                addNs += System.nanoTime() - t0;
                longestNs = Math.max(longestNs, System.nanoTime() - t0);
            }
            double n = next - first;
            System.out.printf("%s horizon %d: cpu %.0f ns, find %.0f, add %.0f, longest %d ms, bytes each %.2f (most %.2f), written %.1f, reads per 1000 %.1f%n",
                    args[2], horizon, (cpuNs() - cpu) / n, findNs / n, addNs / n, longestNs / 1_000_000, sum / samples, most, (io("wchar") - written) / n, (io("syscr") - reads) * 1000 / n);
        }
        Thread.sleep(1500);
        store.close();
        for (Path file : Folders.list(folder, "ids-")) file.toFile().setLastModified(file.getFileName().toString().startsWith("ids-" + (generation - 1) + "-") ? 100_000 : 0);
        for (String start : List.of("start", "start with no stored index")) {
            long t0 = System.nanoTime(), read = io("rchar");
            store = open(folder);
            System.out.printf("%s: %d ms, %.1f ns and %.1f bytes read an identity%n", start, (System.nanoTime() - t0) / 1_000_000, (double) (System.nanoTime() - t0) / store.size(), (double) (io("rchar") - read) / store.size());
            store.close();
            for (Path file : Folders.list(folder, "tags-")) Files.delete(file);
        }
        Folders.delete(folder);
        System.exit(0);
    }
}
