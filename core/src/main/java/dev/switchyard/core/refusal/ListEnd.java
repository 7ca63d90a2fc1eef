package dev.switchyard.core.refusal;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** The sums over every {@link RefusalRun} that one list has had, up to some place in its log. */
public record ListEnd(long bytes, long count, long skipped, long adoptedBytes, long settlementBytes) {
    public static final ListEnd START = new ListEnd(0, 0, 0, 0, 0);

    public ListEnd after(RefusalRun run) {
        int length = run.records().length();
        return new ListEnd(
                bytes + length,
                count + run.count(),
                skipped + run.skipped(),
                adoptedBytes + (run.adopted() ? length : 0),
                settlementBytes + (!run.adopted() && run.count() == 0 ? length : 0));
    }

    Encoder write(Encoder out) {
        return out.putVarint(bytes)
                .putVarint(count)
                .putVarint(skipped)
                .putVarint(adoptedBytes)
                .putVarint(settlementBytes);
    }

    static ListEnd read(Decoder in) {
        return new ListEnd(in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint(), in.getVarint());
    }
}
