package dev.switchyard.chaos.check;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A record, sorted by kind for the checks. */
final class Run {
    /** How far the recorder's clock may be from the true clocks of the cluster. */
    static final long CLOCK_SLACK_S = 1;

    final Entry.Start start;
    final Settings settings;

    /** The parts of usage replies too. */
    final List<Read> reads;

    /** A lower bound of log time in every partition. */
    final Watermark asOf;

    /** Whether the operator did anything that can lead to a recompute. */
    final boolean mayRecompute;

    private final List<Entry> entries;

    Run(List<Entry> entries) {
        this.entries = entries;
        start = (Entry.Start) entries.get(0);
        settings = start.settings();
        mayRecompute = all(Entry.Scale.class).stream().anyMatch(Entry.Scale::subtle)
                || all(Entry.Order.class).stream()
                        .anyMatch(order -> order.command() instanceof Command.Patch patch && patch.recompute());
        reads = new ArrayList<>(all(Read.class));
        for (Entry.UsageRead usage : all(Entry.UsageRead.class)) {
            usage.reply().windows().forEach(part -> reads.add(read(usage, part)));
        }
        asOf = new Watermark(reads, read -> read.span().endUs(), Read::asOfS);
    }

    <T extends Entry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    List<String> tenantsOf(Read read) {
        return read.tenant() == null ? start.tenants() : List.of(read.tenant());
    }

    static String describe(Read read) {
        return read.window() + " version " + read.version() + " as of " + Instant.ofEpochSecond(read.asOfS())
                + (read.sealed() ? ", sealed," : "") + " through node " + read.node() + " at "
                + time(read.span().endUs());
    }

    static Instant time(long timeUs) {
        return Instant.ofEpochMilli(timeUs / 1000);
    }

    private static Read read(Entry.UsageRead usage, Usage.Part part) {
        return new Read(
                usage.span(),
                usage.node(),
                new Window(usage.first().sizeS(), part.start().getEpochSecond()),
                usage.tenant(),
                part.status().equals("final"),
                part.version(),
                part.sealed(),
                Objects.requireNonNullElse(part.asOf(), Instant.EPOCH).getEpochSecond(),
                Objects.requireNonNullElse(part.totals(), List.of()));
    }
}
