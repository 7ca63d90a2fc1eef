package dev.switchyard.connectors.file;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.connectors.Sender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "send",
        description = "Send a file of CloudEvents: JSON or JSON Lines, gzipped or not.",
        footer = "%nExit codes: 0 all counted, 1 some refused (the rest counted), 3 some unknown (run it again).")
public final class SendCommand implements Subcommand {
    @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
    private Path file = Path.of("");

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            description = "How long to resend an event that gets no verdict. Default: 1m.")
    private Duration patience = Duration.ofMinutes(1);

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "List up to this many refusals. Default: ${DEFAULT-VALUE}.")
    private int show = 100;

    @Option(names = "--backfill", description = "Bill events that are too late, and never counted, as adjustments.")
    private boolean backfill;

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException {
        if (Files.isDirectory(file)) {
            throw Failure.wrongCall(file + " is a folder; give one file of events");
        }
        boolean piped = file.toString().equals("-");
        try (CountingStream in = new CountingStream(piped ? System.in : Files.newInputStream(file));
                Sender sender = new Sender(cluster, patience, backfill);
                EventFile events = new EventFile(in, !piped && Files.isRegularFile(file) ? file : null, out::note)) {
            SendReport report = new SendReport(out, show, in::count, piped ? 0 : Files.size(file));
            return report.finish(new FileSender(sender, report, patience).send(events));
        }
    }
}
