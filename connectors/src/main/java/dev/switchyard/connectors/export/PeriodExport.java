package dev.switchyard.connectors.export;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.Line;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One row for each tenant, meter and dimensions over a period, adjustments included. It merges a range of buckets at a
 * time, and halves a range whose rows do not fit, so its memory does not grow with the number of tenants.
 */
final class PeriodExport implements Export {
    private static final int RANGES_AT_ONCE = 4;
    private static final int FIRST_WIDTH = 256;
    private static final int WINDOWS_A_REQUEST = 256;
    /** Leaves room for the replies, for tables that double, and for sorting. */
    private static final long BYTES_A_RANGE = Runtime.getRuntime().maxMemory() / (8 * RANGES_AT_ONCE);

    private static final int TOO_LARGE = 413;

    private final Reads reads;
    private final List<Span> spans;
    private final @Nullable String tenant;
    private final ExportFormat format;
    private long rows;

    /** @param merged null if the rows did not fit */
    private record Range(int from, int to, @Nullable RowTable merged) {}

    /** @param spans consecutive */
    PeriodExport(Reads reads, List<Span> spans, @Nullable String tenant, ExportFormat format) {
        this.reads = reads;
        this.spans = spans;
        this.tenant = tenant;
        this.format = format;
    }

    @Override
    public Summary writeTo(Writer out) {
        Export.write(out, format.periodHeader());
        if (tenant == null) {
            ExecutorService threads = Executors.newFixedThreadPool(RANGES_AT_ONCE);
            try {
                writeAllTenants(out, threads);
            } finally {
                threads.shutdownNow();
            }
        } else {
            write(out, Objects.requireNonNull(merge("tenant=" + ClusterApi.escape(tenant), false)));
        }
        return new Summary(spans.stream().mapToLong(Span::windows).sum(), rows, 0);
    }

    private void writeAllTenants(Writer out, ExecutorService threads) {
        Deque<CompletableFuture<Range>> ahead = new ArrayDeque<>();
        int width = FIRST_WIDTH;
        for (int next = 0; next < Partitioner.BUCKETS || !ahead.isEmpty(); ) {
            if (next < Partitioner.BUCKETS && ahead.size() < RANGES_AT_ONCE) {
                int from = next;
                int to = from + width;
                ahead.add(CompletableFuture.supplyAsync(
                        () -> new Range(from, to, merge("buckets=" + from + "-" + (to - 1), to - from > 1)), threads));
                next = to;
                continue;
            }
            Range range = Reads.result(ahead.remove());
            if (range.merged() == null) {
                ahead.clear();
                next = range.from();
                width /= 2;
            } else {
                write(out, range.merged());
            }
        }
    }

    /** Null if the rows do not fit, and can be divided. */
    private @Nullable RowTable merge(String query, boolean divisible) {
        RowTable table = new RowTable();
        for (Span span : spans) {
            for (Span part : span.parts(WINDOWS_A_REQUEST)) {
                if (!add(part, query, divisible, table)) {
                    return null;
                }
            }
        }
        return table;
    }

    /** Returns whether the rows fit. One bucket or tenant with too many adjustments is read in shorter spans. */
    private boolean add(Span part, String query, boolean divisible, RowTable table) {
        String path = ClusterApi.path(part.window(0)) + "/adjusted-rows?windows=" + part.windows() + "&" + query
                + (reads.allowIncomplete() ? "&incomplete=true" : "")
                + (divisible ? "&most_bytes=" + BYTES_A_RANGE / 2 : "");
        try {
            table.addAll(Bytes.of(reads.api().getBytes(path)));
            return !divisible || table.memoryBytes() <= BYTES_A_RANGE;
        } catch (ApiException e) {
            if (e.status() != TOO_LARGE || (!divisible && part.windows() == 1)) {
                throw e;
            }
        }
        if (divisible) {
            return false;
        }
        for (Span half : part.parts((int) (part.windows() + 1) / 2)) {
            add(half, query, false, table);
        }
        return true;
    }

    private void write(Writer out, RowTable merged) {
        String shared = format.periodPart(
                spans.get(0).from(), spans.get(spans.size() - 1).to());
        SortedRows sorted = new SortedRows(List.of(merged.encode()));
        sorted.fold(0, sorted.size(), row -> {
            Export.write(out, shared + format.sumPart(Line.of(row)));
            rows++;
        });
    }
}
