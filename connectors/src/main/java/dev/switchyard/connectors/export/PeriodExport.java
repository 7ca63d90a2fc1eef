package dev.switchyard.connectors.export;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.Line;
import dev.switchyard.connectors.SumOnDisk;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One row for each tenant, meter and dimensions over a period, adjustments included. It merges a range of buckets at a
 * time, and halves a range whose rows do not fit, so its memory does not grow with the number of tenants. One bucket that does not fit is merged on disk.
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
    private final InvoiceStanding standing;
    private final ExportFormat format;
    private long rows;

    /** @param merged null if the rows did not fit */
    private record Range(int from, int to, @Nullable RowTable merged) {}

    /** @param spans consecutive */
    PeriodExport(
            Reads reads, List<Span> spans, @Nullable String tenant, InvoiceStanding standing, ExportFormat format) {
        this.standing = standing;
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
            String query = "tenant=" + ClusterApi.escape(tenant);
            write(out, query, merge(query));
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
                ahead.add(CompletableFuture.supplyAsync(() -> new Range(from, to, merge(buckets(from, to))), threads));
                next = to;
                continue;
            }
            Range range = Reads.result(ahead.remove());
            if (range.merged() == null && range.to() - range.from() > 1) {
                ahead.clear();
                next = range.from();
                width /= 2;
            } else {
                write(out, buckets(range.from(), range.to()), range.merged());
            }
        }
    }

    private static String buckets(int from, int to) {
        return "buckets=" + from + "-" + (to - 1);
    }

    /** Null if the rows do not fit. */
    private @Nullable RowTable merge(String query) {
        RowTable table = new RowTable();
        try {
            for (Span part : parts()) {
                table.addAll(Bytes.of(reads.api().getBytes(path(part, query) + "&most_bytes=" + BYTES_A_RANGE / 2)));
                if (table.memoryBytes() > BYTES_A_RANGE) {
                    return null;
                }
            }
            return table;
        } catch (ApiException e) {
            if (e.status() != TOO_LARGE) {
                throw e;
            }
            return null;
        }
    }

    private List<Span> parts() {
        List<Span> parts = new ArrayList<>();
        spans.forEach(span -> span.parts(WINDOWS_A_REQUEST).forEach(parts::add));
        return parts;
    }

    private String path(Span part, String query) {
        return ClusterApi.path(part.window(0)) + "/adjusted-rows?windows=" + part.windows() + "&through="
                + standing.position()
                + (standing.restatements() == null ? "" : "&restatements=" + standing.restatements()) + "&" + query
                + (reads.allowIncomplete() ? "&incomplete=true" : "");
    }

    /** @param merged null if the query's rows did not fit */
    private void write(Writer out, String query, @Nullable RowTable merged) {
        String shared = format.periodPart(
                spans.get(0).from(), spans.get(spans.size() - 1).to());
        Consumer<Row> line = row -> {
            Export.write(out, shared + format.sumPart(Line.of(row)));
            rows++;
        };
        if (merged != null) {
            SortedRows sorted = new SortedRows(List.of(merged.encode()));
            sorted.fold(0, sorted.size(), line);
            return;
        }
        try (SumOnDisk sum = new SumOnDisk()) {
            for (Span part : parts()) {
                add(part, query, sum);
            }
            sum.fold(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A span with too many adjustments is read in shorter ones. */
    private void add(Span part, String query, SumOnDisk sum) throws IOException {
        try {
            sum.add(reads.api(), path(part, query));
        } catch (ApiException e) {
            if (e.status() != TOO_LARGE || part.windows() == 1) {
                throw e;
            }
            for (Span half : part.parts((int) (part.windows() + 1) / 2)) {
                add(half, query, sum);
            }
        }
    }
}
