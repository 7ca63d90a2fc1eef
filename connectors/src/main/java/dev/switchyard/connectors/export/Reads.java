package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Usage;
import dev.switchyard.client.api.WindowState;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that both kinds of export make.
 *
 * @param onlyTenant null if all are exported
 */
record Reads(ClusterApi api, @Nullable String onlyTenant) {
    private static final int WINDOWS_A_REQUEST = 5_000;
    private static final Duration RECHECK = Duration.ofMillis(250);
    /** A window's state is the same for every tenant, so any name will do to ask for it. */
    private static final String ANY_TENANT = "-";

    /** Waits until every window is sealed, or final if that is allowed. Refuses if one is not by then. */
    void await(List<Span> spans, boolean allowUnsealed, Duration wait) throws InterruptedException {
        long deadlineNs = System.nanoTime() + wait.toNanos();
        for (Span span : spans) {
            for (Span part : span.parts(WINDOWS_A_REQUEST)) {
                await(part, allowUnsealed, deadlineNs);
            }
        }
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

    private void await(Span part, boolean allowUnsealed, long deadlineNs) throws InterruptedException {
        Span left = part;
        while (true) {
            Usage.Part unready = states(left).stream()
                    .filter(window -> !(allowUnsealed ? state(window).isFinal() : window.sealed()))
                    .findFirst()
                    .orElse(null);
            if (unready == null) {
                return;
            }
            left = new Span(part.sizeS(), unready.start(), part.to());
            if (System.nanoTime() - deadlineNs >= 0) {
                String why = state(unready).isFinal()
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
            if (e.status() != HttpURLConnection.HTTP_BAD_REQUEST || part.windows() == 1) {
                throw e;
            }
        }
        List<Usage.Part> windows = new ArrayList<>();
        part.parts((int) (part.windows() + 1) / 2).forEach(half -> windows.addAll(usage(tenant, half)));
        return windows;
    }

    private List<Usage.Part> usageAtOnce(String tenant, Span part) {
        List<Usage.Part> windows =
                api.usage(tenant, part.sizeS(), part.from(), part.to()).windows();
        if (windows.size() != part.windows()) {
            throw Failure.unknown("the cluster listed " + windows.size() + " windows of " + part.windows());
        }
        return windows;
    }
}
