package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals events to their logs, as few {@link PackedRun}s for each. It keeps its arrays, and is for one thread. */
public final class RunSorter {
    /** In the place of a bucket's log. */
    private static final int BY_ID = -1;

    /** More than any amount takes. */
    private static final int WIDE_BYTES = 64;

    private final int mostBytes;
    private final OpenBlock open = new OpenBlock();
    private final EventPool gathered = new EventPool();
    private final PoolWriter writer = new PoolWriter();
    private final int[] logsByBucket = new int[Partitioner.BUCKETS];
    private @Nullable Partitioner partitioner;

    /** By log, where its events end in {@link #order}. */
    private int[] ends = {};

    // By a pool's series.
    private char[] buckets = {};

    // By a pool's event.
    private int[] logs = {};
    private int[] weights = {};

    /** Its events, with each log's together. */
    private int[] order = {};

    private byte[] spelledId = {};

    /** @param mostBytes bounds both the length and the {@link PackedRun#weight} of a run that it makes, unless that has one event */
    public RunSorter(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** By log, the events of those packed runs, in the order in which they came. */
    public Map<Integer, List<Bytes>> sort(List<Bytes> runs, Partitioner homes) {
        gather(runs);
        return sort(gathered, homes);
    }

    Map<Integer, List<Bytes>> sort(EventPool pool, Partitioner homes) {
        findLogs(pool, homes);
        weigh(pool);
        putInOrder(pool.columns.count);
        Map<Integer, List<Bytes>> sorted = new TreeMap<>();
        for (int log = 0, from = 0; log < ends.length; from = ends[log++]) {
            if (ends[log] > from) {
                List<Bytes> runs = new ArrayList<>();
                deal(pool, from, ends[log], mostBytes, runs);
                sorted.put(log, runs);
            }
        }
        return sorted;
    }

    /** The events of the wanted logs, as one packed run however long; empty if it has none. */
    public Bytes keep(Bytes run, Partitioner homes, IntPredicate wanted) {
        gather(List.of(run));
        findLogs(gathered, homes);
        weigh(gathered);
        int[] kept = IntStream.range(0, gathered.columns.count)
                .filter(event -> wanted.test(logs[event]))
                .toArray();
        int weight = Arrays.stream(kept).map(event -> weights[event]).sum();
        return kept.length == 0 ? Bytes.EMPTY : writer.write(gathered, kept, 0, kept.length, weight);
    }

    private void gather(List<Bytes> runs) {
        gathered.clear();
        for (Bytes run : runs) {
            PackedRun.open(run, open);
            gathered.addPacked(open);
        }
    }

    private void findLogs(EventPool pool, Partitioner homes) {
        if (!homes.equals(partitioner)) {
            partitioner = homes;
            Arrays.setAll(logsByBucket, bucket -> homes.needsId(bucket) ? BY_ID : homes.log(bucket, 0));
            ends = new int[homes.logs()];
        }
        int count = pool.columns.count;
        if (logs.length < count) {
            logs = new int[count + count / 2];
            weights = new int[logs.length];
            order = new int[logs.length];
        }
        buckets = buckets.length >= pool.series.size() ? buckets : new char[2 * pool.series.size()];
        for (int name = 0; name < pool.series.size(); name++) {
            buckets[name] = Names.bucketAt(pool.series.text(), pool.series.offset(name));
        }
        int[] series = pool.columns.series;
        int byId = 0;
        for (int event = 0; event < count; event++) {
            logs[event] = logsByBucket[buckets[series[event]]];
            order[byId] = event;
            byId += logs[event] >>> 31;
        }
        IdColumn ids = pool.columns.ids;
        for (int i = 0; i < byId; i++) {
            int event = order[i];
            IdForm form = ids.form(event);
            int room = form.spelledBytes + IdForm.SLACK;
            spelledId = spelledId.length >= room ? spelledId : new byte[room];
            form.spell(ids.packed.array, ids.packed.starts[event], spelledId, 0);
            logs[event] = homes.log(buckets[series[event]], spelledId, 0, form.spelledBytes);
        }
    }

    /** As a gateway's row, which is padded where its pieces' definitions are long. */
    private void weigh(EventPool pool) {
        EventColumns events = pool.columns;
        RestColumn rests = events.rests;
        int longestDefinition = IntStream.range(0, pool.pieces.size())
                .map(pool.pieces::length)
                .max()
                .orElse(0);
        for (int event = 0; event < events.count; event++) {
            int pieces = rests.starts[event + 1] - rests.starts[event];
            int bare = EventFormat.HEAD_BYTES
                    + pool.series.length(events.series[event])
                    + pool.sources.length(events.sources[event])
                    + 1
                    + events.ids.form(event).spelledBytes
                    + (events.isWide(event) ? WIDE_BYTES : 0)
                    + rests.values.length(event);
            int row = bare + PackedRest.HEAD_BYTES * pieces;
            weights[event] = bare + (long) pieces * longestDefinition <= PackedRest.mostPlainBytes(row)
                    ? row
                    : Math.max(row, PackedRest.leastEventBytes(bare + definitionBytes(pool, event)));
        }
    }

    private static int definitionBytes(EventPool pool, int event) {
        RestColumn rests = pool.columns.rests;
        int bytes = 0;
        for (int place = rests.starts[event]; place < rests.starts[event + 1]; place++) {
            bytes += rests.pieces[place] == RestColumn.WHOLE ? 0 : pool.pieces.length(rests.pieces[place] - 1);
        }
        return bytes;
    }

    private void putInOrder(int count) {
        Arrays.fill(ends, 0);
        for (int event = 0; event < count; event++) {
            ends[logs[event]]++;
        }
        for (int log = 0, start = 0; log < ends.length; log++) {
            int events = ends[log];
            ends[log] = start;
            start += events;
        }
        for (int event = 0; event < count; event++) {
            order[ends[logs[event]]++] = event;
        }
    }

    /** Writes that stretch of {@link #order}. */
    private void deal(EventPool pool, int from, int until, int mostWeight, List<Bytes> into) {
        for (int first = from, next = from; first < until; first = next) {
            int weight = weights[order[next++]];
            while (next < until && weight + weights[order[next]] <= mostWeight) {
                weight += weights[order[next++]];
            }
            Bytes run = writer.write(pool, order, first, next - first, weight);
            if (run.length() <= mostBytes || next - first == 1) {
                into.add(run);
            } else {
                // Where few events share a piece, a block is longer than its rows.
                deal(pool, first, next, weight / 2, into);
            }
        }
    }
}
