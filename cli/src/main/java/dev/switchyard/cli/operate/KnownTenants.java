package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Window;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** Any text has a bucket, so a mistyped name would pin some other bucket and leave the tenant that was meant to chance. */
record KnownTenants(ClusterApi api, Status status) {
    /** Of each size. In hours, that is over a billing month. */
    private static final int WINDOWS_SEARCHED = 1000;

    private static final int MOST_NAMED = 10;

    void require(List<String> tenants) {
        List<String> unseen =
                tenants.stream().distinct().filter(tenant -> !hasUsage(tenant)).toList();
        if (unseen.isEmpty()) {
            return;
        }
        String names = unseen.stream()
                .limit(MOST_NAMED)
                .map(name -> "'" + name + "'")
                .collect(Collectors.joining(", ", "", unseen.size() > MOST_NAMED ? " and more" : ""));
        String cause = unseen.stream().anyMatch(name -> name.contains(","))
                ? "A comma is part of the name, so repeat the option for each tenant."
                : "Names are compared exactly.";
        throw Failure.wrongCall(
                "no recent final window has usage of %s. %s For a tenant that has yet to send, add --allow-unseen"
                        .formatted(names, cause));
    }

    private boolean hasUsage(String tenant) {
        return status.settings().windowsS().stream().anyMatch(sizeS -> hasRows(tenant, sizeS, WINDOWS_SEARCHED))
                || !api.adjustments(0, tenant, 1, Duration.ZERO).adjustments().isEmpty();
    }

    private boolean hasRows(String tenant, long sizeS, int windows) {
        // The open window keeps the span unsealed, so the reply waits for no correction.
        long untilS =
                Window.containing(sizeS, status.logTime().getEpochSecond()).endS();
        Instant from = Instant.ofEpochSecond(Math.max(0, untilS - windows * sizeS));
        try {
            return api.firstUsageWindows(tenant, sizeS, from, Instant.ofEpochSecond(untilS), true, 1).stream()
                    .anyMatch(window ->
                            window.totals() != null && !window.totals().isEmpty());
        } catch (ApiException e) {
            if (e.status() != HttpURLConnection.HTTP_GONE || windows == 1) {
                throw e;
            }
            return hasRows(tenant, sizeS, windows / 2); // The oldest have expired.
        }
    }
}
