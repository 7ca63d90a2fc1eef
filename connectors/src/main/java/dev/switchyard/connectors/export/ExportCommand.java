package dev.switchyard.connectors.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.Text;
import dev.switchyard.cli.setup.PrivateFiles;
import dev.switchyard.connectors.ClusterFacts;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.protocol.Window;
import dev.switchyard.raft.Disk;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Write sealed totals and adjustments, for a period or by window, as CSV or JSON Lines.")
public final class ExportCommand implements Subcommand {
    private static final int BUFFER_CHARS = 1 << 16;

    @Option(names = "--period", paramLabel = "MONTH", description = "Such as 2027-01, or a day such as 2027-01-04.")
    private @Nullable String period;

    @Option(names = "--from", paramLabel = "TIME", description = "Or a start, such as 2027-01-04T10:00:00Z or a date.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The end, which is left out.")
    private @Nullable String to;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Whose midnight a date is, such as Asia/Kolkata. Default: UTC.")
    private ZoneId zone = ZoneOffset.UTC;

    @Option(
            names = "--window",
            paramLabel = "SIZE",
            description = "List each window of this size, such as 1h. Default: one row for each tenant and meter.")
    private @Nullable Duration window;

    @Option(names = "--tenant", paramLabel = "NAME", description = "This tenant alone.")
    private @Nullable String tenant;

    @Option(
            names = "--format",
            paramLabel = "csv|jsonl",
            description = "Default: jsonl if the file's name ends in .jsonl or .ndjson, else csv.")
    private @Nullable ExportFormat format;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Appears whole or not at all. Default: standard output.")
    private @Nullable Path file;

    @Option(names = "--allow-unsealed", description = "Also take final windows that late events can still change.")
    private boolean allowUnsealed;

    @Option(
            names = "--allow-incomplete",
            description =
                    "Also take windows that may have lost events before a restore, or whose correction was abandoned.")
    private boolean allowIncomplete;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for windows that are not ready.")
    private Duration wait = Duration.ZERO;

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path target = file;
        if (target == null && out.json()) {
            throw Failure.wrongCall(
                    "--json prints a summary, so it needs --out FILE; for rows as JSON use --format jsonl");
        }
        if (target != null && Files.exists(target) && !Files.isRegularFile(target)) {
            throw Failure.wrongCall(target + " is not a regular file");
        }
        Export export = whenReady(chosenPeriod());
        if (target != null) {
            Export.Summary summary = writeFile(export, target);
            return out.result(summary, describe(summary));
        }
        Export.Summary summary = export.writeAndFlush(new BufferedWriter(out.stdout(), BUFFER_CHARS));
        if (out.stdout().checkError()) {
            throw Failure.unknown("the export is incomplete: standard output could not be written");
        }
        out.note(describe(summary));
        return 0;
    }

    private Period chosenPeriod() {
        if (period != null && from == null && to == null) {
            return Period.named(period, zone);
        }
        if (period == null && from != null && to != null) {
            return Period.between(from, to, zone);
        }
        throw Failure.wrongCall("give either --period, or --from and --to");
    }

    private Export whenReady(Period chosen) throws InterruptedException {
        Duration size = window;
        if (size == null && allowUnsealed) {
            throw Failure.wrongCall("--allow-unsealed needs --window, whose rows say whether they are sealed");
        }
        Span span = size == null ? null : new Span(size.toSeconds(), chosen.from(), chosen.to());
        Set<String> ambiguous = new ConcurrentSkipListSet<>();
        Reads reads = new Reads(cluster.api().onAmbiguousKey(ambiguous::add), tenant, allowIncomplete);
        List<Long> sizesS =
                span == null ? ClusterFacts.of(reads.api()).settings().windowsS() : List.of(span.sizeS());
        List<Span> tiles = chosen.tiles(sizesS);
        // The first wait lets the windows' states be read, and the second covers what came meanwhile.
        reads.awaitCorrections(chosen, size, wait);

        SortedMap<Window, Boolean> incomplete = reads.await(tiles, allowUnsealed, wait);
        if (!incomplete.isEmpty()) {
            out.note("WARNING: events may be missing from " + Text.count(incomplete.size(), "incomplete window")
                    + ", the first " + incomplete.firstKey() + " and the last " + incomplete.lastKey() + ".");
        }
        InvoiceStanding standing = reads.awaitCorrections(chosen, size, wait);
        if (!standing.flaws().isEmpty() && !allowIncomplete) {
            throw Failure.refused("nothing was exported: " + standing.flaws().get(0)
                    + ". Add --allow-incomplete to take what there is");
        }
        standing.flaws().forEach(flaw -> out.note("WARNING: " + flaw + "."));
        if (standing.lacksCorrectionsAfter() != null) {
            out.note("WARNING: " + InvoiceStanding.describeLoss(standing.lacksCorrectionsAfter()) + ".");
        }
        long unsettled =
                incomplete.values().stream().filter(settled -> !settled).count();
        Export export = span == null
                ? new PeriodExport(reads, tiles, tenant, standing, chosenFormat())
                : new WindowExport(reads, span, tenant, standing, chosenFormat());
        return writer -> {
            Export.Summary summary = export.writeTo(writer);
            ambiguous.forEach(words -> out.note("WARNING: " + Text.line(words) + "."));
            return new Export.Summary(
                    summary.windows(),
                    summary.rows(),
                    summary.unsealed() + unsettled,
                    standing.lacksCorrectionsAfter(),
                    List.copyOf(ambiguous));
        };
    }

    private ExportFormat chosenFormat() {
        boolean namedJson = file != null && file.toString().matches("(?is).*\\.(jsonl|ndjson)");
        return Objects.requireNonNullElse(format, namedJson ? ExportFormat.JSONL : ExportFormat.CSV);
    }

    /** A symbolic link stays, and its target is written. */
    static Export.Summary writeFile(Export export, Path name) throws IOException {
        Path target = PrivateFiles.target(name);
        Path draft = target.resolveSibling(".export-" + UUID.randomUUID() + ".partial");
        draft.toFile().deleteOnExit();
        Export.Summary summary;
        try (FileChannel channel = DraftFile.create(draft, target);
                Writer writer = writerTo(channel)) {
            summary = export.writeAndFlush(writer);
            channel.force(true);
        } catch (NoSuchFileException e) {
            throw Failure.wrongCall("no such folder: " + target.getParent());
        }
        Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        try {
            Disk.sync(target.toAbsolutePath().resolveSibling("."));
        } catch (IOException e) {
            // A folder that may only be written, or is on some network mounts, cannot be synced. The file is whole.
        }
        return summary;
    }

    /** Java 17's {@code Channels.newWriter} drops the rest of a short write, which is how a disk first shows that it is full. */
    static Writer writerTo(WritableByteChannel channel) {
        return new BufferedWriter(
                new OutputStreamWriter(Channels.newOutputStream(channel), UTF_8.newEncoder()), BUFFER_CHARS);
    }

    private String describe(Export.Summary summary) {
        String caveat = summary.unsealed() == 0
                ? allowIncomplete ? "No window can change any more." : "All windows are sealed."
                : "Late events can still change " + Text.count(summary.unsealed(), "window") + ".";
        return "Exported " + Text.count(summary.rows(), "row") + " from " + Text.count(summary.windows(), "window")
                + ". " + caveat;
    }
}
