package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.connectors.Line;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One row for each tenant, meter and dimensions over a period, adjustments included. It adds up a range of buckets at a
 * time, and halves a range whose rows do not fit, so its memory does not grow with the number of tenants.
 */
final class PeriodExport implements Export {
    private static final int RANGES_AT_ONCE = 8;
    private static final int FIRST_WIDTH = Partitioner.BUCKETS / RANGES_AT_ONCE;
    /** A row is held twice, as a sum and as read, at about 400 bytes. This leaves half of the heap. */
    private static final long ROWS_A_RANGE = Runtime.getRuntime().maxMemory() / (RANGES_AT_ONCE * 1600L);

    private final Reads reads;
    private final List<Span> spans;
    private final @Nullable String tenant;
    private final ExportFormat format;
    private long rows;
    private long adjustments;

    /** @param sums null if the rows did not fit */
    private record Range(int from, int to, @Nullable Sums sums) {}

    private static final class TooManyRows extends RuntimeException {}

    /** @param spans consecutive */
    PeriodExport(Reads reads, List<Span> spans, @Nullable String tenant, ExportFormat format) {
        this.reads = reads;
        this.spans = spans;
        this.tenant = tenant;
        this.format = format;
    }

    @Override
    public Summary writeTo(Writer out) throws IOException {
        out.write(format.periodHeader());
        if (tenant == null) {
            ExecutorService threads = Executors.newFixedThreadPool(RANGES_AT_ONCE);
            try {
                writeAllTenants(out, threads);
            } finally {
                threads.shutdownNow();
            }
        } else {
            write(out, sumOf(tenant));
        }
        out.flush();
        return new Summary(spans.stream().mapToLong(Span::windows).sum(), rows, adjustments, 0);
    }

    private void writeAllTenants(Writer out, ExecutorService threads) throws IOException {
        Deque<CompletableFuture<Range>> ahead = new ArrayDeque<>();
        int width = FIRST_WIDTH;
        for (int next = 0; next < Partitioner.BUCKETS || !ahead.isEmpty(); ) {
            if (next < Partitioner.BUCKETS && ahead.size() < RANGES_AT_ONCE) {
                int from = next;
                int to = Math.min(Partitioner.BUCKETS, from + width);
                ahead.add(CompletableFuture.supplyAsync(() -> sumOf(from, to), threads));
                next = to;
                continue;
            }
            Range range = Reads.result(ahead.remove());
            if (range.sums() == null) {
                ahead.clear();
                next = range.from();
                width = (range.to() - range.from()) / 2;
            } else {
                write(out, range.sums());
            }
        }
    }

    private Sums sumOf(String name) {
        Sums sums = new Sums();
        for (Span span : spans) {
            reads.windowsOf(
                    name, span, part -> Objects.requireNonNull(part.totals()).forEach(sums::add));
        }
        reads.adjustments(spans, name, sums::add);
        return sums;
    }

    private Range sumOf(int from, int to) {
        long maxRows = to - from == 1 ? Long.MAX_VALUE : ROWS_A_RANGE;
        Sums sums = new Sums();
        try {
            for (Span span : spans) {
                for (long index = 0; index < span.windows(); index++) {
                    read(span.window(index), from, to, maxRows).forEach(sums::add);
                    requireAtMost(maxRows, sums.size());
                }
            }
            reads.adjustments(spans, null, adjustment -> {
                int bucket = Partitioner.bucket(adjustment.tenant());
                if (bucket >= from && bucket < to) {
                    sums.add(adjustment);
                    requireAtMost(maxRows, sums.size());
                }
            });
        } catch (TooManyRows e) {
            return new Range(from, to, null);
        }
        return new Range(from, to, sums);
    }

    /** Whole, since a node can fail in the middle of a reply. */
    private List<Row> read(Window window, int from, int to, long maxRows) {
        List<Row> read = new ArrayList<>();
        WindowState state = reads.api()
                .streamWindow(window, Map.of("buckets", from + "-" + (to - 1)), Duration.ZERO, () -> {
                    read.clear();
                    return row -> {
                        read.add(row);
                        requireAtMost(maxRows, read.size());
                    };
                });
        if (!state.sealed()) {
            throw Failure.unknown("window " + window + " was sealed, but no longer reads so");
        }
        return read;
    }

    private static void requireAtMost(long maxRows, int held) {
        if (held > maxRows) {
            throw new TooManyRows();
        }
    }

    private void write(Writer out, Sums sums) throws IOException {
        String shared = format.periodPart(
                spans.get(0).from(), spans.get(spans.size() - 1).to());
        for (Line line : sums.inOrder()) {
            out.write(shared);
            out.write(format.sumPart(line));
        }
        rows += sums.size();
        adjustments += sums.adjustments();
    }
}
