package dev.switchyard.connectors.file;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Text;
import dev.switchyard.connectors.Setback;
import dev.switchyard.connectors.Tally;
import dev.switchyard.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What {@code send} shows as it goes, and when it ends. */
final class SendReport implements FileSender.Listener {
    private static final long PROGRESS_EVERY_NS = TimeUnit.SECONDS.toNanos(2);

    private final Output out;
    private final int show;
    private final LongSupplier bytesRead;
    private final long fileBytes;
    private final List<Refusal> refusals = new ArrayList<>();
    private final Map<String, Long> reasons = new TreeMap<>();
    private final long startNs = System.nanoTime();
    private long shownNs = startNs;
    private @Nullable Refusal firstUnknown;

    record Refusal(long line, String reason, String detail) {}

    record Summary(
            @JsonUnwrapped Tally tally,
            Map<String, Long> reasons,
            List<Refusal> refusals,
            @Nullable Long firstUnknownLine,
            boolean readToEnd) {}

    /** @param fileBytes 0 if the size is not known */
    SendReport(Output out, int show, LongSupplier bytesRead, long fileBytes) {
        this.out = out;
        this.show = show;
        this.bytesRead = bytesRead;
        this.fileBytes = fileBytes;
    }

    @Override
    public void setback(long line, Setback setback) {
        Refusal refusal = new Refusal(line, setback.reason(), setback.detail());
        if (setback.verdict() == Verdict.UNKNOWN) {
            firstUnknown = Objects.requireNonNullElse(firstUnknown, refusal);
            return;
        }
        reasons.merge(refusal.reason(), 1L, Long::sum);
        if (refusals.size() < show) {
            refusals.add(refusal);
            out.note("line " + line + ": " + refusal.reason() + ": " + Text.line(refusal.detail()));
        }
    }

    @Override
    public void progress(Tally soFar) {
        long nowNs = System.nanoTime();
        if (nowNs - shownNs >= PROGRESS_EVERY_NS) {
            shownNs = nowNs;
            String read = fileBytes > 0 ? bytesRead.getAsLong() * 100 / fileBytes + "% read, " : "";
            double rate = soFar.total() * 1e9 / (nowNs - startNs);
            out.note(String.format(Locale.ROOT, "%s%s (%,.0f/s)", read, soFar, rate));
        }
    }

    /** Returns the exit code. */
    int finish(FileSender.Result result) {
        Tally tally = result.tally();
        Refusal unknown = firstUnknown;
        StringBuilder text = new StringBuilder("Sent " + tally + ".\n");
        if (tally.total() == 0) {
            out.note("Warning: the input holds no events.");
        }
        if (tally.refused() > refusals.size()) {
            text.append("Refusals by reason: " + reasons + ". List more of them with --show N.\n");
        }
        if (reasons.containsKey("too_late")) {
            text.append("With --backfill, those that are too late and have never counted are billed as adjustments.\n");
        }
        if (unknown != null) {
            text.append("No verdict for line " + unknown.line() + ": " + unknown.detail() + ".\n")
                    .append(result.complete() ? "" : "The rest of the input was not sent. ")
                    .append("Run this again; no event counts twice.\n");
        } else if (!result.complete()) {
            text.append(
                    "The input is damaged, and the rest of it was not sent. Send a sound copy; no event counts twice.\n");
        }
        out.result(
                new Summary(tally, reasons, refusals, unknown == null ? null : unknown.line(), result.complete()),
                text.toString());
        if (unknown != null || !result.complete()) {
            return Failure.UNKNOWN;
        }
        return tally.refused() > 0 ? Failure.REFUSED : 0;
    }
}
