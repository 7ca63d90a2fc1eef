package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The ledger's copy of log time and routing, and how far every lane has committed: all that decides a window's state. */
final class Progress {
    private final Settings settings;
    private final GroupId group;
    private final NavigableMap<Lane, LaneCursors> lanes = new TreeMap<>();
    /** For each version whose windows are being recomputed, {@link #sealedS()} as it was when that began. */
    private final Map<String, Map<String, Long>> holds = new TreeMap<>();

    private long timeS;
    private long firstTickS;
    private Routing routing = Routing.EMPTY;
    /** Only the epochs that unsealed windows can need, so that a tick's cost does not grow with history. */
    private Routing recent = Routing.EMPTY;

    Progress(Settings settings, GroupId group) {
        this.settings = settings;
        this.group = group;
    }

    GroupId group() {
        return group;
    }

    /** Whether this group takes reports from shards, in place of commits. */
    boolean isRoot() {
        return settings.ledgerShards() > 1 && !group.isLedgerShard();
    }

    /** Whether this group holds the rows of a partition, or of a bucket. */
    boolean holds(int partitionOrBucket) {
        return settings.ledgerOf(partitionOrBucket).equals(group);
    }

    /** A lane's cursors start with its first epoch, which precedes every tick at which it can have a row. */
    void addEpoch(Epoch epoch) {
        LogCount split = epoch.logs();
        if (split != null && split.logs() > logs()) {
            lanes.values().forEach(cursors -> cursors.addLogs(split));
        }
        routing = routing.with(List.of(epoch));
        recent = recent.with(List.of(epoch));
        epoch.lanes().forEach(lane -> addLane(lane, timeS));
    }

    LaneCursors addLane(Lane lane, long afterS) {
        return lanes.computeIfAbsent(lane, added -> new LaneCursors(settings, afterS, routing.bornS(settings)));
    }

    void removeLanes(Predicate<Lane> ended) {
        List.copyOf(lanes.keySet()).stream()
                .filter(ended)
                .forEach(lane -> Objects.requireNonNull(lanes.remove(lane)).discard());
    }

    /** @param settled the windows that a lost cluster has sealed, and that nobody is to compute or compare again */
    void tick(long tickS, Shadows shadows, Predicate<Window> settled) {
        if (!settled.test(Window.containing(settings.smallestS(), tickS))) {
            shadows.tick(timeS, tickS, routing);
        }
        lanes.forEach((lane, cursors) -> {
            long busyUntilS = recent.busyUntilS(lane, tickS, settings, settled);
            // An archive brings epochs from before the first tick, whose versions may be long retired.
            cursors.tick(tickS, timeS == 0 && busyUntilS < tickS ? 0 : busyUntilS);
            if (lane.role() == Lane.Role.SHADOW) {
                cursors.skipTo(shadows.neededAfterS(lane, tickS));
            }
        });
        firstTickS = timeS == 0 ? tickS : firstTickS;
        timeS = tickS;
        recent = recent.prunedAt(tickS, settings);
    }

    /** The first tick comes before a restore can say which windows are settled. */
    void excuse(Predicate<Window> settled) {
        lanes.forEach((lane, cursors) -> cursors.excuseAfter(recent.busyUntilS(lane, timeS, settings, settled)));
    }

    long timeS() {
        return timeS;
    }

    int logs() {
        return routing.logs(settings);
    }

    long firstTickS() {
        return firstTickS;
    }

    Routing routing() {
        return routing;
    }

    Map<Lane, LaneCursors> lanes() {
        return lanes;
    }

    /** Whether an epoch gives the lane windows that are not yet due to seal, opened or not. */
    boolean isRecent(Lane lane) {
        return recent.epochs().stream().anyMatch(epoch -> !epoch.buckets(lane).isEmpty());
    }

    /** Whether this shard has every row that the window can show at that tick, which may be after its time to seal. */
    boolean hasRowsHere(Window window, long tickS) {
        return tickS <= timeS
                && committedHereS(window) >= Math.min(tickS, settings.sealsAtS(window))
                && routing.at(window.startS()).owners().keySet().stream()
                        .allMatch(owner -> cursors(Lane.owner(owner)).capS() >= tickS);
    }

    boolean hasOpened(Window window) {
        return timeS > 0 && window.startS() <= timeS;
    }

    LaneCursors cursors(Lane lane) {
        return Objects.requireNonNull(lanes.get(lane));
    }

