import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** What a new event costs as more volumes on disk are swept: java -cp '.run/current/lib/*' SweepCost.java EMPTY_FOLDER */
public class SweepCost {
    static volatile int swept;

    public static void main(String[] args) throws Exception {
        var host = new DiskIdentityStore.Host(
                Settings.of(List.of(60L), 25, 1, 1, 1),
                () -> new Allowance(Allowance.FOR_EVER_S, Long.MAX_VALUE, Long.MIN_VALUE, swept),
                () -> Long.MIN_VALUE,
                Runnable::run,
                Runnable::run,
                damage -> {});
        var random = new SplittableRandom(1);
        try (var store = DiskIdentityStore.open(Path.of(args[0]), null, -1, host)) {
            for (int generation = 0; generation < 150; generation++) {
                store.add(random(random, 400_000), generation, generation);
                store.closeGeneration(generation, generation + 25, generation);
                store.forget(generation, generation);
            }
            System.out.println(store.size() + " identities, " + store.sizeInMemory() + " in memory");
            for (int volumes : new int[] {30, 0, 1, 10, 30}) {
                swept = volumes;
                store.forget(150, 150);
                measure(store, random, 100, volumes + " volumes, since " + store.holdings().rememberedSinceS());
            }
            swept = 1;
            store.forget(150, 150);
            String evict = "sync -f %1$s; for f in %1$s/*; do dd if=$f iflag=nocache count=0 status=none; done";
            new ProcessBuilder("sh", "-c", evict.formatted(args[0])).start().waitFor();
            measure(store, random, 1, "1 volume, out of the page cache");
        }
    }

    static void measure(DiskIdentityStore store, SplittableRandom random, int runs, String what) {
        long[] times = new long[500];
        Arrays.fill(times, 1_000_000_000_000_000L);
        var threads = ManagementFactory.getThreadMXBean();
        long cpu = threads.getCurrentThreadCpuTime();
        long wall = System.nanoTime();
        for (int run = 0; run < runs; run++) {
            Fingerprints asked = random(random, times.length);
            boolean[] found = new boolean[times.length];
            for (var search = store.find(asked, times, found, null); search != null; ) {
                search.run();
                search = store.find(asked, times, found, search);
            }
        }
        double events = 1000.0 * runs * times.length;
        System.out.printf(
                "%s: %.1f us of CPU and %.1f us in all an event%n",
                what, (threads.getCurrentThreadCpuTime() - cpu) / events, (System.nanoTime() - wall) / events);
    }

    static Fingerprints random(SplittableRandom random, int count) {
        Fingerprints made = new Fingerprints();
        for (int i = 0; i < count; i++) {
            made.add(random.nextLong(), random.nextLong());
        }
        return made;
    }
}
