import dev.switchyard.core.archive.*;
import dev.switchyard.core.block.*;
import dev.switchyard.core.block.Dictionary;
import dev.switchyard.protocol.*;
import dev.switchyard.storage.objects.ObjectStores;
import java.lang.management.ManagementFactory;
import java.util.*;

/** java -cp 'lib/*' SplitCost.java ARCHIVE EVENTS_A_BLOCK: what dealing a segment's worth of an archive's events costs. */
public class SplitCost {
    public static void main(String[] args) {
        ObjectStore store = ObjectStores.open(args[0]);
        ArchivedLog log = new ArchivedLog(store, ArchiveOwner.of(store), 0);
        SegmentScan scan = SegmentScan.ofLogTimes(log, log.newest(), ReadAhead.NONE, 0, Long.MAX_VALUE);
        List<Bytes> events = new ArrayList<>();
        while (events.size() < 1_000_000) {
            scan.next().forEach((loggedS, backfilled, e) -> {
                while (e.next()) {
                    Encoder out = new Encoder(300);
                    EventFormat.write(out, e.timeNanos(), e.tenantBytes(), Bytes.utf8(e.meter()), Bytes.utf8(e.source()), Bytes.utf8(e.id()), e.value(), e.rest());
                    events.add(out.bytes());
                }
            });
        }
        Collections.shuffle(events, new Random(1));
        IdentityKey key = new IdentityKey(1, 2);
        BlockWriter writer = new BlockWriter(key);
        List<EventBlock> blocks = new ArrayList<>();
        for (int i = 1; i <= 1_000_000; i++) {
            EventReader event = new EventReader(events.get(i - 1));
            event.next();
            writer.add(event, new Fingerprints());
            if (i % Integer.parseInt(args[1]) == 0) {
                blocks.add(writer.take(false).copy());
            }
        }
        events.clear();
        long best = Long.MAX_VALUE;
        Encoder out = new Encoder();
        for (int round = 0; round < 15; round++) {
            long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            BlockSplitter splitter = new BlockSplitter(key, 128);
            Dictionary names = Dictionary.empty();
            out.truncate(0);
            int loose = 0;
            for (EventBlock block : blocks) {
                names = names.with(block);
                BlockReader reader = new BlockReader(block, names);
                splitter.add(reader);
                if ((loose += reader.count()) >= 65536) {
                    loose = 0;
                    splitter.take((taken, part) -> taken.write(out));
                }
            }
            splitter.take((taken, part) -> taken.write(out));
            best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began);
        }
        System.out.printf("%d ns an event; %.1f bytes from %.1f%n", best / 1_000_000, out.size() / 1e6, blocks.stream().mapToLong(EventBlock::bytes).sum() / 1e6);
    }
}
