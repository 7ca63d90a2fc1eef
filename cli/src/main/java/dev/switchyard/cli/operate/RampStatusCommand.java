package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Text;
import dev.switchyard.core.control.leader.Status;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show where the last ramp stands.")
final class RampStatusCommand extends ClusterCommand {
    private static final long REFRESH_MS = 1000;
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(names = "--watch", description = "Follow it to its end. Exits with 1 if it is stopped or rolled back.")
    private boolean watch;

    private String shown = "";

    @Override
    public Integer call() throws InterruptedException {
        Status status = connect().status();
        while (watch && underWay(status.ramp())) {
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

    private static boolean underWay(Status.@Nullable Ramp ramp) {
        return ramp != null && !RampText.ended(ramp);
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
