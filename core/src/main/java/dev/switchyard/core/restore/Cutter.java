package dev.switchyard.core.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next cut of a running cluster, and stops nothing for it. Groups hear from each other, so one rule decides the order: a cut
 * must hold no group that has heard of something which the teller, in the same cut, has not done yet.
 *
 * <ul>
 *   <li>Totals flow from the logs to the shards to the root. So those are read the other way round.
 *   <li>A little flows back: what a shard may seal, and what a log may forget. {@link Revival} takes that out of the entries again. It
 *       cannot take it out of a snapshot, so those are chosen before anything is read.
 *   <li>Control both tells and hears all others. So it is read first and last, and must have decided nothing in between.
 *   <li>Logs hear from each other after a split or a widening, about what came before that epoch. So each must have the newest.
 * </ul>
 *
 * Any number of nodes may run it at once, and it may break off anywhere.
 */
public final class Cutter {
    /**
     * An event that is only in an inbox is due by two seconds after a tick that came before its ack, and no log passes that time without
     * it. A restore forgets the inboxes, so senders must go back further than the logs' time.
     */
    public static final long INBOX_LEAD_S = Floors.SLACK_S + 1;

    /** The cluster's groups. Each call goes to a group's leader and returns at once. Its result waits for the answer, or throws. */
    public interface Groups {
        Supplier<Reading> read(GroupId group);

        /** The newest result of {@link GroupArchive#putSnapshot} with that base, from any replica; else the base. */
        Supplier<StoredSnapshot> snapshot(GroupId group, long line, StoredSnapshot base);

        /** See {@link GroupArchive#putEntries}. */
        Supplier<?> putEntries(GroupId group, long line, long afterIndex, long throughIndex);
    }

    /** What a try came to. */
    public sealed interface Result {}

    public record Made(StateCut cut) implements Result {}

    /** Nothing is wrong, and the next try may succeed. */
    public record Discarded(String why) implements Result {}

    private final Charter charter;
    private final StateArchive archive;
    private final Groups groups;
    private final List<LostArchive> earlier;

    /** @param earlier as in {@link StateCut#getEarlierList} */
    public Cutter(Charter charter, StateArchive archive, Groups groups, List<LostArchive> earlier) {
        this.earlier = earlier;
        this.charter = charter;
        this.archive = archive;
        this.groups = groups;
    }

    /** It throws what the store or a group fails with. */
    public Result cut() {
        Reading control = groups.read(GroupId.CONTROL).get();
        if (control.objection() != null) {
            return new Discarded(control.objection());
        }
        Reading.OfControl cluster = control.ofControl();
        StateCut previous = archive.newest().orElse(null);
        requireOwn(previous, cluster);
        List<GroupId> logs =
                IntStream.range(0, cluster.logs()).mapToObj(GroupId::partition).toList();
        List<GroupId> shards = charter.settings().shardGroups();
        List<GroupId> all = Stream.of(List.of(GroupId.CONTROL, GroupId.LEDGER), shards, logs)
                .flatMap(List::stream)
                .toList();
        Line line = Line.newestIn(
                archive.store(), previous == null ? 0 : previous.getGroups(0).getLine());
        if (line.predates(cluster.declaredS())) { // Before snapshots are uploaded in vain.
            return end(line, cluster.declaredS());
        }
        Map<GroupId, GroupCut> before = partsOf(previous, line.number(), all);

        Map<GroupId, StoredSnapshot> snapshots = snapshotsAfter(before);
        Reading first = groups.read(GroupId.CONTROL).get();
        Map<GroupId, Reading> readings = new TreeMap<>();
        for (List<GroupId> next : List.of(List.of(GroupId.LEDGER), shards, logs, List.of(GroupId.CONTROL))) {
            readings.putAll(askEach(next, groups::read));
        }

        long declaredS = of(GroupId.CONTROL, readings).ofControl().declaredS();
        if (line.predates(declaredS) || hasGoneBack(before, readings)) {
            return end(line, declaredS);
        }
        String misfit = misfit(first, logs.size(), readings);
        if (misfit != null) {
            return new Discarded(misfit);
        }
        StateCut cut = inLine(line, describe(previous, snapshots, readings));
        if (cut.getGroupsList().stream().anyMatch(part -> part.getSnapshot().getIndex() > part.getIndex())) {
            return new Discarded("a follower's snapshot is ahead of what its leader has applied");
        }
        putEntries(before, cut);
        return archive.publish(cut) ? new Made(cut) : new Discarded("another node has made this cut");
    }

    private void requireOwn(@Nullable StateCut previous, Reading.OfControl cluster) {
        if (previous != null
                && !(Revival.charterOf(previous).clusterId().equals(charter.clusterId())
                        && previous.getFoundedS() == cluster.foundedS())) {
            throw ArchiveException.lasting(archive.store().locate("") + " holds the state of another cluster");
        }
    }

