package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;

/** The ledger's list of {@link RestatedSpan}s. The marks that change it travel as slices without bytes. */
public record RestatedSpans(SortedStore store) {
    private static final int BEGINS_A_PIECE = -2;
    private static final int FINISHES = -3;

    public static AdjustmentSlice beginningAPiece(long fromS, long untilS) {
        return mark(BEGINS_A_PIECE, fromS, untilS);
    }

    /** It also finishes what earlier runs left undone within the span. */
    public static AdjustmentSlice finishing(long fromS, long untilS) {
        return mark(FINISHES, fromS, untilS);
    }

    public List<RestatedSpan> all() {
        List<RestatedSpan> spans = new ArrayList<>();
        store.scan(
                AdjustmentKeys.restated(Long.MIN_VALUE, 0),
                AdjustmentKeys.restated(Long.MAX_VALUE, 0),
                stored -> spans.add(RestatedSpan.decode(stored)));
        return spans;
    }

    /** Returns whether it was a mark. */
    boolean take(AdjustmentSlice.Basis basis) {
        long fromS = basis.from();
        long untilS = basis.through();
        if (basis.partition() == BEGINS_A_PIECE) {
            Bytes before = store.get(AdjustmentKeys.restated(fromS, untilS));
            long pieces = before.isEmpty() ? 0 : RestatedSpan.decode(before).pieces();
            put(new RestatedSpan(fromS, untilS, pieces + 1, false));
        } else if (basis.partition() == FINISHES) {
            new StaleBackfills(store).forgetWithin(fromS, untilS);
            all().stream()
                    .filter(span -> span.fromS() >= fromS && span.untilS() <= untilS)
                    .forEach(span -> put(new RestatedSpan(span.fromS(), span.untilS(), span.pieces(), true)));
        }
        return basis.partition() == BEGINS_A_PIECE || basis.partition() == FINISHES;
    }

    private void put(RestatedSpan span) {
        store.put(AdjustmentKeys.restated(span.fromS(), span.untilS()), span.encode());
    }

    private static AdjustmentSlice mark(int kind, long fromS, long untilS) {
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(kind, fromS, untilS));
    }
}
