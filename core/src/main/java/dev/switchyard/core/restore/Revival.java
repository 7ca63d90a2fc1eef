package dev.switchyard.core.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Decision;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.Resumption;
import dev.switchyard.core.ledger.ResumptionEntry;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * All that a restore changes in the state that it loads. Each group starts from its snapshot in the cut, then has the cut's entries as
 * {@link #loaded} gives them, and then one more if it is control or of the ledger. It answers nobody before it has applied them all.
 */
public final class Revival {
    private final StateCut cut;
    private final Charter lost;
    private final Charter heir;
    private final long restoredAtS;
    private final ShardReportReply root;

    /**
     * @param founded the new cluster's charter as it was founded
     * @param nowS a time by which the lost cluster had stopped
     */
    public Revival(StateCut cut, Charter founded, long nowS) {
        this.cut = cut;
        lost = charterOf(cut);
        heir = withOwnersOf(founded, lost);
        restoredAtS = Math.max(nowS, cut.getTimeS() + 1);
        root = cut.getRootStanding().isEmpty()
                ? ShardReportReply.UNKNOWN
                : Json.decodeExactly(Messages.bytes(cut.getRootStanding()), ShardReportReply.class);
    }

    /** What the new nodes run with. The state depends on the rest, and identities on the key of their fingerprints, so those stay. */
    public Charter charter() {
        return heir;
    }

    /** What control's entries are replayed with, if the cut has no snapshot of it. */
    public Charter lostCharter() {
        return lost;
    }

    /** The archives that a cluster reads once it is restored from that cut in that place, the latest first. */
    public static List<LostArchive> archivesBehind(StateCut cut, String url) {
        LostArchive.Builder last =
                LostArchive.newBuilder().setUrl(url).setClusterId(charterOf(cut).clusterId());
        cut.getGroupsList().stream()
                .filter(part -> new GroupId(part.getGroup()).isPartition())
                .sorted(Comparator.comparingInt(GroupCut::getGroup))
                .forEach(log -> last.addKeptBeforeS(log.getTimeS()));
        return Stream.concat(Stream.of(last.build()), cut.getEarlierList().stream())
                .toList();
    }

    public static Charter charterOf(StateCut cut) {
        return Json.decodeExactly(Messages.bytes(cut.getCharter()), Charter.class);
    }

    static Charter withoutSecrets(Charter charter) {
        return with(charter, charter, "", "");
    }

    private static Charter withOwnersOf(Charter founded, Charter lost) {
        return with(lost, founded, founded.peerSecret(), founded.operatorTokenHash());
    }

    private static Charter with(Charter data, Charter machines, String peerSecret, String operatorTokenHash) {
        return new Charter(
                data.format(),
                machines.clusterId(),
                peerSecret,
                data.fingerprintKeyHigh(),
                data.fingerprintKeyLow(),
                operatorTokenHash,
                data.settings(),
                machines.retention(),
                machines.tls(),
                machines.founders(),
                data.awaitsRestore(),
                data.firstJob());
    }

    /** An entry of the cut, without what its group had heard from one that was read before it. It keeps its index. */
    public Bytes loaded(GroupId group, Bytes entry) {
        if (group.isPartition()) {
            return PartitionEntry.decode(entry) instanceof PartitionEntry.Batch batch && batch.hasWordOfLedger()
                    ? batch.withoutWordOfLedger().encode()
                    : entry;
        }
        return group.isLedgerShard() && ResumptionEntry.decode(entry) == null ? notPastRoot(entry) : entry;
    }

    /** As if the root's later answers had been lost. A shard that has sealed a window can no longer tell the root of its amendments. */
    private Bytes notPastRoot(Bytes bytes) {
        LedgerEntry entry = LedgerEntry.decode(bytes);
        boolean follows = entry.root().stream().noneMatch(this::isPastRoot);
        boolean expires = entry.expire().stream().allMatch(this::hasRootExpired);
        return follows && expires
                ? bytes
                : new LedgerEntry(
                                entry.id(),
                                entry.advance(),
                                entry.commits(),
                                entry.reports(),
                                follows ? entry.root() : List.of(),
                                expires ? entry.expire() : List.of(),
                                entry.restore(),
                                entry.adjustments(),
                                entry.revisions(),
                                expires ? entry.spare() : List.of())
                        .encode();
    }

    private boolean isPastRoot(Cursors.Cursor followed) {
        return root.lanes().stream()
                .anyMatch(known -> known.lane().equals(followed.lane()) && followed.tickS() > known.everywhereS());
    }

    private boolean hasRootExpired(Window firstKept) {
        return root.firstKept().stream()
                .anyMatch(known -> known.sizeS() == firstKept.sizeS() && known.startS() >= firstKept.startS());
    }

    /** The entry that follows the cut's in the ledger and in each shard. */
    public Bytes ledgerEntry() {
        return ResumptionEntry.encode(Resumption.newBuilder()
                .setLostClusterId(lost.clusterId())
                .setArchivedThroughS(cut.getArchivedThroughS())
                .setRestoredAtS(restoredAtS)
                .build());
    }

    /**
     * The entry that follows the cut's in control. Replicas start from a snapshot after it, so that no node ever acts on the lost
     * cluster's roster or tokens.
     *
     * @param state as of the cut
     * @param tokens the new cluster's, by hash
     */
    public ControlEntry controlEntry(ControlState state, Map<String, Grant> tokens) {
        return Objects.requireNonNull(state.decide(
                new Decision.Basis(state.decisions(), state.timeS(), List.of()),
                List.of(new Change.Restored(heir, tokens, cut.getArchivedThroughS()))));
    }
}
