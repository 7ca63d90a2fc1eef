package dev.switchyard.core.control.cluster;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What nodes have lately said of themselves. It is not replicated: a new leader starts with none. Times are monotonic. */
public final class NodeReports {
    public static final long DOWN_AFTER_MS = 3000;

    private final long startedMs;
    private final Map<String, Heard> heard = new LinkedHashMap<>();
    /** Kept apart from {@link #heard}, because every answer to every node lists them. */
    private final Set<String> full = new TreeSet<>();

    private final Invitations invitations = new Invitations();
    private final Map<GroupId, VotedOut> votedOut = new HashMap<>();

    private @Nullable SilentZones silentZones;

    /** Kept, because a round asks for each replica. */
    private record SilentZones(long rosterRevision, long atMs, Set<String> names) {}

    private record VotedOut(String node, long sinceMs) {}

    public record Heard(Heartbeat beat, Map<GroupId, ReplicaStatus> replicas, long atMs, long upSinceMs) {
        public long clockOffsetMs() {
            return beat.wallMs() - atMs;
        }
    }

    /** A group's leader, and what it says. */
    public record Lead(String node, ReplicaStatus status) {}

    public NodeReports(long nowMs) {
        startedMs = nowMs;
    }

    public void hear(Heartbeat beat, long nowMs) {
        Map<GroupId, ReplicaStatus> replicas = new HashMap<>();
        beat.replicas().forEach(replica -> replicas.put(replica.group(), replica));
        beat.replicas().stream().filter(ReplicaStatus::leading).forEach(lead -> noteVoteOut(lead, nowMs));
        silentZones = null;
        Heard before = up(beat.member().name(), nowMs);
        if (before == null || before.beat().process() != beat.process()) {
            invitations.forgive(beat.member().name());
        }
        heard.put(beat.member().name(), new Heard(beat, replicas, nowMs, before == null ? nowMs : before.upSinceMs()));
        if (beat.memory() == Heartbeat.Memory.FULL) {
            full.add(beat.member().name());
        } else {
            full.remove(beat.member().name());
        }
    }

    private void noteVoteOut(ReplicaStatus lead, long nowMs) {
        String out = lead.votedOut();
        if (out == null) {
            votedOut.remove(lead.group());
        } else {
            votedOut.merge(
                    lead.group(), new VotedOut(out, nowMs), (known, fresh) -> known.node.equals(out) ? known : fresh);
        }
    }

    public Set<String> votedOutNodes() {
        return votedOut.values().stream().map(VotedOut::node).collect(Collectors.toSet());
    }

    /** For how long it has been up and yet voted out, as with a disk that hangs. */
    public long uselessForMs(GroupId group, String node, long nowMs) {
        VotedOut out = votedOut.get(group);
        return out == null || !out.node.equals(node) ? 0 : Math.min(nowMs - out.sinceMs, upForMs(node, nowMs));
    }

    public Invitations invitations() {
        return invitations;
    }

    /** The nodes that are up and have no memory for more identities. */
    public List<String> full(long nowMs) {
        return full.stream().filter(node -> up(node, nowMs) != null).toList();
    }

    /** Null if the node is down. */
    @Nullable
    public Heard up(String node, long nowMs) {
        Heard last = heard.get(node);
        return last != null && nowMs - last.atMs() < DOWN_AFTER_MS ? last : null;
    }

    /** Also if the node is down. */
    @Nullable
    Heard last(String node) {
        return heard.get(node);
    }

    /** Also of the nodes that are down. */
    public List<Heartbeat> lastBeats() {
        return heard.values().stream().map(Heard::beat).toList();
    }

    public List<Heard> allUp(long nowMs) {
        return heard.values().stream()
                .filter(last -> nowMs - last.atMs() < DOWN_AFTER_MS)
                .toList();
    }

    /** A move that was given up can leave a replica that is in no group, and is never current. That one does not count. */
    public boolean allCurrent(Roster roster, String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null
                && last.beat().replicas().stream()
                        .allMatch(replica -> replica.current() || !roster.places(replica.group(), node));
    }

    public boolean isLoading(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null && last.beat().replicas().stream().anyMatch(ReplicaStatus::loading);
    }

    public int logsLedBy(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null
                ? 0
                : (int) last.beat().replicas().stream()
                        .filter(replica -> replica.leading() && replica.group().isPartition())
                        .count();
    }

    /** A build that cannot be loaded is not waited for. */
    public boolean workersLoaded(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null
                && last.beat().workers().stream().allMatch(worker -> worker.ready() || worker.loadError() != null);
    }

    /** Whether it lacks the descriptors, processes or memory to start a worker. */
    public boolean cannotStartWorkers(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null
                && last.beat().workers().stream()
                        .flatMap(worker -> worker.stuck().stream())
                        .anyMatch(stuck -> stuck.nodeLacks() == WorkerReport.Stuck.Lack.PROCESS);
    }

