import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.DiskIdentityStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * One store through horizons of 60 generations. Arguments: a folder, millions of identities in a horizon, how many
 * horizons, "leader" or "follower". Runs of 500 with 1% resends are judged, and entries of 30 runs are applied. Other
 * memory is swept between entries, as the rest of a node would. Background work runs between entries on the same thread,
 * so it never lags, however fast the store is fed. Every answer is checked.
 */
public class StoreCost {
    static final int GENERATIONS = 60, RUN = Integer.getInteger("run", 500), RUNS = 15_000 / RUN;
    static final Queue<Runnable> TASKS = new ArrayDeque<>();
    static final long[] OTHER = new long[1 << 20];

    static DiskIdentityStore open(Path folder) throws Exception {
        var host = new DiskIdentityStore.Host(Settings.of(List.of(60L), GENERATIONS, 0, 2, 1), () -> new Allowance(0, 0, 0), () -> 0, TASKS::add, TASKS::add, e -> {});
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

    static long io(String field) throws Exception {
        return Files.readAllLines(Path.of("/proc/self/io")).stream().filter(l -> l.startsWith(field)).mapToLong(l -> Long.parseLong(l.split(" ")[1])).sum();
    }

    static final Fingerprints[] ASKED = new Fingerprints[RUNS];
    static final Fingerprints FRESH = new Fingerprints();
    static final long[] TIMES = new long[RUN];
    static final boolean[] WANTED = new boolean[RUN], FOUND = new boolean[RUN];
    static long next = 1, deferred;

    static void makeEntry(long resentWithin) {
        FRESH.clear();
        for (Fingerprints run : ASKED) {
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
        for (Fingerprints run : ASKED) {
            for (var search = store.find(run, TIMES, FOUND, null); search != null; search = store.find(run, TIMES, FOUND, search)) {
                search.run();
                deferred++;
            }
            store.claim(run, WANTED, FOUND);
            for (int i = 0; i < RUN; i++) if (FOUND[i] != (i % 100 == 99)) throw new AssertionError("wrong near " + next);
        }
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        Folders.delete(folder);
        long perGeneration = Long.parseLong(args[1]) * 1_000_000 / GENERATIONS;
        boolean leader = args[3].equals("leader");
        Arrays.setAll(ASKED, i -> new Fingerprints());
        Arrays.fill(WANTED, true);
        DiskIdentityStore store = open(folder);
        int generation = 0;
        for (int horizon = 0; horizon < Integer.parseInt(args[2]); horizon++) {
            long first = next, judging = 0, applying = 0, background = 0, longest = 0, written = io("wchar"), read = io("rchar");
            double bytes = 0, held = 0;
            for (int g = 0; g < GENERATIONS; g++, generation++) {
                for (long done = 0; done < perGeneration; done += RUN * RUNS) {
                    makeEntry(4 * perGeneration);
                    long t0 = cpu();
                    if (leader) judge(store);
                    long t1 = cpu();
                    store.add(FRESH, 1, 1);
                    if (done + RUN * RUNS >= perGeneration) {
                        store.closeGeneration(generation, generation + GENERATIONS, generation + 1);
                        store.forget(generation + 1, generation + 1);
                    }
                    long t2 = cpu();
                    bytes += store.memoryBytes();
                    held += store.size();
                    while (!TASKS.isEmpty()) TASKS.remove().run();
                    judging += t1 - t0;
                    applying += t2 - t1;
                    background += cpu() - t2;
                    longest = Math.max(longest, t2 - t1);
                }
            }
            double n = next - first;
            System.out.printf("%s %sM horizon %d: %.0f ns (judge %.0f, apply %.0f, background %.0f), longest apply %d ms, memory %.2f, written %.1f, read %.1f, deferred %d%n",
                    args[3], args[1], horizon, (judging + applying + background) / n, judging / n, applying / n, background / n, longest / 1_000_000, bytes / held, (io("wchar") - written) / n, (io("rchar") - read) / n, deferred);
        }
        if (!leader) {
            for (long done = 0; done < perGeneration / 2; done += RUN * RUNS) { // An election comes at any time.
                makeEntry(1);
                store.add(FRESH, 1, 1);
                while (!TASKS.isEmpty()) TASKS.remove().run();
            }
            for (int stage = 0; stage < 7; stage++) { // What is built in the background is held back until a stage ends.
                long first = next, longest = 0, judging = 0;
                for (int entry = 0; entry < 20; entry++) {
                    makeEntry(4 * perGeneration);
                    long t0 = cpu();
                    judge(store);
                    store.add(FRESH, 1, 1);
                    longest = Math.max(longest, cpu() - t0);
                    judging += entry < 10 ? 0 : cpu() - t0;
                }
                long t0 = cpu();
                while (!TASKS.isEmpty()) TASKS.remove().run();
                System.out.printf("a new leader: %d ns, longest entry %d ms, then builds for %d ms%n", 2 * judging / (next - first), longest / 1_000_000, (cpu() - t0) / 1_000_000);
            }
        }
        store.close();
        for (Path file : Folders.list(folder, "ids-")) file.toFile().setLastModified(file.getFileName().toString().startsWith("ids-" + (generation - 1) + "-") ? 100_000 : 0);
        long t0 = cpu(), read = io("rchar");
        store = open(folder);
        System.out.printf("start: %.1f ns and %.1f bytes read an identity%n", (double) (cpu() - t0) / store.size(), (double) (io("rchar") - read) / store.size());
        store.close();
        Folders.delete(folder);
    }
}
