package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Deals the events of {@link PackedRun}s to their logs, as few packed runs for each. It keeps its arrays, and is for one thread. */
public final class RunSorter {
    /** In the place of a bucket's log. */
    private static final int BY_ID = -1;

    /** More than any amount takes. */
    private static final int WIDE_BYTES = 64;

    private final int mostWeight;
    private final int mostBytes;
    private final OpenBlock open = new OpenBlock();
    private final Encoder scratch = new Encoder();
    private final int[] logsByBucket = new int[Partitioner.BUCKETS];
    private final Map<Integer, List<Bytes>> sorted = new TreeMap<>();
    private @Nullable Partitioner partitioner;

    // By log.
    private @Nullable RunBuilder[] builders = {};
    private int[] ends = {};

    // By event of the open run.
    private int[] logs = {};
    private int[] weights = {};

    /** Its events, with each log's together. */
    private int[] order = {};

    private byte[] spelledId = {};

    /** @param mostBytes bounds both the length and the {@link PackedRun#weight} of a run that it makes, unless that has one event */
    public RunSorter(int mostBytes) {
        this(mostBytes, mostBytes);
    }

    private RunSorter(int mostWeight, int mostBytes) {
        this.mostWeight = mostWeight;
        this.mostBytes = mostBytes;
    }

    /** By log, its events in the order in which they came. */
    public Map<Integer, List<Bytes>> sort(List<Bytes> runs, Partitioner homes) {
        use(homes);
        for (Bytes run : runs) {
            open.read(PackedRun.blockOf(run));
            findLogs(homes);
            weigh();
            putInOrder();
            for (int log = 0, from = 0; log < ends.length; from = ends[log++]) {
                if (ends[log] > from) {
                    deal(log, from, ends[log]);
                }
            }
        }
        for (int log = 0; log < builders.length; log++) {
            RunBuilder builder = builders[log];
            if (builder != null && !builder.isEmpty()) {
                end(log, builder);
            }
        }
        Map<Integer, List<Bytes>> result = new TreeMap<>(sorted);
        sorted.clear();
        return result;
    }

    /** The events of the wanted logs, as one packed run however long; empty if it has none. */
    public Bytes keep(Bytes run, Partitioner homes, IntPredicate wanted) {
        use(homes);
        open.read(PackedRun.blockOf(run));
        findLogs(homes);
        int[] kept = IntStream.range(0, open.columns.count)
                .filter(event -> wanted.test(logs[event]))
                .toArray();
        if (kept.length == 0) {
            return Bytes.EMPTY;
        }
        weigh();
        RunBuilder builder = new RunBuilder();
        builder.add(
                open,
                kept,
                0,
                kept.length,
                Arrays.stream(kept).map(event -> weights[event]).sum());
        return builder.take(scratch);
    }

    private void use(Partitioner homes) {
        if (!homes.equals(partitioner)) {
            partitioner = homes;
            Arrays.setAll(logsByBucket, bucket -> homes.needsId(bucket) ? BY_ID : homes.log(bucket, 0));
            builders = Arrays.copyOf(builders, homes.logs());
            ends = new int[homes.logs()];
        }
    }

    private void findLogs(Partitioner homes) {
        int count = open.columns.count;
        if (logs.length < count) {
            logs = new int[count + count / 2];
            weights = new int[logs.length];
            order = new int[logs.length];
        }
        char[] buckets = open.names.series().buckets();
        int[] series = open.columns.series;
        int byId = 0;
        for (int event = 0; event < count; event++) {
            logs[event] = logsByBucket[buckets[series[event]]];
            order[byId] = event;
            byId += logs[event] >>> 31;
        }
        IdColumn ids = open.columns.ids;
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
    private void weigh() {
        EventColumns events = open.columns;
        RestColumn rests = events.rests;
        Names definitions = open.names.pieces().definitions;
        int longestDefinition = 0;
        for (int piece = 0; piece < definitions.size(); piece++) {
            longestDefinition = Math.max(longestDefinition, definitions.length(piece));
        }
        for (int event = 0; event < events.count; event++) {
            int pieces = rests.starts[event + 1] - rests.starts[event];
            int bare = EventFormat.HEAD_BYTES
                    + open.names.series().length(events.series[event])
                    + open.names.sources().length(events.sources[event])
                    + 1
                    + events.ids.form(event).spelledBytes
                    + (events.isWide(event) ? WIDE_BYTES : 0)
                    + rests.values.length(event);
            int row = bare + PackedRest.HEAD_BYTES * pieces;
            weights[event] = bare + (long) pieces * longestDefinition <= PackedRest.mostPlainBytes(row)
                    ? row
                    : Math.max(row, PackedRest.leastEventBytes(open.rowBytes(event)));
        }
    }

    private void putInOrder() {
        int count = open.columns.count;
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

    private void deal(int log, int from, int until) {
        RunBuilder builder = builders[log];
        if (builder == null) {
            builder = new RunBuilder();
            builders[log] = builder;
        }
        builder.forgetPieceNumbers();
        for (int first = from, next = from; first < until; first = next) {
            int weight = 0;
            int room = mostWeight - builder.weight();
            while (next < until && (weight + weights[order[next]] <= room || (next == first && builder.isEmpty()))) {
                weight += weights[order[next++]];
            }
            if (next > first) {
                builder.add(open, order, first, next - first, weight);
            }
            if (next < until) {
                end(log, builder);
            }
        }
    }

    private void end(int log, RunBuilder builder) {
        Bytes run = builder.take(scratch);
        List<Bytes> runs = sorted.computeIfAbsent(log, first -> new ArrayList<>());
        if (run.length() <= mostBytes || PackedRun.count(run) == 1) {
            runs.add(run);
        } else {
            // Where few events share a piece, a block is longer than its rows.
            new RunSorter(PackedRun.weight(run) / 2, mostBytes)
                    .sort(List.of(run), Objects.requireNonNull(partitioner))
                    .values()
                    .forEach(runs::addAll);
        }
    }
}
