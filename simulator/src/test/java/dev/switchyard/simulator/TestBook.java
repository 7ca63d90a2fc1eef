package dev.switchyard.simulator;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentList;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link RevisionBook} by itself. It restarts before every entry, which it takes from its bytes. */
final class TestBook {
    final Map<String, String> leastBuilds = new HashMap<>();
    Timeline timeline;
    long timeS = 100;
    long leastPosition;

    private final SortedStore store = new MemorySealedStore().adjustments();
    private final Settings settings;
    private long serial;
    private long drafts;

    TestBook(Settings settings) {
        this.settings = settings;
        timeline = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), settings);
    }

    void raiseVersion() {
        timeline = timeline.withClusterVersion(ClusterVersion.NEWEST, settings);
    }

    RevisionBook open() {
        return new RevisionBook(
                settings,
                store,
                new RevisionBook.Ledger(() -> timeS, () -> timeline.routing(), () -> leastPosition, () -> leastBuilds));
    }

    void take(List<AdjustmentSlice> slices) {
        for (AdjustmentSlice slice : slices) {
            Encoder logged = new Encoder();
            slice.write(logged);
            open().take(AdjustmentSlice.read(new Decoder(logged.bytes())));
        }
    }

    void take(Revise step) {
        open().take(Json.decodeExactly(Json.encode(step), Revise.class));
    }

    /** Returns whether it was taken. */
    boolean backfill(List<AdjustmentBlock> blocks) {
        serial++;
        long head = Head.newestNumber(open().heads());
        take(AdjustmentSlice.cut(
                new AdjustmentSlice.Basis(0, serial, serial, EventRange.ALL, head, Map.of()),
                serial,
                blocks,
                Bytes.EMPTY,
                1000));
        return open().adjustments().cursor(0).serial() == serial;
    }

    /** Returns the draft's id. */
    long begin(Target target, String build, long sentS) {
        take(new Revise.Begin(
                ++drafts,
                target.cells(settings.windowsS()),
                Map.of(Build.versionOf(build), build),
                new Revise.Asked(target, build, sentS)));
        return drafts;
    }

    /** In several slices, each of which comes twice. */
    void stage(long draft, List<AdjustmentBlock> blocks) {
        int slice = open().drafts().stream()
                .filter(each -> each.id() == draft)
                .mapToInt(Draft::slices)
                .sum();
        BucketSet changed = BucketSet.of(blocks.stream().mapToInt(AdjustmentBlock::bucket));
        for (Iterator<Bytes> parts = new AdjustmentList(blocks).inSlices(16).iterator(); parts.hasNext(); slice++) {
            Revise step = new Revise.Stage(draft, slice, parts.next().copy(), parts.hasNext() ? null : changed, 0);
            take(step);
            take(step);
        }
    }

    void swap(long draft, int pass) {
        take(new Revise.Swap(draft, pass));
    }

    void abandon(Target target, long sentS) {
        take(new Revise.Abandon(new Revise.Asked(target, "", sentS)));
    }

    InvoiceStanding standing(String tenant, Window window) {
        return open().unfinished()
                .standingOf(new InvoiceStanding.Query(tenant, List.of(WindowRun.of(window))), 0, true);
    }

    List<String> shown() {
        return shown(0, null);
    }

    List<String> shown(long after, @Nullable String tenant) {
        return open().adjustments().page(after, tenant, 100).adjustments().stream()
                .map(each -> each.position() + " " + each.tenant() + " " + each.reason() + " " + each.sum())
                .toList();
    }

    /** Another tenant in the same bucket. */
    static String neighbourOf(String tenant) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "b" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket(tenant))
                .findFirst()
                .orElseThrow();
    }

    static RowTable row(String tenant, Aggregate aggregate, long value) {
        Bytes series = new RowKey("m", aggregate, new TreeMap<>(), null).seriesOf(tenant);
        RowTable table = new RowTable();
        table.add(series.array(), series.offset(), series.length(), 1, new Amount().set(value, 0));
        return table;
    }
}
