package dev.switchyard.raft.message;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A leader's entries or heartbeat. It travels as a few varints, with the payloads behind them and never copied here.
 * Ratis's own message would be built, written, parsed and built again, by code that is cold each time that it runs.
 *
 * @param previous the entry before the first; null at the start of the log
 * @param initializing whether the follower is a newcomer
 * @param laggards whether some follower is behind. All are told, since any may lead by the time that it returns.
 * @param cramped whether the group has no majority without a follower that is short of disk
 */
public record AppendRequest(
        GroupId group,
        ReplicaId leader,
        ReplicaId follower,
        long term,
        long commit,
        @Nullable Position previous,
        boolean initializing,
        boolean laggards,
        boolean cramped,
        List<LogEntryProto> entries) {
    public Bytes[] encode() {
        Encoder head = new Encoder(96 + 48 * entries.size()).putSigned(group.value());
        head.putString(leader.node()).putVarint(leader.since());
        head.putString(follower.node()).putVarint(follower.since());
        head.putVarint(term).putSigned(commit).putBoolean(previous != null);
        if (previous != null) {
            head.putVarint(previous.term()).putSigned(previous.index());
        }
        return encodeEntries(head.putBoolean(initializing).putBoolean(laggards).putBoolean(cramped), entries);
    }

    public static AppendRequest decode(Bytes body) {
        Decoder in = new Decoder(body);
        return new AppendRequest(
                new GroupId((int) in.getSigned()),
                new ReplicaId(in.getString(), in.getVarint()),
                new ReplicaId(in.getString(), in.getVarint()),
                in.getVarint(),
                in.getSigned(),
                in.getBoolean() ? new Position(in.getVarint(), in.getSigned()) : null,
                in.getBoolean(),
                in.getBoolean(),
                in.getBoolean(),
                decodeEntries(in));
    }

    /** The first part is the head, with the count added. Each entry adds its own head, its payload and its hint. */
    public static Bytes[] encodeEntries(Encoder head, List<LogEntryProto> entries) {
        Bytes[] parts = new Bytes[1 + 3 * entries.size()];
        parts[0] = head.putVarint(entries.size()).bytes();
        for (int i = 0; i < entries.size(); i++) {
            LogEntryProto entry = entries.get(i);
            boolean ordinary = entry.hasStateMachineLogEntry();
            Bytes payload = ordinary ? Wire.payloadOf(entry) : Wire.encode(entry);
            Bytes hint = Wire.hintOf(entry);
            Encoder out = new Encoder(64).putBoolean(ordinary);
            if (ordinary) {
                StateMachineLogEntryProto content = entry.getStateMachineLogEntry();
                out.putVarint(entry.getTerm()).putVarint(entry.getIndex()).putSigned(content.getCallId());
                out.putBytes(Bytes.of(content.getClientId().toByteArray()));
                out.putVarint(hint.length());
            }
            parts[1 + 3 * i] = out.putVarint(payload.length() + hint.length()).bytes();
            parts[2 + 3 * i] = payload;
            parts[3 + 3 * i] = hint;
        }
        return parts;
    }

    public static List<LogEntryProto> decodeEntries(Decoder in) {
        List<LogEntryProto> entries = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            entries.add(in.getBoolean() ? decodeOrdinary(in) : Wire.decode(LogEntryProto.parser(), in.getBytes()));
        }
        return entries;
    }

    private static LogEntryProto decodeOrdinary(Decoder in) {
        var entry = LogEntryProto.newBuilder().setTerm(in.getVarint()).setIndex(in.getVarint());
        var content = StateMachineLogEntryProto.newBuilder().setCallId(in.getSigned());
        // A copy, or Ratis's caches of client ids would keep the whole request alive.
        content.setClientId(Wire.wrap(Bytes.of(in.getBytes().copy())));
        int hintBytes = in.getInt();
        ByteString both = Wire.wrap(in.getBytes());
        content.setLogData(both.substring(0, both.size() - hintBytes));
        if (hintBytes > 0) {
            content.setStateMachineEntry(
                    StateMachineEntryProto.newBuilder().setStateMachineData(both.substring(both.size() - hintBytes)));
        }
        return entry.setStateMachineLogEntry(content).build();
    }
}
