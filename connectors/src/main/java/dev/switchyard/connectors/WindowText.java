package dev.switchyard.connectors;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One version of a window with its rows as text. It is held whole, so that a node that fails in the middle of a reply
 * leaves nothing half written.
 */
public record WindowText(Window window, WindowState state, List<String> lines) {
    public static WindowText read(
            ClusterApi api, Window window, Map<String, String> query, Function<Row, String> format) {
        List<String> lines = new ArrayList<>();
        WindowState state = api.streamWindow(window, query, Duration.ZERO, () -> {
            lines.clear();
            return row -> lines.add(format.apply(row));
        });
        return new WindowText(window, state, lines);
    }

    public Instant start() {
        return Instant.ofEpochSecond(window.startS());
    }

    public Instant asOf() {
        return asOf(window, state);
    }

    /** Of a window that is known to be final, or incomplete. */
    public static Instant asOf(Window window, WindowState state) {
        Instant asOf = state.asOf();
        if (asOf == null) {
            throw Failure.unknown("window " + window + " was final, but now reads as pending");
        }
        return asOf;
    }
}