    long lowestS(Lane lane) {
        return cursors(lane).lowestS();
    }

    /** The same over the partitions whose rows this group holds. */
    long lowestHereS(Lane lane) {
        return cursors(lane).lowestS(shard());
    }

    /** A ledger of one group is its own only shard. */
    int shard() {
        return group.isLedgerShard() ? group.shard() : 0;
    }

    /** The tick through which all of this window's owners have committed in every partition. */
    long committedS(Window window) {
        return committedS(window, LaneCursors::lowestS);
    }

    /** The same for this shard's partitions alone. */
    private long committedHereS(Window window) {
        return committedS(window, cursors -> cursors.lowestS(group.shard()));
    }

    private long committedS(Window window, ToLongFunction<LaneCursors> lowestOf) {
        if (!hasOpened(window)) {
            return Long.MIN_VALUE;
        }
        long lowestS = Long.MAX_VALUE;
        for (String owner : routing.at(window.startS()).owners().keySet()) {
            lowestS = Math.min(lowestS, lowestOf.applyAsLong(cursors(Lane.owner(owner))));
        }
        return lowestS;
    }

    boolean isFinal(Window window) {
        return committedS(window) >= settings.closesAtS(window) && (!hasOwnerSetBack(window) || isSealed(window));
    }

    /** The window may then have sealed already, and must not pass for an empty one. */
    private boolean hasOwnerSetBack(Window window) {
        return routing.at(window.startS()).owners().keySet().stream()
                .anyMatch(owner -> cursors(Lane.owner(owner)).isSetBack());
    }

    /** Once true it stays so. */
    boolean isSealed(Window window) {
        return committedS(window) >= settings.sealsAtS(window)
                && Sealing.isSealed(window, this::sealedS, holds, routing, settings);
    }

    /** By version, the tick through which it lets its windows seal. */
    Map<String, Long> sealedS() {
        Map<String, Long> sealedS = new TreeMap<>();
        lanes.keySet().stream()
                .filter(lane -> !lane.shadow())
                .forEach(lane -> sealedS.put(lane.version(), sealedS(lane.version())));
        return sealedS;
    }

    long sealedS(String version) {
        Map<String, Long> held = holds.get(version);
        if (held != null) {
            return held.getOrDefault(version, 0L);
        }
        Lane owner = Lane.owner(version);
        return lanes.subMap(owner, new Lane(version, Lane.Role.REPLAY, 0)).entrySet().stream()
                .filter(lane -> lane.getKey().equals(owner) || lane.getKey().role() == Lane.Role.CLEARANCE)
                .mapToLong(lane -> lane.getValue().lowestS())
                .min()
                .orElse(0);
    }

    /** Every window that is due by this tick has sealed. */
    long sealedThroughS() {
        return Sealing.throughS(sealedS(), holds);
    }

    /** The tick through which every version lets its windows seal. A hold may still keep a shared one from it. */
    long allSealedS() {
        return sealedS().values().stream().mapToLong(Long::longValue).min().orElse(0);
    }

    /** None of the version's windows seals from now on. */
    void hold(String version) {
        holds.put(version, Sealing.sealedOf(version, sealedS(), holds));
    }

    void release(String version) {
        holds.remove(version);
    }

    Map<String, Map<String, Long>> holds() {
        return holds;
    }

    /** The tick through which every owner has committed. */
    long settledS() {
        return lanes.keySet().stream()
                .filter(lane -> !lane.shadow())
                .mapToLong(this::lowestS)
                .min()
                .orElse(0);
    }

    Era era(long completeFromS) {
        return new Era(timeS, routing, sealedS(), new TreeMap<>(holds), completeFromS, null, 0, null);
    }

    void write(Encoder out) {
        out.putVarint(timeS).putVarint(firstTickS).putJson(routing);
        out.putList(lanes.entrySet(), lane -> lane.getValue().write(out.putJson(lane.getKey())));
    }

    void read(Decoder in, RowSpace space) {
        timeS = in.getVarint();
        firstTickS = in.getVarint();
        routing = in.getJson(Routing.class);
        recent = timeS == 0 ? routing : routing.prunedAt(timeS, settings);
        for (int left = in.getInt(); left > 0; left--) {
            lanes.put(in.getJson(Lane.class), LaneCursors.read(in, settings, logs(), space));
        }
    }
}
