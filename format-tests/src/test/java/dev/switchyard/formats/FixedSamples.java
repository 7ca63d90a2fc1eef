package dev.switchyard.formats;

import dev.switchyard.core.ledger.reply.OtherMembers;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import dev.switchyard.raft.message.Wire;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;

/** Samples of what is no record, or refuses arbitrary values. */
final class FixedSamples {
    static final Map<Class<?>, Function<String, Object>> ALL = Map.of(
            OtherMembers.class,
            name -> new OtherMembers(),
            BucketSet.class,
            name -> BucketSet.ALL,
            Widths.class,
            name -> Widths.NONE.with(Map.of(7, 4), 2, 1_800_000_000),
            BitSet.class,
            name -> BitSet.valueOf(new long[] {0x105}),
            GroupId.class,
            name -> GroupId.partition(2),
            Settings.class,
            name -> new Settings(List.of(60L, 3600L), 900, 300, 2, 192, 4, 15, 2, 8),
            Partitioner.class,
            name -> new Partitioner(192, 6, 4, 1),
            LogEntryProto.class,
            name -> LogEntryProto.newBuilder()
                    .setTerm(130)
                    .setIndex(140)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setCallId(150)
                            .setLogData(Wire.wrap(Bytes.utf8(name))))
                    .build());

    private FixedSamples() {}
}
