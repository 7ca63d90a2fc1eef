package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.cluster.Growth;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * How full each node will be at the <b>horizon</b>: when the cluster as a whole is full, or else has stopped growing. A node's
 * <b>fill</b> is the share that its replicas then take of its disk or of its memory, whichever is more. The aim is that all
 * nodes fill at the same moment. See {@code journal/room-follows-growth.md}.
 */
final class RoomOutlook {
    /** A difference in fill that is worth a copy, and more than the readings' own error. */
    static final double LEAST_GAIN = 0.02;

    /** A node whose fill stays under this has room enough, however empty the others are. */
    private static final double COMFORTABLE = 0.8;

    /** Past this mean, a node with one more log than its share is pressed, so evening out by count would only be undone. */
    private static final double TIGHT = 0.6;

    private static final double NEARLY_FULL = 0.95;

    /** Until it holds this much, a rate may be a burst. Later, copies would be larger. */
    private static final double TELLING = 0.1;

    private static final int HALVINGS = 24;

    /** Of one replica, or of several. */
    record Need(double bytes, double identities, int logs) {
        static final Need NONE = new Need(0, 0, 0);

        Need plus(Need other) {
            return new Need(bytes + other.bytes, identities + other.identities, logs + other.logs);
        }

        Need minus(Need other) {
            return new Need(bytes - other.bytes, identities - other.identities, logs - other.logs);
        }
    }

    /** A node that is up, with the groups that it holds once all moves have ended. */
    private static final class Holder {
        final Growth growth;
        final double diskBytes;
        final List<GroupId> groups = new ArrayList<>();
        Need now = Need.NONE;
        Need then = Need.NONE;

        Holder(Growth growth, double diskBytes) {
            this.growth = growth;
            this.diskBytes = diskBytes;
        }

        double fill(Need need) {
            return Math.max(need.bytes / diskBytes, need.identities / growth.mostIdentitiesWith(need.logs));
        }
    }

    private final ReplicaRoom room;
    private final Map<GroupId, Growth.Log> logs;
    private final Map<String, Holder> holders = new HashMap<>();
    private final Map<GroupId, Need> atHorizon = new HashMap<>();
    private final double horizonS;
    private final double aimedFill;
    private final boolean telling;
    private final boolean tight;

    RoomOutlook(Roster roster, NodeReports census, ReplicaRoom room, RoomHistory history, long nowMs) {
        this.room = room;
        logs = history.logs();
        for (Member node : roster.members()) {
            Growth growth = census.growth(node.name(), nowMs);
            if (growth != null && !roster.draining(node.name())) {
                double diskBytes = growth.sharesDisk()
                        ? Double.POSITIVE_INFINITY
                        : diskFor(roster, census.disk(node.name(), nowMs));
                holders.put(node.name(), new Holder(growth, diskBytes));
            }
        }
        roster.placement()
                .keySet()
                .forEach(group -> roster.goalOf(group).stream()
                        .map(holders::get)
                        .filter(Objects::nonNull)
                        .forEach(holder -> holder.groups.add(group)));
        horizonS = horizon();
        double mean = meanFill(horizonS);
        aimedFill = Math.max(COMFORTABLE, mean + LEAST_GAIN);
        tight = mean > TIGHT;
        roster.placement().keySet().forEach(group -> atHorizon.put(group, need(group, horizonS)));
        holders.values().forEach(this::addUp);
        // Evening out may have left every node under that mark again.
        telling = history.hasMovedAny()
                || holders.values().stream().anyMatch(holder -> holder.fill(holder.now) >= TELLING);
    }

