package dev.switchyard.core.refusal;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * What a batch appends to one list.
 *
 * @param count how many of the records are refusals, and not {@linkplain Refusal#settled settlements} or checks
 * @param skipped how many more refusals were not kept
 * @param adopted whether they come from the store of a release up to 0.4
 */
public record RefusalRun(RefusalList list, int count, long skipped, boolean adopted, Bytes records) {
    public static RefusalRun of(RefusalList list, List<Refusal> refusals, long skipped, boolean adopted) {
        Encoder records = new Encoder();
        refusals.forEach(refusal -> refusal.write(records));
        long count = refusals.stream().filter(Refusal::isAttempt).count();
        return new RefusalRun(list, (int) count, skipped, adopted, records.bytes());
    }

    public List<Refusal> refusals() {
        List<Refusal> all = new ArrayList<>();
        for (Decoder in = new Decoder(records); in.hasMore(); ) {
            all.add(Refusal.read(in));
        }
        return all;
    }

    public Encoder write(Encoder out) {
        return out.putBoolean(list == RefusalList.LATE)
                .putVarint(count)
                .putVarint(skipped)
                .putBoolean(adopted)
                .putBytes(records);
    }

    public static RefusalRun read(Decoder in) {
        RefusalList list = in.getBoolean() ? RefusalList.LATE : RefusalList.INVALID_OR_EARLY;
        return new RefusalRun(list, in.getInt(), in.getVarint(), in.getBoolean(), in.getBytes());
    }
}
