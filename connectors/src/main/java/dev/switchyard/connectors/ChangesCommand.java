package dev.switchyard.connectors;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.client.api.Changes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "changes", description = "List the windows that turned final, were amended or were sealed.")
public final class ChangesCommand implements Subcommand {
    @Option(names = "--after", paramLabel = "CURSOR", description = "Go on after this cursor, from an earlier run.")
    private String after = "0";

    @Option(names = "--follow", description = "Keep waiting for more. With --json, print one change a line.")
    private boolean follow;

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws InterruptedException {
        Feed feed = new Feed(cluster.api(), follow, Duration.ZERO);
        if (out.json() && !follow) {
            List<Changes.Change> changes = new ArrayList<>();
            Changes last = feed.read(after, changes::add);
            return out.result(new Changes(changes, last.next(), last.cursor()), "");
        }
        out.note("No more changes. Go on with --after "
                + feed.read(after, this::print).cursor() + ".");
        return 0;
    }

    private void print(Changes.Change change) {
        out.result(
                change,
                "%s  %s  version %s  %s  as of %s"
                        .formatted(
                                change.cursor(),
                                change.window(),
                                change.version(),
                                change.sealed() ? "sealed" : "final",
                                change.asOf()));
        if (out.stdout().checkError()) {
            throw Failure.unknown("standard output was closed");
        }
    }
}
