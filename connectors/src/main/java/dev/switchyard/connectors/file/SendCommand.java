package dev.switchyard.connectors.file;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.connectors.SendOptions;
import dev.switchyard.connectors.Sender;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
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
        footer = {
            "%nWith one event a line, each line that is strict JSON is sent once its line feed comes. A"
                    + " broken line costs no other, unless that one seems to be a value inside it. A pipe's"
                    + " unindented first line does not wait for a second.",
            "%nAn array, or objects of many lines, is sent once it has ended, and only if all of it is"
                    + " valid. It needs room in the temporary folder.",
            "%nGzipped input is read through first, and only the parts whose checksum is right are sent."
                    + " From a pipe it needs that room too.",
            "%nAn event with no verdict after a minute is unknown. Duplicates that this command's own"
                    + " retries may have made are reported as retried.",
            "%nExit codes: 0 all counted, 1 some refused (the rest counted), 3 some unknown or unsent (run it again)."
        })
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

    @Mixin
    private SendOptions sending = new SendOptions();

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException {
        // From this command, exit 1 says that every event which it does not list has counted.
        try {
            return send();
        } catch (Failure e) {
            throw e.exitCode() == Failure.REFUSED ? Failure.unknown(String.valueOf(e.getMessage())) : e;
        } catch (AccessDeniedException e) {
            throw Failure.unknown("permission denied: " + e.getFile());
        }
    }

    private int send() throws IOException {
        if (Files.isDirectory(file)) {
            throw Failure.wrongCall(file + " is a folder; give one file of events");
        }
        boolean piped = file.toString().equals("-");
        try (CountingStream in = new CountingStream(piped ? System.in : Files.newInputStream(file));
                Sender sender = new Sender(cluster, patience, sending);
                EventFile events = new EventFile(in, !piped && Files.isRegularFile(file) ? file : null, out::note)) {
            SendReport report = new SendReport(out, show, in::count, piped ? 0 : Files.size(file));
            return report.finish(new FileSender(sender, report, patience).send(events));
        }
    }
}
