package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One log's question to another: which of these identities did you accept, before their buckets were widened? */
public final class Recall {
    private static final int FORMAT = 1;

    /** The reply of a log that has yet to apply the widening. An answer is longer. */
    private static final Bytes NOT_YET = Bytes.of(new byte[] {FORMAT});

    private final long widthsSinceS;
    private final Fingerprints identities;

    /**
     * @param forgottenThroughS see {@link IdentityLookup#forgottenThroughS}
     * @param forgottenBeforeS see {@link IdentityStore#forgottenBeforeS}
     * @param keys of the earlier clusters, under which it may hold an identity too
     * @param servedSince its served seconds since that widening; 0 if {@link Widenings} has no note of it
     * @param rememberedSinceS see {@link IdentityLookup#rememberedSinceS}; not sent before cluster version 3
     */
    record Answer(
            BitSet found,
            long forgottenThroughS,
            long forgottenBeforeS,
            List<KeySeeds> keys,
            long servedSince,
            long rememberedSinceS) {
        Bytes encode() {
            Encoder out = new Encoder().putByte(FORMAT).putBytes(Bytes.of(found.toByteArray()));
            out.putSigned(forgottenThroughS).putSigned(forgottenBeforeS);
            out.putList(keys, key -> key.write(out));
            if (rememberedSinceS != Long.MAX_VALUE) {
                return out.putVarint(servedSince).putSigned(rememberedSinceS).bytes();
            }
            return (servedSince == 0 ? out : out.putVarint(servedSince)).bytes();
        }

        static Answer decode(Bytes bytes) {
            Decoder in = new Decoder(bytes).expectFormat(FORMAT, "an answer about identities");
            BitSet found = BitSet.valueOf(in.getBytes().copy());
            long forgottenThroughS = in.getSigned();
            long forgottenBeforeS = in.getSigned();
            return new Answer(
                    found,
                    forgottenThroughS,
                    forgottenBeforeS,
                    in.getList(KeySeeds::read),
                    in.hasMore() ? in.getVarint() : 0,
                    in.hasMore() ? in.getSigned() : Long.MAX_VALUE);
        }
    }

    Recall(long widthsSinceS, Fingerprints identities) {
        this.widthsSinceS = widthsSinceS;
        this.identities = identities;
    }

    Bytes encode() {
        return new Encoder()
                .putByte(FORMAT)
                .putVarint(widthsSinceS)
                .putRaw(identities.toBytes(Integer.MAX_VALUE))
                .bytes();
    }

    long widthsSinceS() {
        return widthsSinceS;
    }

    static boolean isNotYet(Bytes reply) {
        return reply.length() == NOT_YET.length();
    }

    public int bytes() {
        return 2 * Long.BYTES * identities.size();
    }

    public static Recall decode(Bytes bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT, "a question about identities");
        long widthsSinceS = in.getVarint();
        Fingerprints identities = new Fingerprints();
        identities.setTo(in.getRest());
        return new Recall(widthsSinceS, identities);
    }

    /**
     * Once a log has applied the widening, it can accept none of these identities, so any replica's answer is final and needs no
     * quorum. Until then it only says {@linkplain #isNotYet so}.
     *
     * @param judges whether the store's claims are those of a leader that is still judging
     */
    IdentityLookup.@Nullable Search answer(
            Routing applied,
            IdentityStore store,
            boolean judges,
            List<KeySeeds> carriedKeys,
            long servedSince,
            IdentityLookup.@Nullable Search finished,
            Consumer<Bytes> reply) {
        if (applied.widths().sinceS() < widthsSinceS) {
            reply.accept(NOT_YET);
            return null;
        }
        if (!judges) {
            store.dropClaims(); // Their batch may have been lost, and a look-up would find them.
        }
        boolean[] found = new boolean[identities.size()];
        IdentityLookup.Search search = store.find(identities, found, finished);
        if (search == null) {
            BitSet bits = new BitSet();
            for (int i = 0; i < found.length; i++) {
                bits.set(i, found[i]);
            }
            // A restore adds identities after the widening.
            boolean restores = applied.closed() || !carriedKeys.isEmpty();
            long beforeS = restores ? Long.MIN_VALUE : store.forgottenBeforeS();
            long sinceS = applied.clusterVersion() < ClusterVersion.THIRD ? Long.MAX_VALUE : store.rememberedSinceS();
            reply.accept(
                    new Answer(bits, store.forgottenThroughS(), beforeS, carriedKeys, servedSince, sinceS).encode());
        }
        return search;
    }
}
