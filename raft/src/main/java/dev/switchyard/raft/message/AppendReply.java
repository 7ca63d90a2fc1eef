package dev.switchyard.raft.message;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;

/**
 * What a leader needs of a follower's answer. {@code NOT_LEADER} means that the follower knows the later {@code term}.
 *
 * @param diskLow whether the follower's disk is into its reserve
 */
public record AppendReply(AppendResult result, long term, long nextIndex, long commit, boolean diskLow) {
    public Bytes encode() {
        return new Encoder(40)
                .putByte(result.getNumber())
                .putVarint(term)
                .putSigned(nextIndex)
                .putSigned(commit)
                .putByte(diskLow ? 1 : 0)
                .bytes();
    }

    public static AppendReply decode(Bytes body) {
        Decoder in = new Decoder(body);
        AppendResult result = Objects.requireNonNull(AppendResult.forNumber(in.getByte()));
        return new AppendReply(result, in.getVarint(), in.getSigned(), in.getSigned(), in.getByte() != 0);
    }
}
