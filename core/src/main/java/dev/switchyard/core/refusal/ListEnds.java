package dev.switchyard.core.refusal;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;

/** Where both lists end, at some place in their log. */
public record ListEnds(ListEnd late, ListEnd invalidOrEarly) {
    public static final ListEnds START = new ListEnds(ListEnd.START, ListEnd.START);

    public ListEnd of(RefusalList list) {
        return list == RefusalList.LATE ? late : invalidOrEarly;
    }

    public ListEnds after(RefusalRun run) {
        return run.list() == RefusalList.LATE
                ? new ListEnds(late.after(run), invalidOrEarly)
                : new ListEnds(late, invalidOrEarly.after(run));
    }

    public void write(Encoder out) {
        invalidOrEarly.write(late.write(out));
    }

    public static ListEnds read(Decoder in) {
        return new ListEnds(ListEnd.read(in), ListEnd.read(in));
    }
}
