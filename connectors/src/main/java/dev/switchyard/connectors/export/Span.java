package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The windows of one size that fill {@code [from, to)} exactly. */
public record Span(long sizeS, Instant from, Instant to) {
    public Span {
        if (sizeS <= 0) {
            throw Failure.wrongCall("a window cannot be empty");
        }
        requireBoundary(sizeS, from);
        requireBoundary(sizeS, to);
        if (!from.isBefore(to)) {
            throw Failure.wrongCall("the end, " + to + ", must be later than the start, " + from);
        }
    }

    static Span of(WindowRun run) {
        return new Span(run.sizeS(), Instant.ofEpochSecond(run.fromS()), Instant.ofEpochSecond(run.toS()));
    }

    WindowRun run() {
        return new WindowRun(sizeS, from.getEpochSecond(), to.getEpochSecond());
    }

    public long windows() {
        return Duration.between(from, to).toSeconds() / sizeS;
    }

    Window window(long index) {
        return new Window(sizeS, from.getEpochSecond() + index * sizeS);
    }

    /** Consecutive spans of at most this many windows. */
    Iterable<Span> parts(int maxWindows) {
        Duration step = Duration.ofSeconds(sizeS * maxWindows);
        return () -> Stream.iterate(from, to::isAfter, start -> start.plus(step))
                .map(start -> new Span(sizeS, start, Collections.min(List.of(start.plus(step), to))))
                .iterator();
    }

    private static void requireBoundary(long sizeS, Instant time) {
        Window around = Window.containing(sizeS, time.getEpochSecond());
        Instant start = Instant.ofEpochSecond(around.startS());
        if (!start.equals(time)) {
            throw Failure.wrongCall("%s is inside a %s window: use %s or %s, or a smaller window"
                    .formatted(time, Durations.format(sizeS), start, Instant.ofEpochSecond(around.endS())));
        }
    }
}
