package dev.switchyard.raft.message;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;

/** Ratis's messages and ids as RPC bodies. */
public final class Wire {
    private static final long GROUP_PREFIX = 0x5377_6974_6368_7961L;

    private Wire() {}

    public static RaftGroupId toRatis(GroupId group) {
        return RaftGroupId.valueOf(uuidOf(group));
    }

    public static UUID uuidOf(GroupId group) {
        return new UUID(GROUP_PREFIX, group.value());
    }

    public static RaftRpcRequestProto header(GroupId group, ReplicaId from, ReplicaId to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(from.toString()))
                .setReplyId(ByteString.copyFromUtf8(to.toString()))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(toRatis(group)))
                .build();
    }

    public static GroupId groupOf(RaftRpcRequestProto header) {
        ByteBuffer uuid = header.getRaftGroupId().getId().asReadOnlyByteBuffer();
        return new GroupId((int) uuid.getLong(uuid.position() + Long.BYTES));
    }

    public static Bytes encode(MessageLite message) {
        return Bytes.of(message.toByteArray());
    }

    public static <T> T decode(Parser<T> parser, Bytes bytes) {
        try {
            return parser.parseFrom(bytes.array(), bytes.offset(), bytes.length());
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("not a Raft message", e);
        }
    }

    public static ByteString wrap(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length());
    }

    public static Bytes payloadOf(LogEntryProto entry) {
        return unwrap(entry.getStateMachineLogEntry().getLogData());
    }

    public static Bytes hintOf(LogEntryProto entry) {
        return unwrap(entry.getStateMachineLogEntry().getStateMachineEntry().getStateMachineData());
    }

    /** As it is stored. */
    public static LogEntryProto withoutHint(LogEntryProto entry) {
        return entry.getStateMachineLogEntry().hasStateMachineEntry()
                ? entry.toBuilder()
                        .setStateMachineLogEntry(
                                entry.getStateMachineLogEntry().toBuilder().clearStateMachineEntry())
                        .build()
                : entry;
    }

    private static Bytes unwrap(ByteString payload) {
        BackingArray backing = new BackingArray();
        try {
            UnsafeByteOperations.unsafeWriteTo(payload, backing);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return backing.found.length() == payload.size() ? backing.found : Bytes.of(payload.toByteArray());
    }

    /** Protobuf's only way to see the array behind a flat string of bytes. */
    private static final class BackingArray extends ByteOutput {
        private Bytes found = Bytes.EMPTY;

        @Override
        public void writeLazy(byte[] array, int offset, int length) {
            found = new Bytes(array, offset, length);
        }

        @Override
        public void writeLazy(ByteBuffer ignored) {}

        @Override
        public void write(byte ignored) {}

        @Override
        public void write(byte[] ignored, int offset, int length) {}

        @Override
        public void write(ByteBuffer ignored) {}
    }
}