    private Discarded end(Line line, long declaredS) {
        line.beginNextIn(archive.store(), declaredS);
        return new Discarded("a group may have gone back to an old disk, so the next cut builds on no other");
    }

    /** It takes no command if all of a group's disks are old, as when machines come back from their images. */
    private static boolean hasGoneBack(Map<GroupId, GroupCut> before, Map<GroupId, Reading> readings) {
        return before.entrySet().stream()
                .anyMatch(part ->
                        of(part.getKey(), readings).index() < part.getValue().getIndex());
    }

    private static StateCut inLine(Line line, StateCut cut) {
        StateCut.Builder marked = cut.toBuilder();
        marked.getGroupsBuilderList().forEach(part -> part.setLine(line.number()));
        return marked.build();
    }

    /** A group that the cut lacks has nothing in the archive, and nor has any if the cut is of an earlier line. */
    private static Map<GroupId, GroupCut> partsOf(@Nullable StateCut cut, long line, List<GroupId> all) {
        Map<GroupId, GroupCut> parts = new TreeMap<>();
        all.forEach(group -> parts.put(
                group,
                part(group, GroupArchive.NO_SNAPSHOT, -1).toBuilder()
                        .setLine(line)
                        .build()));
        if (cut != null && cut.getGroups(0).getLine() == line) {
            cut.getGroupsList().forEach(part -> parts.replace(new GroupId(part.getGroup()), part));
        }
        return parts;
    }

    private Map<GroupId, StoredSnapshot> snapshotsAfter(Map<GroupId, GroupCut> before) {
        return askEach(
                before.keySet(),
                group -> groups.snapshot(
                        group, of(group, before).getLine(), of(group, before).getSnapshot()));
    }

    private static @Nullable String misfit(Reading first, int logs, Map<GroupId, Reading> readings) {
        Reading last = of(GroupId.CONTROL, readings);
        if (last.ofControl().revision() != first.ofControl().revision() || last.epoch() != first.epoch()) {
            return "control has decided something meanwhile";
        }
        if (last.ofControl().logs() != logs) {
            return "the logs have split";
        }
        for (Reading reading : readings.values()) {
            if (reading.objection() != null) {
                return reading.objection();
            }
        }
        return readings.entrySet().stream()
                .filter(group -> group.getValue().epoch() != last.epoch()
                        || group.getValue().timeS() == 0)
                .map(group -> group.getKey() + " lacks epoch " + last.epoch())
                .findFirst()
                .orElse(null);
    }

    private StateCut describe(
            @Nullable StateCut previous, Map<GroupId, StoredSnapshot> snapshots, Map<GroupId, Reading> readings) {
        Reading control = of(GroupId.CONTROL, readings);
        long slowestS =
                readings.values().stream().mapToLong(Reading::timeS).min().orElseThrow();
        StateCut.Builder cut = StateCut.newBuilder()
                .setCharter(Messages.wrap(Json.encode(Revival.withoutSecrets(charter))))
                .setFoundedS(control.ofControl().foundedS())
                .setArchivedThroughS(slowestS - INBOX_LEAD_S)
                .setTimeS(control.timeS())
                .addAllEarlier(earlier);
        if (previous != null) {
            cut.setNumber(previous.getNumber() + 1).setPreviousSha256(StateArchive.hashOf(previous));
        }
        readings.forEach((group, reading) ->
                cut.addGroups(part(group, of(group, snapshots), reading.index()).toBuilder()
                        .setTimeS(reading.timeS())
                        .setIdentities(reading.identities())));
        ShardReportReply root = of(GroupId.LEDGER, readings).root();
        return (root == null ? cut : cut.setRootStanding(Messages.wrap(Json.encode(root)))).build();
    }

    private void putEntries(Map<GroupId, GroupCut> before, StateCut cut) {
        Map<GroupId, GroupCut> parts = partsOf(cut, cut.getGroups(0).getLine(), List.copyOf(before.keySet()));
        askEach(parts.keySet(), group -> {
            GroupCut part = of(group, parts);
            long afterIndex =
                    Math.max(of(group, before).getIndex(), part.getSnapshot().getIndex());
            return groups.putEntries(group, part.getLine(), afterIndex, part.getIndex());
        });
    }

    /** All at once. */
    private <T> Map<GroupId, T> askEach(Collection<GroupId> asked, Function<GroupId, Supplier<? extends T>> question) {
        Map<GroupId, Supplier<? extends T>> calls = new TreeMap<>();
        asked.forEach(group -> calls.put(group, question.apply(group)));

        Map<GroupId, T> answers = new TreeMap<>();
        calls.forEach((group, call) -> answers.put(group, call.get()));
        return answers;
    }

    private static GroupCut part(GroupId group, StoredSnapshot snapshot, long index) {
        return GroupCut.newBuilder()
                .setGroup(group.value())
                .setSnapshot(snapshot)
                .setIndex(index)
                .build();
    }

    private static <T> T of(GroupId group, Map<GroupId, T> byGroup) {
        return Objects.requireNonNull(byGroup.get(group));
    }
}
