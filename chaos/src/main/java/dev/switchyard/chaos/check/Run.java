package dev.switchyard.chaos.check;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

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
    private final List<Entry.Restate> restatements;
    private final Map<String, BigDecimal> scales = new HashMap<>();
    private final Set<String> subtle = new HashSet<>();

    Run(List<Entry> entries) {
        this.entries = entries;
        start = (Entry.Start) entries.get(0);
        settings = start.settings();
        restatements = all(Entry.Restate.class);
        mayRecompute = all(Entry.Scale.class).stream().anyMatch(Entry.Scale::subtle)
                || all(Entry.Order.class).stream()
                        .anyMatch(order -> order.command() instanceof Command.Patch patch && patch.recompute());
        reads = new ArrayList<>(all(Read.class));
        all(Entry.UsageRead.class).forEach(usage -> reads.addAll(partsOf(usage)));
        all(Entry.Scale.class).forEach(scale -> scales.putIfAbsent(scale.version(), scale.factor()));
        all(Entry.Scale.class).stream().filter(Entry.Scale::subtle).forEach(scale -> subtle.add(scale.version()));
        asOf = new Watermark(reads, read -> read.span().endUs(), Read::asOfS);
    }

    <T extends Entry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** The restatements of any of the read's windows that it may have seen, oldest first. */
    List<Entry.Restate> restatementsOf(Entry.UsageRead usage) {
        return restatementsOf(usage, windowsOf(usage));
    }

    List<Entry.Restate> restatementsOf(Entry.UsageRead usage, WindowRun windows) {
        return restatements.stream()
                .filter(each -> each.result() != Entry.Result.REFUSED
                        && each.span().beginUs() < usage.span().endUs())
                .filter(each -> each.windows().startS() < windows.toS()
                        && windows.fromS() < each.windows().endS())
                .toList();
    }

    static WindowRun windowsOf(Entry.UsageRead usage) {
        Window first = usage.first();
        return new WindowRun(first.sizeS(), first.startS(), first.startS() + usage.windows() * first.sizeS());
    }

    List<String> tenantsOf(Read read) {
        return read.tenant() == null ? start.tenants() : List.of(read.tenant());
    }

    /** Zero for a version that nobody deployed. */
    BigDecimal scaleOf(String version) {
        return scales.getOrDefault(version, BigDecimal.ZERO);
    }

    /** Whether the version gets some of these events wrong, until the guard has repaired it. */
    boolean mayBeWrong(String version, List<Fate> fates) {
        return subtle.contains(version)
                && fates.stream().anyMatch(fate -> fate.event().identity().id().startsWith(Entry.Identity.MARKED));
    }

    static List<Read> partsOf(Entry.UsageRead usage) {
        return usage.reply().windows().stream().map(part -> read(usage, part)).toList();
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
