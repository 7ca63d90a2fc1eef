package dev.switchyard.simulator;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.restore.GroupCut;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.check.NothingIsLost;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.check.Transcript;
import dev.switchyard.simulator.node.ArchiveHost;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.Loaded;
import dev.switchyard.simulator.node.SnapshotShelf;
import dev.switchyard.simulator.world.FailingStore;
import dev.switchyard.simulator.world.ModelLog;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One cluster's archive, and a restore from it as the nodes of a new cluster make it. */
final class Archive {
    private final Simulation source;
    private final World world;
    private final FailingStore store;
    private final StateArchive direct;
    private final SnapshotShelf shelf = new SnapshotShelf();
    private final ArchiveHost host;

    /** A second restore takes the same cut. */
    private long restored = Long.MAX_VALUE;

    /** The cluster begins to write it. */
    Archive(Simulation source) {
        this.source = source;
        world = source.world;
        store = new FailingStore(world);
        direct = new StateArchive(store.direct());
        int objectBytes = world.oneOf(List.of(3000, 1 << 20));
        host = new ArchiveHost(source.cluster, new StateArchive(store.remote(), objectBytes), shelf, this::examine);
        if (world.chance(0.3)) {
            source.client.machine.after(world.between(0, 20_000), () -> store.goDownFor(world.between(1000, 15_000)));
        }
    }

    boolean hasCut() {
        return !direct.numbers().isEmpty();
    }

    /** Once the faults have ended, the archive must reach that time. */
    void demandCutThrough(long timeS) {
        host.hurry();
        source.await("a cut", () -> {
            store.heal();
            return direct.newest()
                    .filter(cut -> cut.getArchivedThroughS() >= timeS)
                    .isPresent();
        });
    }

    /** Call it once its cluster has stopped. Expiry must have left each kept cut whole. */
    void close() {

        usable().forEach(this::download);
    }

    /** Newest first. A late request can have brought back one that had expired, but no later one follows from that. */
    private List<StateCut> usable() {
        List<StateCut> cuts = new ArrayList<>();
        List<Long> numbers = direct.numbers();
        for (long number = numbers.get(numbers.size() - 1); numbers.contains(number) && cuts.size() < 2; number--) {
            cuts.add(direct.cut(number));
        }
        return cuts;
    }

    /** The newest, or the one before, as if that had been damaged. */
    StateCut choose() {
        List<StateCut> cuts = usable();
        StateCut chosen = restored == Long.MAX_VALUE ? world.oneOf(cuts) : direct.cut(restored);
        restored = chosen.getNumber();
        return chosen;
    }

    StateCut newest() {
        return direct.newest().orElseThrow();
    }

    private Map<GroupId, Loaded> download(StateCut cut) {
        Map<GroupId, Loaded> groups = new TreeMap<>();
        for (GroupCut part : cut.getGroupsList()) {
            List<Bytes> entries = new ArrayList<>();
            direct.of(part)
                    .runsOf(part)
                    .forEach(run -> entries.addAll(direct.of(part).read(run)));
            groups.put(
                    new GroupId(part.getGroup()),
                    new Loaded(
                            part.getSnapshot().getIndex(),
                            shelf.download(direct.of(part), part.getSnapshot()),
                            entries));
        }
        return groups;
    }

    private Map<GroupId, Loaded> load(StateCut cut, Revival revival) {
        Map<GroupId, Loaded> groups = download(cut);
        groups.replaceAll((group, part) -> new Loaded(
                part.snapshotIndex(),
                part.snapshot(),
                part.entries().stream()
                        .map(entry -> revival.loaded(group, entry))
                        .toList()));
        return groups;
    }

    /** Few cuts are ever restored. But any must be a history in which the referee finds nothing wrong. */
    private void examine(StateCut cut) {
        Revival revival = new Revival(cut, source.cluster.charter, 0);
        var unused = source.referee.rewoundTo(keptBy(cut, load(cut, revival)));
    }

    /** Onto other machines, and perhaps more or fewer. */
    Simulation restore(StateCut cut, Simulation lost, String name) {
        world.note("restoring " + ArchiveHost.describe(cut));
        Revival revival = new Revival(cut, founding(name), world.realMs() / 1000);
        Map<GroupId, Loaded> groups = load(cut, revival);
        Referee referee = source.referee.rewoundTo(keptBy(cut, groups));
        groups.replaceAll((group, part) -> withLastEntry(group, part, revival, referee));
        NothingIsLost.restored(source.referee, referee, source.cluster.charter.clusterId(), cut.getArchivedThroughS());
        referee.readers().follow(referee.ledger().reads());
        return new Simulation(
                lost, referee, new Cluster(world, revival.charter(), referee::committed, referee::offering, groups));
    }

    private Transcript.Kept keptBy(StateCut cut, Map<GroupId, Loaded> groups) {
        Map<GroupId, Transcript.Part> parts = new TreeMap<>();
        for (ModelLog<?> log : source.cluster.logs) {
            Loaded part = groups.get(log.group);
            if (part != null) {
                parts.put(log.group, new Transcript.Part(log.lastIndex() - part.lastIndex(), part.entries()));
            }
        }
        return new Transcript.Kept(host.taken(cut), parts);
    }

    private static Loaded withLastEntry(GroupId group, Loaded part, Revival revival, Referee referee) {
        if (group.isPartition()) {
            return part;
        }
        if (!group.equals(GroupId.CONTROL)) {
            referee.committed(group, revival.ledgerEntry());
            return part.followedBy(revival.ledgerEntry());
        }
        Bytes entry = revival.controlEntry(
                        part.asControl(revival.lostCharter()),
                        Config.founding(revival.charter()).tokens())
                .encode();
        referee.committed(group, entry);
        Loaded whole = part.followedBy(entry);
        return new Loaded(
                whole.lastIndex(), whole.asControl(revival.lostCharter()).snapshot(), List.of());
    }

    /** With a key and settings of its own, which must not count. */
    private Charter founding(String name) {
        List<Member> members = IntStream.rangeClosed(1, world.between(3, 5))
                .mapToObj(number -> new Member(name + "-" + number, name + "-host-" + number, 7400, null))
                .toList();
        return new Charter(
                Charter.FORMAT,
                name,
                "",
                world.random.nextLong(),
                world.random.nextLong(),
                "",
                Settings.of(List.of(60L), 900, 300, 2, 1),
                source.cluster.charter.retention(),
                false,
                members,
                true,
                FirstJob.STOCK);
    }
}
