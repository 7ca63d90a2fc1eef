package dev.switchyard.raft.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.junit.jupiter.api.Test;

class AppendRequestTest {
    @Test
    void entriesOfEachKindArriveAsTheyLeft() {
        ReplicaId leader = new ReplicaId("a", 0);
        LogEntryProto members = LogEntryProto.newBuilder()
                .setTerm(3)
                .setIndex(8)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(leader.toPeer().getRaftPeerProto()))
                .build();
        LogEntryProto events = LogEntryProto.newBuilder()
                .setTerm(3)
                .setIndex(9)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setCallId(77)
                        .setClientId(ClientId.randomId().toByteString())
                        .setLogData(Wire.wrap(Bytes.utf8("events"))))
                .build();
        for (Position previous : new Position[] {new Position(2, 7), null}) {
            AppendRequest sent = new AppendRequest(
                    GroupId.CONTROL,
                    leader,
                    new ReplicaId("b", 5),
                    3,
                    -1,
                    previous,
                    true,
                    false,
                    true,
                    List.of(members, events));
            Encoder body = new Encoder();
            List.of(sent.encode()).forEach(body::putRaw);
            assertThat(AppendRequest.decode(body.bytes())).isEqualTo(sent);
        }
    }
}
