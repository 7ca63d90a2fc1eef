package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Usage;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that both kinds of export make.
 *
 * @param onlyTenant null if all are exported
 * @param allowIncomplete whether to take windows that may have lost events before a restore
 */
record Reads(ClusterApi api, @Nullable String onlyTenant, boolean allowIncomplete) {
    private static final String INCOMPLETE = "incomplete";
    private static final int WINDOWS_A_REQUEST = 5_000;
    private static final int ROWS_A_REQUEST = 100_000;
    private static final Duration RECHECK = Duration.ofMillis(250);
    /** A window's state is the same for every tenant, so any name will do to ask for it. */
    private static final String ANY_TENANT = "-";

    /**
     * Waits until every window is sealed, or final if that is allowed. Refuses if one is not by then.
     *
     * @return the windows that are incomplete, each with whether it has stopped changing
     */
    SortedMap<Window, Boolean> await(List<Span> spans, boolean allowUnsealed, Duration wait)
            throws InterruptedException {
        SortedMap<Window, Boolean> incomplete =
                new TreeMap<>(Comparator.comparingLong(Window::startS).thenComparingLong(Window::sizeS));
        long deadlineNs = System.nanoTime() + wait.toNanos();
        for (Span span : spans) {
            for (Span part : span.parts(WINDOWS_A_REQUEST)) {
                await(part, allowUnsealed, deadlineNs, incomplete);
            }
        }
        return incomplete;
    }

    /**
     * Waits until no backfill or correction of a period is under way. Refuses if one still is by then.
     *
     * @param size null for the largest windows that fit
     */
    InvoiceStanding awaitCorrections(Period period, @Nullable Duration size, Duration wait)
            throws InterruptedException {
        String path =
                "/v1/invoice-standing?from=" + period.from() + "&to=" + period.to() + "&incomplete=" + allowIncomplete
                        + (size == null ? "" : "&window=" + Durations.format(size.toSeconds()))
                        + (onlyTenant == null ? "" : "&tenant=" + ClusterApi.escape(onlyTenant));
        long beganNs = System.nanoTime();
        while (true) {
            InvoiceStanding standing = api.get(path, InvoiceStanding.class);
            if (standing.awaited() == null) {
                return standing;
            }
            Duration least = standing.awaited().equals(InvoiceStanding.BACKFILLS)
                    ? AdjustmentPages.LEAST_PATIENCE
                    : Duration.ZERO;
            if (System.nanoTime() - beganNs >= Math.max(wait.toNanos(), least.toNanos())) {
                throw Failure.refused("nothing was exported: " + standing.awaited() + ". --wait waits for it");
            }
            Thread.sleep(RECHECK.toMillis());
        }
    }

    /** For the read of one window. */
    Map<String, String> query() {
        return allowIncomplete ? Map.of(INCOMPLETE, "true") : Map.of();
    }

    void windowsOf(String tenant, Span span, Consumer<Usage.Part> consumer) {
        Function<Span, List<Usage.Part>> call = part ->
                api.firstUsageWindows(tenant, part.sizeS(), part.from(), part.to(), allowIncomplete, ROWS_A_REQUEST);
        span.parts(WINDOWS_A_REQUEST).forEach(part -> read(part, call, consumer));
    }

    static WindowState state(Usage.Part part) {
        return new WindowState(part.status(), part.version(), part.sealed(), part.asOf());
    }

    /** Throws what the task threw. */
    static <T> T result(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void await(Span part, boolean allowUnsealed, long deadlineNs, Map<Window, Boolean> incomplete)
            throws InterruptedException {
        Span left = part;
        while (true) {
            Usage.Part unready = null;
            for (Usage.Part each : states(left)) {
                if (each.status().equals(INCOMPLETE)) {
                    incomplete.put(new Window(part.sizeS(), each.start().getEpochSecond()), each.settled());
                }
                if (!(allowUnsealed ? each.asOf() != null : each.sealed() || each.settled())) {
                    unready = each;
                    break;
                }
            }
            if (unready == null) {
                return;
            }
            left = new Span(part.sizeS(), unready.start(), part.to());
            if (System.nanoTime() - deadlineNs >= 0) {
                String why = unready.asOf() != null
                        ? "is not sealed, so late events or a recompute can still change it"
                        : "is still pending";
                throw Failure.refused(
                        "nothing was exported. Window " + left.window(0) + " " + why + ": use --wait, or end earlier");
            }
            Thread.sleep(RECHECK.toMillis());
        }
    }

    /** Another tenant's correction must not hold this one up, and a tenant's token may ask only under its own name. */
    private List<Usage.Part> states(Span span) {
        String tenant = Objects.requireNonNullElse(onlyTenant, ANY_TENANT);
        List<Usage.Part> states = new ArrayList<>();
        read(span, part -> api.usageStates(tenant, part.sizeS(), part.from(), part.to(), allowIncomplete), states::add);
        return states;
    }

    /** A span with more adjustments or rows than one call reads is read in shorter ones. */
    private static void read(Span span, Function<Span, List<Usage.Part>> call, Consumer<Usage.Part> consumer) {
        long done = readSome(span, call, consumer);
        if (done < span.windows()) {
            Span rest = new Span(span.sizeS(), span.from().plusSeconds(done * span.sizeS()), span.to());
            rest.parts((int) (done > 0 ? done : (span.windows() + 1) / 2)).forEach(part -> read(part, call, consumer));
        }
    }

    /** Returns how many of the first windows it read: none if the span has too many adjustments. */
    private static int readSome(Span part, Function<Span, List<Usage.Part>> call, Consumer<Usage.Part> consumer) {
        List<Usage.Part> windows;
        try {
            windows = call.apply(part);
        } catch (ApiException e) {
            if (e.status() == HttpURLConnection.HTTP_GONE) {
                throw Failure.refused(String.valueOf(e.getMessage()).replace("incomplete=true", "--allow-incomplete"));
            }
            if (e.status() != HttpURLConnection.HTTP_BAD_REQUEST || part.windows() == 1) {
                throw e;
            }
            return 0;
        }
        long rows = windows.stream()
                .mapToLong(each -> each.totals() == null ? 0 : each.totals().size())
                .sum();
        if (windows.size() > part.windows() || (windows.size() < part.windows() && rows < ROWS_A_REQUEST)) {
            throw Failure.unknown("the cluster listed " + windows.size() + " windows of " + part.windows());
        }
        windows.forEach(consumer);
        return windows.size();
    }
}
