package dev.switchyard.core.backup;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes of a backup on their way into the ledger, which takes them only if they are the next ones.
 *
 * @param backup names the file, so that slices of two files never mix
 * @param nothingLost the operator's word that the old cluster accepted no event that the backup lacks
 * @param clocksJumped whether the old cluster's log time had jumped into the future
 * @param needsProof whether the file must bear that word out; false only in what releases up to 0.3 logged
 * @param dropLate whether the operator gives up the old cluster's unbilled late events, though nothing else is lost
 * @param sentS a log time by which the old cluster had stopped; 0 only in what releases up to 0.4 logged
 * @param forgottenThroughS the logs have been given the identity of every counted event with a later time
 * @param heir as in {@link EraBuilds}; null before the second cluster version
 */
public record RestoreSlice(
        String backup,
        long offset,
        boolean nothingLost,
        boolean clocksJumped,
        boolean needsProof,
        boolean dropLate,
        long sentS,
        long forgottenThroughS,
        @Nullable String heir,
        Bytes bytes) {
    public static final int MAX_BYTES = 1024 * 1024;

    private static final int NOTHING_LOST = 1;
    private static final int CLOCKS_JUMPED = 2;
    private static final int NEEDS_PROOF = 4;
    private static final int DROP_LATE = 8;
    private static final int DATED = 16;
    private static final int WITH_IDENTITIES = 32;
    private static final int WITH_HEIR = 64;

    public RestoreSlice(
            String backup,
            long offset,
            boolean nothingLost,
            boolean clocksJumped,
            boolean dropLate,
            long sentS,
            Bytes bytes) {
        this(
                backup,
                offset,
                nothingLost,
                clocksJumped,
                true,
                dropLate,
                Math.max(1, sentS),
                Long.MAX_VALUE,
                null,
                bytes);
    }

    public RestoreSlice withIdentitiesAfter(long timeS) {
        return new RestoreSlice(
                backup, offset, nothingLost, clocksJumped, needsProof, dropLate, sentS, timeS, heir, bytes);
    }

    public RestoreSlice withHeir(@Nullable String code) {
        return new RestoreSlice(
                backup, offset, nothingLost, clocksJumped, needsProof, dropLate, sentS, forgottenThroughS, code, bytes);
    }

    /** If not, the command made some checks that the ledger makes now. */
    public boolean isDated() {
        return sentS != 0;
    }

    public Encoder write(Encoder out) {
        boolean withIdentities = forgottenThroughS != Long.MAX_VALUE;
        out.putString(backup)
                .putVarint(offset)
                .putByte((nothingLost ? NOTHING_LOST : 0)
                        | (clocksJumped ? CLOCKS_JUMPED : 0)
                        | (needsProof ? NEEDS_PROOF : 0)
                        | (dropLate ? DROP_LATE : 0)
                        | (isDated() ? DATED : 0)
                        | (withIdentities ? WITH_IDENTITIES : 0)
                        | (heir != null ? WITH_HEIR : 0));
        if (isDated()) {
            out.putVarint(sentS);
        }
        if (withIdentities) {
            out.putVarint(forgottenThroughS);
        }
        return (heir == null ? out : out.putString(heir)).putBytes(bytes);
    }

    public static RestoreSlice read(Decoder in) {
        String backup = in.getString();
        long offset = in.getVarint();
        int flags = in.getByte();
        return new RestoreSlice(
                backup,
                offset,
                (flags & NOTHING_LOST) != 0,
                (flags & CLOCKS_JUMPED) != 0,
                (flags & NEEDS_PROOF) != 0,
                (flags & DROP_LATE) != 0,
                (flags & DATED) == 0 ? 0 : in.getVarint(),
                (flags & WITH_IDENTITIES) == 0 ? Long.MAX_VALUE : in.getVarint(),
                (flags & WITH_HEIR) == 0 ? null : in.getString(),
                in.getBytes());
    }
}
