package dev.switchyard.raft.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.raftlog.LogProtoUtils;

/**
 * Names a replica within its group. A node that leaves a group and returns gets a new id.
 *
 * @param since 0 for a founder; otherwise one past the index of the configuration under which it was invited
 */
public record ReplicaId(String node, long since) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ReplicaId parse(String text) {
        int mark = text.lastIndexOf('#');
        return new ReplicaId(text.substring(0, mark), Long.parseLong(text.substring(mark + 1)));
    }

    public static ReplicaId of(RaftPeerId id) {
        return parse(id.toString());
    }

    public static List<ReplicaId> membersOf(RaftConfiguration configuration) {
        return configuration.getAllPeers().stream()
                .map(peer -> of(peer.getId()))
                .sorted(Comparator.comparing(ReplicaId::toString))
                .toList();
    }

    public static List<ReplicaId> membersOf(LogEntryProto configuration) {
        return membersOf(LogProtoUtils.toRaftConfiguration(configuration));
    }

    public static List<ReplicaId> founders(List<String> nodes) {
        return nodes.stream().map(node -> new ReplicaId(node, 0)).toList();
    }

    public static List<String> nodesOf(List<ReplicaId> ids) {
        return ids.stream().map(ReplicaId::node).distinct().toList();
    }

    public RaftPeer toPeer() {
        return RaftPeer.newBuilder().setId(toString()).build();
    }

    @JsonValue
    @Override
    public String toString() {
        return node + "#" + since;
    }
}