    /** The highest {@link WorkerReport#busyShare} among the workers that windows wait for. */
    public double busiestOwner(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null
                ? 0
                : last.beat().workers().stream()
                        .filter(worker -> !worker.lane().shadow())
                        .mapToDouble(WorkerReport::busyShare)
                        .max()
                        .orElse(0);
    }

    public boolean diskLow(String node, long nowMs) {
        return disk(node, nowMs).low();
    }

    public Heartbeat.Disk disk(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null ? Heartbeat.Disk.ENDLESS : last.beat().disk();
    }

    /** Null if the node is down, or does not say. */
    public @Nullable Growth growth(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null ? null : last.beat().remembered().growth();
    }

    public boolean shortOfMemory(String node, long nowMs) {
        Heard last = up(node, nowMs);
        Heartbeat.Memory memory = last == null ? null : last.beat().memory();
        return memory == Heartbeat.Memory.TIGHT || memory == Heartbeat.Memory.FULL;
    }

    public boolean hasMemoryForASplit(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null && last.beat().memory() == Heartbeat.Memory.SPARE;
    }

    public long upForMs(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null ? 0 : nowMs - last.upSinceMs();
    }

    public boolean warmingUp(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last != null && last.beat().warmingUp();
    }

    /** Whether it could lead without loading or compiling first. */
    public boolean isWarm(String node, long nowMs) {
        return workersLoaded(node, nowMs) && !warmingUp(node, nowMs) && !isLoading(node, nowMs);
    }

    /** The bytes a second that the logs which it leads are sent. */
    public long intakeOf(String node, long nowMs) {
        return strain(node, nowMs).intakeBytes();
    }

    public Heartbeat.Strain strain(String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null ? Heartbeat.Strain.IDLE : last.beat().strain();
    }

    public long silentMs(String node, long nowMs) {
        Heard last = heard.get(node);
        return nowMs - (last == null ? startedMs : last.atMs());
    }

    /** The zones of several nodes of which none is up. */
    public Set<String> silentZones(Roster roster, long nowMs) {
        if (silentZones == null || silentZones.atMs != nowMs || silentZones.rosterRevision != roster.revision()) {
            Map<String, List<Member>> zones = roster.members().stream()
                    .filter(member -> member.zone() != null)
                    .collect(Collectors.groupingBy(
                            member -> Objects.requireNonNull(member.zone()), TreeMap::new, Collectors.toList()));
            zones.values()
                    .removeIf(nodes ->
                            nodes.size() == 1 || nodes.stream().anyMatch(node -> up(node.name(), nowMs) != null));
            silentZones = new SilentZones(roster.revision(), nowMs, zones.keySet());
        }
        return silentZones.names;
    }

    public boolean isInSilentZone(Roster roster, String node, long nowMs) {
        return roster.members(List.of(node)).stream()
                .anyMatch(member ->
                        member.zone() != null && silentZones(roster, nowMs).contains(member.zone()));
    }

    /** Whether a node has been silent for less than that, and others have had to take over groups that it led. */
    public boolean failingOver(Roster roster, Map<GroupId, Lead> leaders, long withinMs, long nowMs) {
        return roster.seats().keySet().stream()
                .filter(node -> silentMs(node, nowMs) < withinMs)
                .anyMatch(node -> !heard.containsKey(node) || isDeposed(heard.get(node), leaders));
    }

    private static boolean isDeposed(Heard node, Map<GroupId, Lead> leaders) {
        return node.beat().replicas().stream().filter(ReplicaStatus::leading).anyMatch(claim -> {
            Lead lead = leaders.get(claim.group());
            return lead == null || !lead.node().equals(node.beat().member().name());
        });
    }

    /** Whether every node has either spoken or had time to. */
    public boolean complete(Roster roster, long nowMs) {
        return nowMs - startedMs >= DOWN_AFTER_MS
                || heard.keySet().containsAll(roster.seats().keySet());
    }

    @Nullable
    public ReplicaStatus replica(GroupId group, String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null ? null : last.replicas().get(group);
    }

    public boolean current(GroupId group, String node, long nowMs) {
        ReplicaStatus status = replica(group, node, nowMs);
        return status != null && status.current();
    }

    @Nullable
    public WorkerReport worker(Lane lane, String node, long nowMs) {
        Heard last = up(node, nowMs);
        return last == null
                ? null
                : last.beat().workers().stream()
                        .filter(w -> w.lane().equals(lane))
                        .findAny()
                        .orElse(null);
    }

    /** Of two nodes that claim a group, the one with the higher term leads it. */
    public Map<GroupId, Lead> leaders(long nowMs) {
        Map<GroupId, Lead> leaders = new HashMap<>();
        for (Heard node : allUp(nowMs)) {
            for (ReplicaStatus status : node.beat().replicas()) {
                if (status.leading()) {
                    leaders.merge(
                            status.group(),
                            new Lead(node.beat().member().name(), status),
                            (one, other) ->
                                    one.status().term() >= other.status().term() ? one : other);
                }
            }
        }
        return leaders;
    }
}
