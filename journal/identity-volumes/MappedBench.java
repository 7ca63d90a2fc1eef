package dev.switchyard.storage.identity;

import java.io.FileOutputStream;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.BufferUtil;
import org.agrona.IoUtil;

/**
 * What a new leader does if followers hold no index in memory: it maps the stored tables, or reads them in. Each is tried
 * with the files in the page cache and out of it. The mapped look-up checks no checksum, which flatters it. Arguments: a
 * folder, and millions of identities.
 */
public class MappedBench {
    static final int TABLES = 8;
    static final int HEADER_BYTES = 12 + 256 * 24 + 4;

    static long diskReads() throws Exception {
        return Files.readAllLines(Path.of("/proc/self/io")).stream().filter(l -> l.startsWith("read_bytes")).mapToLong(l -> Long.parseLong(l.split(" ")[1])).sum();
    }

    public static void main(String[] args) throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        long each = Long.parseLong(args[1]) * 1_000_000 / TABLES;
        List<TagFile> files = new ArrayList<>();
        Decoded batch = new Decoded();
        for (int t = 0; t < TABLES; t++) {
            try (TagTable table = TagTable.withRoomFor(each)) {
                for (long done = 0; done < each; done += 1000) {
                    batch.size = 0;
                    batch.extend(1000);
                    for (int i = 0; i < 1000; i++) batch.highs[i] = random.nextLong();
                    table.insert(batch, 0);
                }
                files.add(new TagFile(Path.of(args[0], "tags-" + t), table.lines(), List.of()));
                try (FileOutputStream out = new FileOutputStream(files.get(t).path().toFile())) {
                    files.get(t).write(table, out);
                }
            }
        }
        for (String way : List.of("mapped", "read in", "mapped", "read in", "mapped cold", "read in cold")) {
            for (TagFile file : way.endsWith("cold") ? files : List.<TagFile>of()) {
                new ProcessBuilder("dd", "if=" + file.path(), "iflag=nocache", "count=0", "status=none").start().waitFor();
            }
            long start = System.nanoTime(), read = diskReads();
            long[] starts = new long[TABLES];
            int stride = way.startsWith("mapped") ? 96 : 64;
            List<AutoCloseable> held = new ArrayList<>();
            for (int t = 0; t < TABLES; t++) {
                if (stride == 96) {
                    try (FileChannel channel = FileChannel.open(files.get(t).path())) {
                        MappedByteBuffer map = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
                        starts[t] = BufferUtil.address(map) + HEADER_BYTES;
                        held.add(() -> IoUtil.unmap(map));
                    }
                } else {
                    TagTable table = files.get(t).load();
                    starts[t] = table.address(0);
                    held.add(table);
                }
            }
            long matches = probe(files, starts, stride, 400_000, random);
            long first = System.nanoTime();
            matches += probe(files, starts, stride, 2_000_000, random);
            System.out.printf("%s: first 400,000 look-ups done after %d ms, then %d ns each; %d MB from disk; %d matches%n",
                    way, (first - start) / 1_000_000, (System.nanoTime() - first) / 2_000_000, (diskReads() - read) >> 20, matches);
            for (AutoCloseable part : held) part.close();
        }
        for (TagFile file : files) Files.delete(file.path());
    }

    static long probe(List<TagFile> files, long[] starts, int stride, int count, SplittableRandom random) {
        long matches = 0;
        for (int i = 0; i < count; i++) {
            long high = random.nextLong();
            for (int t = 0; t < TABLES; t++) {
                int lines = files.get(t).lines();
                for (int line = TagTable.home(high, lines); ; line = TagTable.next(line, high, lines)) {
                    long address = starts[t] + (long) line * stride;
                    matches += TagTable.mayHold(address, high) && TagTable.matches(null, address, high) != 0 ? 1 : 0;
                    if (TagTable.hasTrace(null, address, high) == 0) break;
                }
            }
        }
        return matches;
    }
}
