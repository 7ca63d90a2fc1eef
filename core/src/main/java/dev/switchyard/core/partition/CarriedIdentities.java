package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import java.util.List;

/**
 * Some identities that a planned move takes from one cluster to the next. Only their fingerprints exist, so the next
 * cluster looks each event up under the keys that made those, as well as under its own.
 *
 * @param leftS for how much longer {@code lateness} needs them; negative for those that only {@code --remember} keeps
 * @param latestS none of their events has a later time
 * @param fingerprints {@link #BYTES_EACH} each, which is all that a store keeps
 */
public record CarriedIdentities(List<KeySeeds> keys, long leftS, long latestS, Bytes fingerprints) {
    public static final int BYTES_EACH = Long.BYTES + Integer.BYTES;

    public CarriedIdentities {
        if (fingerprints.length() % BYTES_EACH != 0) {
            throw new MalformedException("a fingerprint is cut short");
        }
    }

    /** All are then kept for as long as the youngest. */
    public static CarriedIdentities join(List<CarriedIdentities> parts) {
        Encoder all = new Encoder();
        parts.forEach(part -> all.putRaw(part.fingerprints));
        return new CarriedIdentities(
                parts.stream().flatMap(part -> part.keys.stream()).distinct().toList(),
                parts.stream().mapToLong(CarriedIdentities::leftS).max().orElseThrow(),
                parts.stream().mapToLong(CarriedIdentities::latestS).max().orElseThrow(),
                all.bytes());
    }

    /** The {@link Renewals} of a batch that was logged at that time. */
    public static CarriedIdentities renewedBy(
            PartitionEntry.Batch batch, KeySeeds key, long loggedS, Settings settings) {
        Fingerprints renewed = new Fingerprints();
        renewed.setTo(batch.renewed());
        Encoder packed = new Encoder(renewed.size() * BYTES_EACH);
        for (int i = 0; i < renewed.size(); i++) {
            putFingerprint(renewed.high(i), (int) renewed.low(i), packed);
        }
        long leftS = Math.max(0, batch.latestS() - loggedS) + settings.latenessS() + 1;
        return new CarriedIdentities(List.of(key), leftS, batch.latestS(), packed.bytes());
    }

    public static void putFingerprint(long high, int low, Encoder out) {
        out.putFixed(high).putByte(low).putMedium(low >>> Byte.SIZE);
    }

    public int count() {
        return fingerprints.length() / BYTES_EACH;
    }

    public void addTo(Fingerprints list) {
        for (Decoder in = new Decoder(fingerprints); in.hasMore(); ) {
            list.add(in.getFixed(), in.getByte() | in.getMedium() << Byte.SIZE);
        }
    }

    public Encoder write(Encoder out) {
        return out.putList(keys, key -> key.write(out))
                .putSigned(leftS)
                .putSigned(latestS)
                .putBytes(fingerprints);
    }

    public static CarriedIdentities read(Decoder in) {
        return new CarriedIdentities(in.getList(KeySeeds::read), in.getSigned(), in.getSigned(), in.getBytes());
    }
}
