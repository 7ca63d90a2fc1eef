package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.storage.Folders;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * One volume at its real size: what indexing it costs, how often its filter errs, and what a leader pays to probe 24
 * copies of it. Arguments: a folder, segments, identities in each, copies, "cold" or "warm". Segments are kept for the next run.
 */
public class VolumeCost {
    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static void evict(Path folder) throws Exception {
        new ProcessBuilder("sh", "-c", "for f in " + folder + "/*; do sync $f; dd if=$f iflag=nocache count=0; done").start().waitFor();
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectories(Path.of(args[0]));
        int count = Integer.parseInt(args[1]), each = Integer.parseInt(args[2]), copies = Integer.parseInt(args[3]);
        SegmentWriter writer = new SegmentWriter(folder, Runnable::run, Runnable::run);
        List<Segment> segments = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Segment segment = Segment.of(folder, new Segment.Key(each, i, 0), each, EventTimes.ANY, new Segment.End(i + 1, 0, 0));
            if (!Files.exists(segment.file())) {
                try (Tail tail = new Tail()) {
                    SplittableRandom random = new SplittableRandom(i);
                    Fingerprints some = new Fingerprints();
                    for (int k = 0; k < each; k++) some.add(random.nextLong(), random.nextLong());
                    tail.claimAll(some);
                    tail.add(each, EventTimes.ANY);
                    writer.writeNow(segment, tail.seal(), true).close();
                }
            }
            segments.add(SegmentFormat.open(segment.file()));
        }
        double n = (double) count * each;
        IndexFile index = null;
        for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
            if (index != null) Files.delete(index.path());
            if (args[4].equals("cold")) evict(folder);
            long t = cpu(), wall = System.nanoTime();
            index = IndexWriter.write(segments, writer);
            System.out.printf("indexing: %.1f ns of CPU, %.1f in all, %.2f bytes%n", (cpu() - t) / n, (System.nanoTime() - wall) / n, Files.size(index.path()) / n);
        }
        if (args[4].equals("cold")) evict(folder);
        List<Volume> volumes = new ArrayList<>();
        for (int i = 0; i < copies; i++) volumes.add(Volume.found(new ArrayList<>(segments), index));
        FilterProbes probes = new FilterProbes();
        SplittableRandom random = new SplittableRandom(-1);
        for (int layer = 0; layer < Integer.getInteger("layers", 8); layer++) {
            long wall = System.nanoTime();
            volumes.get(0).setLayer(layer, index.readLayer(layer));
            long readMs = (System.nanoTime() - wall) / 1_000_000;
            for (Volume other : volumes.subList(1, copies)) { // To an identity that is not in it, a filter is noise.
                OffHeap noise = OffHeap.unset(index.filter().layerBytes());
                for (long at = 0; at < noise.bytes(); at += 8) org.agrona.UnsafeAccess.UNSAFE.putLong(noise.start() + at, random.nextLong());
                other.setLayer(layer, noise);
            }
            probes.use(volumes);
            int run = Integer.getInteger("run", 500), runs = 24_000_000 / copies / run;
            long reads = 0, nanos = 0;
            Fingerprints asked = new Fingerprints();
            for (int i = 0; i < runs; i++) {
                asked.clear();
                for (int k = 0; k < run; k++) asked.add(random.nextLong(), random.nextLong());
                FileSearch search = new FileSearch(run, 0, 0, () -> 0);
                long t = System.nanoTime();
                probes.find(asked, new boolean[run], search);
                nanos += System.nanoTime() - t;
                reads += search.size();
            }
            System.out.printf("%.1f bits: %.4f%% of probes match, %.0f ns an event; the layer was read in %d ms%n",
                    8 * (layer + 1) * index.filter().layerBytes() / n, 100.0 * reads / runs / run / copies, (double) nanos / runs / run, readMs);
        }
        Files.delete(index.path());
    }
}