    /** Whatever else is on the disk stays, inboxes included, and so is no room. */
    private static double diskFor(Roster roster, Heartbeat.Disk disk) {
        double movable = disk.replicaBytes().entrySet().stream()
                .filter(replica -> roster.placement().containsKey(replica.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        return Math.max(1, movable + disk.freeBytes() - disk.reserveBytes());
    }

    private double horizon() {
        double lateS =
                logs.values().stream().mapToLong(Growth.Log::settlesS).max().orElse(0);
        if (meanFill(lateS) < 1) {
            return lateS;
        }
        double earlyS = 0;
        for (int i = 0; i < HALVINGS; i++) {
            double middleS = (earlyS + lateS) / 2;
            if (meanFill(middleS) < 1) {
                earlyS = middleS;
            } else {
                lateS = middleS;
            }
        }
        return earlyS;
    }

    private double meanFill(double afterS) {
        Need all = holders.values().stream()
                .flatMap(holder -> holder.groups.stream())
                .map(group -> need(group, afterS))
                .reduce(Need.NONE, Need::plus);
        return holders.isEmpty()
                ? 0
                : Math.max(
                        all.bytes / sum(holder -> holder.diskBytes),
                        all.identities / sum(holder -> holder.growth.mostIdentitiesWith(all.logs / holders.size())));
    }

    private double sum(ToDoubleFunction<Holder> of) {
        return holders.values().stream().mapToDouble(of).sum();
    }

    /** A log that is shrinking needs its present room until it has. */
    private Need need(GroupId group, double afterS) {
        Growth.Log log = logs.get(group);
        return log == null
                ? new Need(room.bytesOf(group), 0, group.isPartition() ? 1 : 0)
                : new Need(
                        room.bytesOf(group) + Math.max(0, log.moreBytesAfter(afterS)),
                        Math.max(
                                (double) log.identities().amount(),
                                log.identities().after(afterS)),
                        1);
    }

    private void addUp(Holder holder) {
        holder.now = holder.groups.stream().map(group -> need(group, 0)).reduce(Need.NONE, Need::plus);
        holder.then = holder.groups.stream().map(this::atHorizon).reduce(Need.NONE, Need::plus);
    }

    private Need atHorizon(@Nullable GroupId group) {
        return group == null ? Need.NONE : atHorizon.getOrDefault(group, Need.NONE);
    }

    double horizonS() {
        return horizonS;
    }

    /** Whether the node has said how it grows. */
    boolean knows(String node) {
        return holders.containsKey(node);
    }

    List<GroupId> groupsOn(String node) {
        Holder holder = holders.get(node);
        return holder == null ? List.of() : holder.groups;
    }

    double fill(String node) {
        return fill(node, null, null);
    }

    /** 0 of a node that has not said how it grows. */
    double fill(String node, @Nullable GroupId with, @Nullable GroupId without) {
        Holder holder = holders.get(node);
        return holder == null
                ? 0
                : holder.fill(holder.then.plus(atHorizon(with)).minus(atHorizon(without)));
    }

    /** Whether it will be full well before the others, and holds enough to be sure of that. */
    boolean isPressed(String node) {
        Holder holder = holders.get(node);
        return holder != null && holder.fill(holder.now) >= TELLING && fill(node) > aimedFill + LEAST_GAIN;
    }

    /** Whether some node has little room left even now. */
    boolean isUrgent() {
        return holders.values().stream().anyMatch(holder -> holder.fill(holder.now) > COMFORTABLE);
    }

    boolean isAnyNearlyFull() {
        return holders.values().stream().anyMatch(holder -> holder.fill(holder.now) > NEARLY_FULL);
    }

    boolean isOverAim(String node) {
        return fill(node) > aimedFill;
    }

    /** Whether a move for another reason leaves nothing to undo for the sake of room. */
    boolean admits(GroupId group, String from, String to) {
        Holder taker = holders.get(to);
        return taker == null
                || (!telling && taker.fill(taker.now.plus(need(group, 0))) < TELLING)
                || fill(to, group, null) <= Math.max(aimedFill, fill(from) - LEAST_GAIN);
    }

    /** Whether room is so short that the node's number of logs is beside the point. */
    boolean goesByRoom(String node) {
        return telling && tight && knows(node);
    }

    /** Whether one log takes so much of even the largest node that no move can even them out. */
    boolean hasOutsizedLog() {
        return holders.keySet().stream()
                .filter(this::isPressed)
                .flatMap(node -> groupsOn(node).stream())
                .anyMatch(group -> holders.values().stream().allMatch(any -> any.fill(atHorizon(group)) > COMFORTABLE));
    }

    void move(GroupId group, String from, String to) {
        Holder giver = holders.get(from);
        if (giver != null && giver.groups.remove(group)) {
            addUp(giver);
        }
        Holder taker = holders.get(to);
        if (taker != null && !taker.groups.contains(group)) {
            taker.groups.add(group);
            addUp(taker);
        }
    }
}
