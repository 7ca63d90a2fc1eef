package dev.switchyard.raft.store;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replica's folder from a snapshot and entries that come from an archive. All three replicas get the same, in the first term and
 * with themselves as founders, so the group starts as after a power cut. Any threads may add entries at once.
 */
public final class LoadedReplica {
    private static final long TERM = 1;
    private static final int FILE_BYTES = LogFile.MAX_SEGMENT_BYTES - LogFile.MAX_STORED_ENTRY_BYTES;

    private final ReplicaFolder folder;
    private final ReplicaFolder.Identity identity;
    private final ClientId writer = ClientId.randomId();

    /** It keeps the entries that an earlier try has left. */
    public LoadedReplica(ReplicaFolder folder, String node, List<String> nodes) throws IOException {
        this.folder = folder;
        identity = new ReplicaFolder.Identity(new ReplicaId(node, 0), ReplicaId.founders(nodes));
        Disk.createFolder(folder.segments());
    }

    public boolean isWhole() throws IOException {
        return folder.identity() != null;
    }

    /** The indexes through which files that an earlier try has finished reach, by their first. */
    public Map<Long, Long> stretches() throws IOException {
        return new LogFolder(folder.segments())
                .segments().stream().collect(Collectors.toMap(LogFile::first, LogFile::last));
    }

    /** @param entries with an empty one wherever the log had an entry of its own */
    public void add(long firstIndex, List<Bytes> entries) throws IOException {
        List<LogEntryProto> file = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            file.add(entry(firstIndex + i, entries.get(i)));
            bytes += entries.get(i).length();
            if (bytes >= FILE_BYTES || i == entries.size() - 1) {
                LogFile draft = LogFile.write(
                        folder.path().resolve("draft-" + file.get(0).getIndex()), file);
                new LogFolder(folder.segments()).extend(List.of(draft));
                file.clear();
                bytes = 0;
            }
        }
    }

    private LogEntryProto entry(long index, Bytes payload) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(TERM).setIndex(index);
        if (payload.isEmpty()) {
            RaftConfigurationProto.Builder peers = RaftConfigurationProto.newBuilder();
            identity.members().forEach(member -> peers.addPeers(member.toPeer().getRaftPeerProto()));
            return entry.setConfigurationEntry(peers).build();
        }
        return entry.setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(writer.toByteString())
                        .setCallId(index)
                        .setLogData(Wire.wrap(payload)))
                .build();
    }

    /** Call it once all entries are added. The identity comes last, so that a crash leaves no replica that passes for whole. */
    public void finish(ReplicaHost.@Nullable Seed snapshot) throws IOException {
        Disk.delete(folder.snapshots());
        if (snapshot != null) {
            new Snapshots(folder.snapshots(), folder.setAside(), file -> {}).plant(snapshot, identity.members());
        }
        folder.storeVote(TERM, "");
        Disk.writeRecord(folder.path().resolve("identity"), identity);
    }
}
