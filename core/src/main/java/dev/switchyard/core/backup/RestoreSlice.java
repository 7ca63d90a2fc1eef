package dev.switchyard.core.backup;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * Some bytes of a backup on their way into the ledger, which takes them only if they are the next ones.
 *
 * @param backup names the file, so that slices of two files never mix
 * @param nothingLost the operator's word that the old cluster accepted no event that the backup lacks
 * @param clocksJumped whether the old cluster's log time had jumped into the future
 * @param needsProof whether the file must bear that word out; false only in what releases up to 0.3 logged
 */
public record RestoreSlice(
        String backup, long offset, boolean nothingLost, boolean clocksJumped, boolean needsProof, Bytes bytes) {
    public static final int MAX_BYTES = 1024 * 1024;

    private static final int NOTHING_LOST = 1;
    private static final int CLOCKS_JUMPED = 2;
    private static final int NEEDS_PROOF = 4;

    public RestoreSlice(String backup, long offset, boolean nothingLost, boolean clocksJumped, Bytes bytes) {
        this(backup, offset, nothingLost, clocksJumped, true, bytes);
    }

    public Encoder write(Encoder out) {
        return out.putString(backup)
                .putVarint(offset)
                .putByte((nothingLost ? NOTHING_LOST : 0)
                        | (clocksJumped ? CLOCKS_JUMPED : 0)
                        | (needsProof ? NEEDS_PROOF : 0))
                .putBytes(bytes);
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
                in.getBytes());
    }
}
