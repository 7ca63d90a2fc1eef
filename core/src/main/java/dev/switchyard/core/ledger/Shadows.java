package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.table.Later;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.RowDigest;
import dev.switchyard.core.spill.RunSet;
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
import java.util.function.Supplier;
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
            Balance balance,
            Map<Integer, Comparison> parts) {
        ShardReportReply.Awaited name() {
            return new ShardReportReply.Awaited(window, lane.version());
        }

        void discard() {
            owners.discard();
            shadow.discard();
        }
    }

    /** The owners' digest against the shadow's. */
    private static final class Balance {
        RowDigest digest = RowDigest.NONE;
        long allRows;

        /** Release 0.2 kept none, so its rows count as different. */
        static Balance read(Decoder in, boolean stored) {
            Balance read = new Balance();
            read.digest = stored ? new RowDigest(in.getFixed(), in.getVarint()) : new RowDigest(1, 0);
            read.allRows = stored ? in.getVarint() : 0;
            return read;
        }

        void write(Encoder out) {
            out.putFixed(digest.hash()).putVarint(digest.rows()).putVarint(allRows);
        }
    }

    private record Ended(Lane lane, Later<Comparison> result) {}

    private final Settings settings;
    private final boolean isRoot;
    private final RowSpace space;
    private final List<Pending> pending = new ArrayList<>();
    private final ArrayDeque<Ended> finished = new ArrayDeque<>();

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
                        new Balance(),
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
        return pending.stream().noneMatch(each -> each.lane.equals(lane))
                && finished.stream().noneMatch(each -> each.lane.equals(lane) && !each.result.isDone());
    }

    /** Takes an owner's or a shadow's rows from before {@link Epoch#shadowUntilS}. */
    void add(Window window, Epoch epoch, Lane from, Share rows) {
        for (Pending each : pending) {
            if (each.window.equals(window) && (!from.shadow() || each.lane.equals(from))) {
                Share both = rows.only(epoch.buckets(each.lane));
                (from.shadow() ? each.shadow : each.owners).add(both);
                Balance balance = each.balance;
                balance.digest =
                        from.shadow() ? balance.digest.against(both.digest()) : balance.digest.plus(both.digest());
                balance.allRows += both.digest().rows();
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
            long untilS = routing.at(each.window.startS()).shadowUntilS(each.window, settings);
            boolean ended = isRoot
                    ? join(each) || timeS > givesUpAtS(untilS) + LEAST_PATIENCE_S
                    : compare(each, timeS, routing, isFinal.test(each.window), lowestCursorS);
            if (ended) {
                each.discard();
                open.remove();
            }
        }
    }

    /** Returns whether the comparison has ended. */
    private boolean compare(
            Pending each, long timeS, Routing routing, boolean isFinal, ToLongFunction<Lane> lowestCursorS) {
        Epoch epoch = routing.at(each.window.startS());
        long untilS = epoch.shadowUntilS(each.window, settings);
        boolean ownersDone = isFinal
                && (untilS == settings.closesAtS(each.window)
                        || epoch.owners().keySet().stream()
                                .allMatch(owner -> lowestCursorS.applyAsLong(Lane.owner(owner)) >= untilS));
        String version = each.lane.version();
        if (ownersDone && lowestCursorS.applyAsLong(each.lane) >= untilS) {
            finish(each.lane, result(each, epoch, untilS));
            return true;
        }
        boolean givesUp = timeS > givesUpAtS(untilS);
        if (givesUp && ownersDone) { // Otherwise the delay says nothing about the shadow.
            finish(new Comparison(each.window, epoch.number(), version, false, untilS, 0, 0, 0, 0, List.of()));
        }
        return givesUp;
    }

    /** No state depends on the result, so a large one may take its time. */
    private Later<Comparison> result(Pending each, Epoch epoch, long asOfS) {
        Window window = each.window;
        String version = each.lane.version();
        RowDigest digest = each.balance.digest;
        if (digest.hash() == 0 && digest.rows() > Differences.MOST_ROWS_AT_ONCE) {
            return Later.done(Differences.none(window, epoch, version, asOfS, digest.rows()));
        }
        RunSet owners = each.owners.rows();
        RunSet shadow = each.shadow.rows();
        Supplier<Comparison> work =
                () -> Differences.between(window, epoch, version, asOfS, owners, shadow, LISTED_DIFFERENCES)
                        .brief();
        return each.balance.allRows > 2L * Differences.MOST_ROWS_AT_ONCE ? space.later(work) : Later.done(work.get());
    }

    private long givesUpAtS(long untilS) {
        return untilS + Math.max(LEAST_PATIENCE_S, settings.smallestS());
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
        finish(Lane.shadowOf(comparison.version()), Later.done(comparison.brief()));
    }

    private void finish(Lane lane, Later<Comparison> result) {
        finished.add(new Ended(lane, result));
        if (finished.size() > KEPT) {
            finished.remove();
        }
    }

    List<Comparison> comparisons() {
        return finished.stream()
                .map(Ended::result)
                .takeWhile(Later::isDone)
                .map(Later::get)
                .toList();
    }

    void write(Encoder out) {
        out.putList(finished, each -> out.putJson(each.result.get()));
        out.putList(pending, each -> {
            out.putJson(each.window).putJson(each.lane).putVarint(each.openedAfterS);
            each.owners.write(out);
            each.shadow.write(out);
            each.balance.write(out);
            if (isRoot) {
                out.putList(
                        each.parts.entrySet(),
                        part -> out.putVarint(part.getKey()).putJson(part.getValue()));
            }
        });
    }

    void read(Decoder in) {
        in.getList(each -> each.getJson(Comparison.class).brief()).forEach(this::finish);
        pending.addAll(in.getList(each -> new Pending(
                each.getJson(Window.class),
                each.getJson(Lane.class),
                each.getVarint(),
                space.shadowTable().read(each),
                space.shadowTable().read(each),
                Balance.read(each, !space.hasRowsInline()),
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
