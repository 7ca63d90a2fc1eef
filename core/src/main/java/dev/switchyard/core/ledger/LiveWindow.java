package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.ShardReport.Mark;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A window that has rows and is not sealed. Amendments wait here unseen until every owner has committed their tick. */
final class LiveWindow {
    private record Amendment(long tickS, String version, String build, Bytes rows) {
        long memoryBytes() {
            return 200L + rows.length();
        }
    }

    final Window window;

    /** Its newest change in the feed; 0 until readers can see a row. */
    long position;

    private final LazyTable table = new LazyTable();
    private final TreeMap<Long, List<Amendment>> waiting = new TreeMap<>();
    private final List<Long> amendedAtS = new ArrayList<>();
    private final Map<String, Set<String>> builds = new TreeMap<>();

    private long waitingBytes;

    LiveWindow(Window window) {
        this.window = window;
    }

    /** For rows from before the window's close, which nobody can read yet. */
    void add(String version, String build, Share rows) {
        table.add(rows);
        credit(version, build);
    }

    void amend(long tickS, String version, String build, Share rows) {
        await(new Amendment(tickS, version, build, Bytes.of(rows.own().copy())));
    }

    /** Shows the amendments through a tick, each tick as one new version. Returns whether there were any. */
    boolean reveal(long throughS) {
        int before = amendedAtS.size();
        while (!waiting.isEmpty() && waiting.firstKey() <= throughS) {
            Map.Entry<Long, List<Amendment>> tick = waiting.pollFirstEntry();
            for (Amendment amendment : tick.getValue()) {
                add(amendment.version, amendment.build, Share.all(amendment.rows));
                waitingBytes -= amendment.memoryBytes();
            }
            amendedAtS.add(tick.getKey());
        }
        return amendedAtS.size() > before;
    }

    WindowHeader header(boolean sealed, long asOfS, long epoch) {
        Map<String, List<String>> credited = new TreeMap<>();
        builds.forEach((version, ids) -> credited.put(version, List.copyOf(ids)));
        return new WindowHeader(
                window, 1L + amendedAtS.size(), sealed, asOfS, epoch, position, List.copyOf(amendedAtS), credited);
    }

    /** The rows as they are now, for one tenant or for all. Any thread may get them. */
    Supplier<Bytes> rows(@Nullable String tenant) {
        if (tenant == null) {
            return table.get().encodeLater();
        }
        Bytes own = RowReader.rowsOf(tenant, table.get().block(Partitioner.bucket(tenant)));
        return () -> own;
    }

    /** As {@link #rows}, with the waiting amendments through a tick. All tenants' rows come as a block for each bucket. */
    Supplier<List<Bytes>> rowsThrough(long tickS, @Nullable String tenant) {
        Supplier<Bytes> shown = rows(tenant);
        List<Bytes> amendments =
                amendments(waiting.headMap(tickS, true)).map(Amendment::rows).toList();
        return () -> {
            RowTable sum = new RowTable();
            sum.addAll(shown.get());
            amendments.forEach(rows -> sum.addAll(tenant == null ? rows : RowReader.rowsOf(tenant, rows)));
            return tenant == null ? List.copyOf(SealedStore.byBucket(sum::block).values()) : List.of(sum.encode());
        };
    }

    /** What a version has added after a tick at which nothing later was revealed: amendments only through another. */
    Stream<Mark> marks(String version, long closesAtS, long afterS, long throughS) {

        Stream<Mark> beforeClose = afterS >= closesAtS
                ? Stream.empty()
                : builds.getOrDefault(version, Set.of()).stream().map(build -> new Mark(window, closesAtS, build));
        return Stream.concat(
                beforeClose,
                amendments(waiting.subMap(afterS, false, Math.max(afterS, throughS), true))
                        .filter(each -> each.version.equals(version))
                        .map(each -> new Mark(window, each.tickS, each.build))
                        .distinct());
    }

    private static Stream<Amendment> amendments(Map<Long, List<Amendment>> byTick) {
        return byTick.values().stream().flatMap(List::stream);
    }

    /** Whether readers can see a row, once the window is final. */
    boolean hasRows() {
        return !builds.isEmpty();
    }

    /** For after the last row. Any thread may call the result. */
    IntFunction<Bytes> blocks() {
        return table.blocks();
    }

    long[] countsByBucket() {
        return table.countsByBucket();
    }

    /** Adds a few of the rows that were put off. Returns false if there were none. */
    boolean tidy() {
        return table.step();
    }

    long backlogBytes() {
        return table.backlogBytes();
    }

    long memoryBytes() {
        return table.memoryBytes() + waitingBytes;
    }

    private void await(Amendment amendment) {
        waitingBytes += amendment.memoryBytes();
        waiting.computeIfAbsent(amendment.tickS, tickS -> new ArrayList<>()).add(amendment);
    }

    private void credit(String version, String build) {
        builds.computeIfAbsent(version, name -> new TreeSet<>()).add(build);
    }

    void write(Encoder out) {
        table.write(header(false, 0, 0).write(out));
        out.putList(
                amendments(waiting).toList(),
                each -> out.putVarint(each.tickS)
                        .putString(each.version)
                        .putString(each.build)
                        .putBytes(each.rows));
    }

    static LiveWindow read(Decoder in) {
        WindowHeader header = WindowHeader.read(in);
        LiveWindow live = new LiveWindow(header.window());
        live.position = header.position();
        live.amendedAtS.addAll(header.amendedAtS());
        header.builds().forEach((version, ids) -> ids.forEach(id -> live.credit(version, id)));
        live.table.read(in);
        in.getList(each -> new Amendment(
                        each.getVarint(),
                        each.getString(),
                        each.getString(),
                        Bytes.of(each.getBytes().copy())))
                .forEach(live::await);
        return live;
    }
}
