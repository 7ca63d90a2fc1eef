package dev.switchyard.core.partition;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/**
 * What a restore gives one log at a time.
 *
 * @param backup stands for the backup's SHA-256
 * @param position the log then has all that is meant for it, up to this place in the backup
 * @param logs how many logs the identities were shared among. After a split it is void, since the new log would lack them.
 */
public record Arrival(long backup, long position, int logs, CarriedIdentities identities) {
    public Encoder write(Encoder out) {
        return identities.write(out.putFixed(backup).putVarint(position).putVarint(logs));
    }

    public static Arrival read(Decoder in) {
        return new Arrival(in.getFixed(), in.getVarint(), in.getInt(), CarriedIdentities.read(in));
    }
}
