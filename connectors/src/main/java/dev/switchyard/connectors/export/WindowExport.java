package dev.switchyard.connectors.export;

import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.Row;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.connectors.WindowLevels;
import dev.switchyard.connectors.WindowText;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Each row of each window of a span, for one tenant or all, then a row for each adjustment to them, and last the levels' values. */
final class WindowExport implements Export {
    private static final int WINDOWS_READ_AHEAD = 4;

    private final Reads reads;
    private final Span span;
    private final @Nullable String tenant;
    private final InvoiceStanding standing;
    private final ExportFormat format;
    /** By start, how a window's rows begin. */
    private final Map<Instant, String> windowParts = new HashMap<>();

    private long rows;
    private long unsealed;

    WindowExport(Reads reads, Span span, @Nullable String tenant, InvoiceStanding standing, ExportFormat format) {
        this.standing = standing;
        this.reads = reads;
        this.span = span;
        this.tenant = tenant;
        this.format = format;
    }

    @Override
    public Summary writeTo(Writer out) {
        Export.write(out, format.windowHeader());
        if (tenant == null) {
            writeAllTenants(out);
        } else {
            writeOneTenant(out, tenant);
        }
        AdjustmentPages.read(
                reads.api(),
                0,
                standing.position(),
                tenant,
                page -> page.adjustments().forEach(each -> write(out, each)));
        Long restatements = standing.restatements();
        if (restatements != null) {
            writeLevels(out, new Corrected(standing.position(), restatements));
        }
        return new Summary(span.windows(), rows, unsealed);
    }

    private void writeLevels(Writer out, Corrected corrected) {
        for (Span part : span.parts(WindowLevels.WINDOWS_A_REQUEST)) {
            try (WindowLevels levels = WindowLevels.fetch(
                    reads.api(), part.run(), tenant == null ? null : List.of(tenant), corrected, true)) {
                levels.forEach((start, line) ->
                        write(out, Objects.requireNonNull(windowParts.get(start)), format.levelPart(line)));
            }
        }
    }

    private void writeOneTenant(Writer out, String name) {
        reads.windowsOf(name, span, part -> {
            List<Row> totals = Objects.requireNonNull(part.totals(), "a final window has totals");
            Window window = new Window(span.sizeS(), part.start().getEpochSecond());
            write(
                    out,
                    new WindowText(
                            window,
                            Reads.state(part),
                            totals.stream().map(format::rowPart).toList()));
        });
    }

    private void writeAllTenants(Writer out) {
        ExecutorService readers = Executors.newFixedThreadPool(WINDOWS_READ_AHEAD);
        Deque<CompletableFuture<WindowText>> ahead = new ArrayDeque<>();
        try {
            for (long next = 0; next < span.windows() || !ahead.isEmpty(); ) {
                if (next < span.windows() && ahead.size() < WINDOWS_READ_AHEAD) {
                    Window window = span.window(next++);
                    ahead.add(CompletableFuture.supplyAsync(
                            () -> WindowText.read(reads.api(), window, reads.query(), format::rowPart), readers));
                } else {
                    write(out, Reads.result(ahead.remove()));
                }
            }
        } finally {
            readers.shutdownNow();
        }
    }

    private void write(Writer out, WindowText text) {
        String shared = format.windowPart(text);
        windowParts.put(text.start(), shared);
        text.lines().forEach(line -> write(out, shared, line));
        unsealed += text.state().isFinal() && !text.state().sealed() ? 1 : 0;
    }

    private void write(Writer out, Adjustment adjustment) {
        String shared = windowParts.get(adjustment.start());
        if (shared != null && Durations.parseSeconds(adjustment.window()) == span.sizeS()) {
            write(out, shared, format.adjustmentPart(adjustment));
        }
    }

    private void write(Writer out, String shared, String own) {
        Export.write(out, shared);
        Export.write(out, own);
        rows++;
    }
}
