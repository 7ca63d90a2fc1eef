package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The ledger's side of shadow runs. It keeps both sides of each comparison to itself, so it never touches a total. */
final class Shadows {
    private static final int KEPT = 64;
    private static final int LISTED_DIFFERENCES = 100;
    private static final long LEAST_PATIENCE_S = 30;

    /**
     * The shadow has no rows for it in commits through {@code openedAfterS}.
     *
     * @param parts on the root, which has no rows: the shards' comparisons
     */
    private record Pending(
            Window window,
            Lane lane,
            long openedAfterS,
            SpillTable owners,
            SpillTable shadow,
            Map<Integer, Comparison> parts) {
        ShardReportReply.Awaited name() {
            return new ShardReportReply.Awaited(window, lane.version());
        }

        void discard() {
            owners.discard();
            shadow.discard();
        }
    }

    private final Settings settings;
    private final boolean isRoot;
    private final RowSpace space;
    private final List<Pending> pending = new ArrayList<>();
    private final ArrayDeque<Comparison> finished = new ArrayDeque<>();

    Shadows(Settings settings, boolean isRoot, RowSpace space) {
        this.space = space;
        this.settings = settings;
        this.isRoot = isRoot;
    }

    /** Windows that a jump passes over are not compared. */
    void tick(long fromS, long toS, Routing routing) {
        Window window = Window.containing(settings.smallestS(), toS);
        if (window.startS() > fromS) {
            for (String version : routing.at(window.startS()).shadows().keySet()) {
                pending.add(new Pending(
                        window,
                        Lane.shadowOf(version),
                        fromS,
                        space.shadowTable(),
                        space.shadowTable(),
                        new TreeMap<>()));
            }
        }
    }

    /** No comparison still needs the lane's commits through this tick. */
    long neededAfterS(Lane lane, long timeS) {
        return pending.stream()
                .filter(each -> each.lane.equals(lane))
                .mapToLong(Pending::openedAfterS)
                .min()
                .orElse(timeS);
    }

    boolean isDrained(Lane lane) {
        return pending.stream().noneMatch(each -> each.lane.equals(lane));
    }

    /** Takes an owner's or a shadow's rows from before a window's close. */
    void add(Window window, Epoch epoch, Lane from, Share rows) {
        for (Pending each : pending) {
            if (each.window.equals(window) && (!from.shadow() || each.lane.equals(from))) {
                BucketSet both = epoch.buckets(each.lane).intersection(rows.buckets());
                (from.shadow() ? each.shadow : each.owners).add(new Share(rows.rows(), both));
            }
        }
    }

    void addPart(int shard, Comparison part) {
        pending.stream()
                .filter(each -> each.name().equals(new ShardReportReply.Awaited(part.window(), part.version())))
                .forEach(each -> each.parts.put(shard, part));
    }

    List<ShardReportReply.Awaited> awaitedFrom(int shard) {
        return pending.stream()
                .filter(each -> !each.parts.containsKey(shard))
                .map(Pending::name)
                .toList();
    }

    void settle(long timeS, Routing routing, Predicate<Window> isFinal, ToLongFunction<Lane> lowestCursorS) {
        for (Iterator<Pending> open = pending.iterator(); open.hasNext(); ) {
            Pending each = open.next();
            boolean ended = isRoot
                    ? join(each) || timeS > givesUpAtS(each.window) + LEAST_PATIENCE_S
                    : compare(each, timeS, routing, isFinal.test(each.window), lowestCursorS);
            if (ended) {
                each.discard();
                open.remove();
            }
        }
    }

    /** Returns whether the comparison has ended. */
    private boolean compare(
            Pending each, long timeS, Routing routing, boolean ownersDone, ToLongFunction<Lane> lowestCursorS) {
        long closesAtS = settings.closesAtS(each.window);
        Epoch epoch = routing.at(each.window.startS());
        String version = each.lane.version();
        if (ownersDone && lowestCursorS.applyAsLong(each.lane) >= closesAtS) {
            finish(Differences.between(
                    each.window,
                    epoch,
                    version,
                    closesAtS,
                    each.owners.rows(),
                    each.shadow.rows(),
                    LISTED_DIFFERENCES));
            return true;
        }
        boolean givesUp = timeS > givesUpAtS(each.window);
        if (givesUp && ownersDone) { // Otherwise the delay says nothing about the shadow.
            finish(new Comparison(each.window, epoch.number(), version, false, closesAtS, 0, 0, 0, 0, List.of()));
        }
        return givesUp;
    }

    private long givesUpAtS(Window window) {
        return settings.closesAtS(window) + Math.max(LEAST_PATIENCE_S, settings.smallestS());
    }

    /** Only shards judge a shadow too slow. If one of them says nothing, neither does the root. */
    private boolean join(Pending comparison) {
        boolean whole = comparison.parts.size() == settings.ledgerShards();
        if (whole) {
            finish(Differences.join(comparison.parts.values(), LISTED_DIFFERENCES));
        }
        return whole;
    }

    private void finish(Comparison comparison) {
        finished.add(comparison);
        if (finished.size() > KEPT) {
            finished.remove();
        }
    }

    List<Comparison> comparisons() {
        return List.copyOf(finished);
    }

    void write(Encoder out) {
        out.putList(finished, out::putJson);
        out.putList(pending, each -> {
            out.putJson(each.window).putJson(each.lane).putVarint(each.openedAfterS);
            each.owners.write(out);
            each.shadow.write(out);
            if (isRoot) {
                out.putList(
                        each.parts.entrySet(),
                        part -> out.putVarint(part.getKey()).putJson(part.getValue()));
            }
        });
    }

    void read(Decoder in) {
        finished.addAll(in.getList(each -> each.getJson(Comparison.class)));
        pending.addAll(in.getList(each -> new Pending(
                each.getJson(Window.class),
                each.getJson(Lane.class),
                each.getVarint(),
                space.shadowTable().read(each),
                space.shadowTable().read(each),
                parts(each))));
    }

    private Map<Integer, Comparison> parts(Decoder in) {
        Map<Integer, Comparison> parts = new TreeMap<>();
        for (int left = isRoot ? in.getInt() : 0; left > 0; left--) {
            parts.put(in.getInt(), in.getJson(Comparison.class));
        }
        return parts;
    }
}
