import dev.switchyard.core.backup.*;
import dev.switchyard.core.backup.BackupRecord.*;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.rows.*;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;

/**
 * Month EMPTY.backup OUT TENANTS [levels]: a backup of a cluster that has run for 40 days, and has rows in the 744 hours and 60
 * minutes before the present hour, and in the sealed minutes of this one. Tenant t has four meters, each with a count of 10 and a
 * sum of t + 1 in each window. With levels, it also resizes one of its five machines once a day. Built against release 0.6.
 */
public class Month {
    public static void main(String[] args) throws Exception {
        byte[] empty = Files.readAllBytes(Path.of(args[0]));
        int startBytes = frameBytes(empty, 19);
        Start start = (Start) BackupFormat.readFrames(new Bytes(empty, 19, startBytes)).get(0);
        int tenants = Integer.parseInt(args[2]);
        History old = start.history();
        Era era = old.newest();
        long foundedS = era.timeS() - 40 * 86_400;
        long sealedS = era.timeS() - 960;
        List<Window> windows = new ArrayList<>();
        for (long hourS = (sealedS / 3600 - 744) * 3600; hourS + 3600 <= sealedS; hourS += 3600) {
            windows.add(new Window(3600, hourS));
        }
        for (long minuteS = (sealedS / 3600 - 1) * 3600; minuteS + 60 <= sealedS; minuteS += 60) {
            windows.add(new Window(60, minuteS));
        }
        Era aged = new Era(era.timeS(), era.routing(), era.committedS(), era.holds(), era.completeFromS(), era.clusterId(),
                foundedS, era.corrections(), era.relivedFromS(), era.archivedThroughS(), era.restoredAtS(), era.builds());
        History history = new History(List.of(aged), old.position() + windows.size(), old.keptFromS(), 0, foundedS);
        try (var out = new BufferedOutputStream(Files.newOutputStream(Path.of(args[1])), 1 << 20)) {
            out.write(BackupFormat.preamble().copy());
            out.write(BackupFormat.frame(new Start(start.clusterId(), start.settings(), start.retention(), history, 0, 0,
                    start.unfinished(), List.of(), 0, null)).copy());
            Map<Integer, Bytes> sums = sums(tenants);
            long position = 0;
            for (Window window : windows) {
                WindowHeader header = new WindowHeader(window, 1, true, window.endS() + 900,
                        era.routing().at(window.startS()).number(), ++position, List.of(),
                        Map.of("v1", List.of("v1-b0")));
                Map<Integer, Encoder> blocks = new TreeMap<>();
                sums.forEach((bucket, rows) -> blocks.put(bucket, new Encoder().putRaw(rows)));
                for (int t = (int) (window.startS() / 3600 % 24); args.length > 3 && window.sizeS() == 3600 && t < tenants; t += 24) {
                    long day = window.startS() / 86_400;
                    String change = LevelChange.member((window.startS() + 5) * 1_000_000_000L, 0, "vm-" + day % 5);
                    Encoder block = blocks.get(Partitioner.bucket("tenant-" + t));
                    block.putRaw(new RowKey("vcpus", Aggregate.LEVEL, new TreeMap<>(), change).seriesOf("tenant-" + t));
                    new RowState().set(1, new Amount().set(1 + day % 8, 0)).write(block);
                }
                List<Bytes> all = blocks.values().stream().map(Encoder::bytes).toList();
                out.write(BackupFormat.frame(new Sealed(header, all)).copy());
            }
            out.write(BackupFormat.frame(new End(windows.size(), KeptWindows.ALL, false)).copy());
        }
    }

    private static int frameBytes(byte[] file, int at) {
        return 16 + (int) (new Decoder(new Bytes(file, at, 8)).getFixed() >>> 32);
    }

    private static Map<Integer, Bytes> sums(int tenants) {
        Map<Integer, Encoder> blocks = new TreeMap<>();
        for (int t = 0; t < tenants; t++) {
            for (int meter = 0; meter < 4; meter++) {
                Encoder block = blocks.computeIfAbsent(Partitioner.bucket("tenant-" + t), first -> new Encoder());
                new Amount().set(t + 1, 0).write(block.putString("tenant-" + t).putString("m" + meter).putVarint(10));
            }
        }
        Map<Integer, Bytes> sums = new TreeMap<>();
        blocks.forEach((bucket, rows) -> sums.put(bucket, rows.bytes()));
        return sums;
    }
}
