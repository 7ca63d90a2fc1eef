package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Text;
import dev.switchyard.core.control.leader.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show where the last ramp stands.")
final class RampStatusCommand extends ClusterCommand {
    private static final long REFRESH_MS = 1000;
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(
            names = "--watch",
            description = "Follow its plan to the end. Exits with 1 unless the ramp is complete then.")
    private boolean watch;

    @Option(names = "--timeout", paramLabel = "TIME", description = "Stop watching after so long, and exit with 3.")
    private @Nullable Duration timeout;

    private String shown = "";

    @Override
    public Integer call() throws InterruptedException {
        if (timeout != null && !watch) {
            throw Failure.wrongCall("--timeout goes with --watch");
        }
        long beganNs = System.nanoTime();
        Status status = connect().status();
        while (watch && underWay(status.ramp())) {
            if (timeout != null && Duration.ofNanos(System.nanoTime() - beganNs).compareTo(timeout) >= 0) {
                throw Failure.unknown("the plan has not ended within the timeout, and goes on");
            }
            show(status, "");
            Thread.sleep(REFRESH_MS);
            try {
                status = connect().status();
            } catch (Failure e) {
                show(status, "\nNo news: " + Text.line(String.valueOf(e.getMessage())) + "\n");
                Thread.sleep(REFRESH_MS);
            }
        }
        Status.Ramp ramp = status.ramp();
        if (!shown.isEmpty() && isTerminal()) {
            out.stdout().print(CLEAR_SCREEN);
        }
        out.result(new Result(status.logTime(), ramp), describe(status));
        return watch && ramp != null && ramp.phase() != Status.Phase.COMPLETE ? Failure.REFUSED : 0;
    }

    private record Result(Instant logTime, Status.@Nullable Ramp ramp) {}

    /** A step by hand ends any plan, and nothing follows it by itself, unless a step has a time. */
    private static boolean underWay(Status.@Nullable Ramp ramp) {
        return ramp != null
                && !RampText.ended(ramp)
                && (ramp.phase() != Status.Phase.MANUAL || !ramp.steps().isEmpty());
    }

    private static String describe(Status status) {
        Status.Ramp ramp = status.ramp();
        return (ramp == null ? "There has been no ramp.\n" : RampText.progress(ramp)) + "\n"
                + StatusText.versions(status) + StatusText.problems(status);
    }

    /** A terminal is redrawn. A file or pipe gets a line for each change. */
    private void show(Status status, String problem) {
        if (out.json()) {
            return;
        }
        String headline = RampText.headline(Objects.requireNonNull(status.ramp()));
        if (isTerminal()) {
            out.stdout()
                    .print(CLEAR_SCREEN
                            + Text.lines("Log time " + status.logTime() + "\n" + describe(status) + problem));
        } else if (!headline.equals(shown)) {
            out.stdout().print(status.logTime() + "  " + Text.lines(headline));
        }
        out.stdout().flush();
        shown = headline;
    }

    /** The launcher sets this when standard output is one. */
    private static boolean isTerminal() {
        return Boolean.getBoolean("switchyard.terminal");
    }
}
