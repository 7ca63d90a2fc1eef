package dev.switchyard.core.backup;

import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What {@code backup} and {@code restore} exchange with the logs, to carry identities through a planned move. */
public final class IdentityTransfer {
    /** An arrival is one entry of a log. */
    public static final int MAX_ARRIVAL_BYTES = 3 << 20;

    private IdentityTransfer() {}

    /**
     * A log's answer to {@code GET /v1/backup/identities}.
     *
     * @param logs how many the cluster has
     * @param next what to ask for next; empty after the last page, which has no identities
     * @param forgottenThroughS no event whose identity the log has forgotten by now has a later time
     */
    public record Page(int logs, String next, long forgottenThroughS, CarriedIdentities identities) {
        public Bytes encode() {
            return identities
                    .write(new Encoder().putVarint(logs).putString(next).putSigned(forgottenThroughS))
                    .bytes();
        }

        public static Page decode(Bytes bytes) {
            Decoder in = new Decoder(bytes);
            return new Page(in.getInt(), in.getString(), in.getSigned(), CarriedIdentities.read(in));
        }
    }

    /**
     * A log's answer to {@code POST /v1/restore/identities}.
     *
     * @param position how much of the backup it has had
     * @param logs how many the cluster has
     * @param full whether it took nothing, for lack of room
     */
    public record Progress(long position, int logs, boolean full) {}

    /**
     * For each old log, the new ones that are asked about a resend of one of its events. A fingerprint does not say which.
     *
     * @param fresh with no widths, or with the old ones if it has been given those. Later ones do not matter, since a log
     *     asks those of all earlier widths.
     */
    public static List<Set<Integer>> heirs(Partitioner old, Partitioner fresh) {
        List<Set<Integer>> heirs =
                Stream.<Set<Integer>>generate(TreeSet::new).limit(old.logs()).toList();
        for (int oldWay = 0; oldWay < old.spread(); oldWay++) {
            // Both cut the range of one hash of the id into equal ways.
            int lastWay = ((oldWay + 1) * fresh.spread() - 1) / old.spread();
            for (int way = oldWay * fresh.spread() / old.spread(); way <= lastWay; way++) {
                for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
                    int oldWidth = old.widths().of(bucket);
                    int width = fresh.widths().of(bucket);
                    for (int place = 0; place < oldWidth; place++) {
                        heirs.get(old.log(
                                        bucket,
                                        oldWay * old.stride()
                                                + place * old.widths().step()))
                                .add(fresh.log(
                                        bucket,
                                        way * fresh.stride()
                                                + place % width * fresh.widths().step()));
                    }
                }
            }
        }
        return heirs;
    }
}
