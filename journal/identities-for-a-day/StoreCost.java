import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/**
 * A young store, of this release or the last. Arguments: a folder, events/s, seconds, "leader" or "follower". Runs of 333
 * with 1% resends are judged, and an entry is applied for each 10 ms. Other memory is swept between entries, as the rest
 * of a node would. Background work runs between entries on the same thread. Every answer is checked.
 */
public class StoreCost {
    static final int RUN = Integer.getInteger("run", 333);
    static final Queue<Runnable> TASKS = new ArrayDeque<>();
    static final long[] OTHER = new long[1 << 18];
    static final Fingerprints FRESH = new Fingerprints();
    static final boolean[] WANTED = new boolean[RUN], FOUND = new boolean[RUN];
    static Fingerprints[] asked;
    static long next = 1;

    static DiskIdentityStore open(Path folder) throws Exception {
        var unlimited = (Allowance) Arrays.stream(Allowance.class.getFields()).filter(f -> f.getType() == Allowance.class).findAny().get().get(null);
        var host = new DiskIdentityStore.Host(Settings.of(List.of(60L), 900, 0, 2, 3), () -> unlimited, () -> 0, TASKS::add, TASKS::add, e -> {});
        DiskIdentityStore store = DiskIdentityStore.open(folder, null, -1, host);
        store.load(Runnable::run);
        return store;
    }

    static long mix(long x) {
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return x ^ x >>> 31;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static void makeEntry(long resentWithin) {
        FRESH.clear();
        for (Fingerprints run : asked) {
            run.clear();
            for (int i = 0; i < RUN; i++) {
                boolean resend = i % 100 == 99;
                long id = resend ? next - 1 - Long.remainderUnsigned(mix(next), Math.min(next - 1, resentWithin)) : next++;
                run.add(mix(id), mix(~id));
                if (!resend) FRESH.add(mix(id), mix(~id));
            }
        }
        for (int i = 0; i < OTHER.length; i += 8) OTHER[i]++;
    }

    static void judge(DiskIdentityStore store) {
        for (Fingerprints run : asked) {
            for (var search = store.find(run, FOUND, null); search != null; search = store.find(run, FOUND, search)) search.run();
            store.claim(run, WANTED, FOUND);
            for (int i = 0; i < RUN; i++) if (FOUND[i] != (i % 100 == 99)) throw new AssertionError("wrong near " + next);
        }
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        Folders.delete(folder);
        int rate = Integer.parseInt(args[1]), entries = 100 * Integer.parseInt(args[2]);
        asked = new Fingerprints[rate / 100 / RUN];
        Arrays.setAll(asked, i -> new Fingerprints());
        Arrays.fill(WANTED, true);
        DiskIdentityStore store = open(folder);
        long judging = 0, applying = 0, background = 0;
        List<String> stalls = new ArrayList<>();
        for (int entry = 1; entry <= entries; entry++) {
            makeEntry(Long.getLong("resentWithinS", 5) * rate);
            long t0 = cpu();
            if (args[3].equals("leader") || entry == entries) judge(store);
            long t1 = cpu();
            store.add(FRESH, 1, 1);
            if (entry % 1500 == 0) {
                store.closeGeneration(entry, 1000, entry / 100);
                store.forget(0, entry / 100);
            }
            long t2 = cpu();
            while (!TASKS.isEmpty()) TASKS.remove().run();
            judging += t1 - t0;
            applying += t2 - t1;
            background += cpu() - t2;
            if (t2 - t0 > 8_000_000 && entry > 20) stalls.add((t2 - t0) / 1_000_000 + " ms at " + entry / 100 + " s");
        }
        double n = next;
        System.out.printf("%s at %d/s: %.0f ns (judge %.0f, apply %.0f, background %.0f), stalls %s%n",
                args[3], rate, (judging + applying + background) / n, judging / n, applying / n, background / n, stalls);
        store.close();
        for (Path file : Folders.list(folder, "ids-")) file.toFile().setLastModified(file.getFileName().toString().startsWith("ids-0-") ? 100_000 : 0);
        long t0 = System.nanoTime();
        store = open(folder);
        System.out.printf("  a start: %.1f ns an identity%n", (double) (System.nanoTime() - t0) / store.size());
        store.close();
        Folders.delete(folder);
    }
}
