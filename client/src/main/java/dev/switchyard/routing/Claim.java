package dev.switchyard.routing;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one node says of one group. Nodes are named by their addresses on the port that was asked. */
public record Claim(GroupId group, long term, @Nullable String leader, List<String> replicas) {

    public static Bytes encode(List<Claim> claims) {
        Encoder out = IngestProtocol.start().putVarint(claims.size());
        for (Claim claim : claims) {
            out.putSigned(claim.group.value()).putSigned(claim.term);
            out.putString(Objects.requireNonNullElse(claim.leader, "")).putVarint(claim.replicas.size());
            claim.replicas.forEach(out::putString);
        }
        return out.bytes();
    }

    public static List<Claim> decode(Bytes message) {
        Decoder in = IngestProtocol.open(message);
        List<Claim> claims = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            claims.add(read(in));
        }
        return claims;
    }

    public static long digest(Bytes encoded) {
        return Hashing.komihash5_0().hashBytesToLong(encoded.array(), encoded.offset(), encoded.length());
    }

    private static Claim read(Decoder in) {
        GroupId group = new GroupId((int) in.getSigned());
        long term = in.getSigned();
        String leader = in.getString();
        List<String> replicas = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            replicas.add(in.getString());
        }
        return new Claim(group, term, leader.isEmpty() ? null : leader, replicas);
    }
}
