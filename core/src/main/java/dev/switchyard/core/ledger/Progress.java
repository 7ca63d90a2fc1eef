package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The ledger's copy of log time and routing, and how far every lane has committed: all that decides a window's state. */
final class Progress {
    private final Settings settings;
    private final GroupId group;
    private final Map<Lane, LaneCursors> lanes = new TreeMap<>();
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
    void addEpochs(List<Epoch> epochs) {
        routing = routing.with(epochs);
        recent = recent.with(epochs);
        for (Epoch epoch : epochs) {
            epoch.lanes().forEach(lane -> lanes.computeIfAbsent(lane, added -> new LaneCursors(settings, timeS)));
        }
    }

    void tick(long tickS, Shadows shadows) {
        shadows.tick(timeS, tickS, routing);
        lanes.forEach((lane, cursors) -> {
            cursors.tick(tickS, recent.busyUntilS(lane, tickS, settings));
            if (lane.shadow()) {
                cursors.skipTo(shadows.neededAfterS(lane, tickS));
            }
        });
        firstTickS = timeS == 0 ? tickS : firstTickS;
        timeS = tickS;
        recent = recent.prunedAt(tickS, settings);
    }

    long timeS() {
        return timeS;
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

    boolean hasOpened(Window window) {
        return timeS > 0 && window.startS() <= timeS;
    }

    LaneCursors cursors(Lane lane) {
        return Objects.requireNonNull(lanes.get(lane));
    }

    long lowestS(Lane lane) {
        return cursors(lane).lowestS();
    }

    /** The tick through which all of this window's owners have committed in every partition. */
    long committedS(Window window) {
        return committedS(window, LaneCursors::lowestS);
    }

    /** The same for this shard's partitions alone. */
    long committedHereS(Window window) {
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
        return committedS(window) >= settings.closesAtS(window);
    }

    /** The tick through which every owner has committed: no window that seals by then can change. */
    long settledS() {
        return lanes.keySet().stream()
                .filter(lane -> !lane.shadow())
                .mapToLong(this::lowestS)
                .min()
                .orElse(0);
    }

    Era era(long completeFromS) {
        Map<String, Long> committedS = new TreeMap<>();
        lanes.keySet().stream()
                .filter(lane -> !lane.shadow())
                .forEach(lane -> committedS.put(lane.version(), lowestS(lane)));
        return new Era(timeS, routing, committedS, completeFromS);
    }

    void write(Encoder out) {
        out.putVarint(timeS).putVarint(firstTickS).putJson(routing);
        out.putList(lanes.entrySet(), lane -> lane.getValue().write(out.putJson(lane.getKey())));
    }

    void read(Decoder in) {
        timeS = in.getVarint();
        firstTickS = in.getVarint();
        routing = in.getJson(Routing.class);
        recent = timeS == 0 ? routing : routing.prunedAt(timeS, settings);
        for (int left = in.getInt(); left > 0; left--) {
            lanes.put(in.getJson(Lane.class), LaneCursors.read(in, settings));
        }
    }
}
