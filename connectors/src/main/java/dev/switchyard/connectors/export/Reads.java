package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Usage;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.connectors.ClusterFacts;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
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
    private static final Duration RECHECK = Duration.ofMillis(250);
    /** A window's state is the same for every tenant, so any name will do to ask for it. */
    private static final String ANY_TENANT = "-";

    /**
     * Waits until every window is sealed, or final if that is allowed. Refuses if one is not by then.
     *
     * @return the windows that are incomplete
     */
    SortedSet<Window> await(List<Span> spans, boolean allowUnsealed, Duration wait) throws InterruptedException {
        SortedSet<Window> incomplete =
                new TreeSet<>(Comparator.comparingLong(Window::startS).thenComparingLong(Window::sizeS));
        long deadlineNs = System.nanoTime() + wait.toNanos();
        for (Span span : spans) {
            for (Span part : span.parts(WINDOWS_A_REQUEST)) {
                await(part, allowUnsealed, deadlineNs, incomplete);
            }
        }
        return incomplete;
    }

    /** For the read of one window. */
    Map<String, String> query() {
        return allowIncomplete ? Map.of(INCOMPLETE, "true") : Map.of();
    }

    void windowsOf(String tenant, Span span, Consumer<Usage.Part> consumer) {
        span.parts(WINDOWS_A_REQUEST).forEach(part -> usage(tenant, part).forEach(consumer));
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

    private void await(Span part, boolean allowUnsealed, long deadlineNs, Set<Window> incomplete)
            throws InterruptedException {
        Settings settings = allowIncomplete ? ClusterFacts.of(api).settings() : null;
        Span left = part;
        while (true) {
            Usage.Part unready = null;
            for (Usage.Part each : states(left)) {
                boolean sealed = each.sealed();
                Instant asOf = each.asOf();
                if (settings != null && asOf != null && each.status().equals(INCOMPLETE)) {
                    // It never says that it is sealed, but stops changing when any other window would.
                    Window window = new Window(part.sizeS(), each.start().getEpochSecond());
                    sealed = asOf.getEpochSecond() >= settings.sealsAtS(window);
                    incomplete.add(window);
                }
                if (!(allowUnsealed ? asOf != null : sealed)) {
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
                        ? "is not sealed, so late events can still change it"
                        : "is still pending";
                throw Failure.refused(
                        "nothing was exported. Window " + left.window(0) + " " + why + ": use --wait, or end earlier");
            }
            Thread.sleep(RECHECK.toMillis());
        }
    }

    /** A tenant's token may ask only under its own name, which also brings its rows. */
    private List<Usage.Part> states(Span part) {
        try {
            return usage(ANY_TENANT, part);
        } catch (ApiException e) {
            if (e.status() != HttpURLConnection.HTTP_FORBIDDEN || onlyTenant == null) {
                throw e;
            }
            return usage(onlyTenant, part);
        }
    }

    /** A span with more adjustments than one call reads is read in halves. */
    private List<Usage.Part> usage(String tenant, Span part) {
        try {
            return usageAtOnce(tenant, part);
        } catch (ApiException e) {
            String cause = String.valueOf(e.getMessage());
            if (e.status() == HttpURLConnection.HTTP_GONE && cause.contains("incomplete=true")) {
                throw Failure.refused(cause.replace("incomplete=true", "--allow-incomplete"));
            }
            if (e.status() != HttpURLConnection.HTTP_BAD_REQUEST || part.windows() == 1) {
                throw e;
            }
        }
        List<Usage.Part> windows = new ArrayList<>();
        part.parts((int) (part.windows() + 1) / 2).forEach(half -> windows.addAll(usage(tenant, half)));
        return windows;
    }

    private List<Usage.Part> usageAtOnce(String tenant, Span part) {
        List<Usage.Part> windows = api.usage(tenant, part.sizeS(), part.from(), part.to(), allowIncomplete)
                .windows();
        if (windows.size() != part.windows()) {
            throw Failure.unknown("the cluster listed " + windows.size() + " windows of " + part.windows());
        }
        return windows;
    }
}
