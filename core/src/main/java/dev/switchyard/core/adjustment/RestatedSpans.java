package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;

/** The ledger's list of {@link RestatedSpan}s. The marks that change it travel as slices without bytes. */
public record RestatedSpans(SortedStore store) {
    private static final int BEGINS_A_PIECE = -2;
    static final int FINISHES = -3;

    public static AdjustmentSlice beginningAPiece(long fromS, long untilS) {
        return mark(BEGINS_A_PIECE, fromS, untilS);
    }

    /** It also finishes what earlier runs left undone within the span. Releases up to 0.4 abandoned with it, without a run. */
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

    /** Quick, however many have finished. */
    public List<Unfinished.Span> unfinished() {
        return unfinishedList().all();
    }

    /** Returns whether it was a mark. */
    boolean take(AdjustmentSlice slice, long newestPosition) {
        AdjustmentSlice.Basis basis = slice.basis();
        long fromS = basis.from();
        long untilS = basis.through();
        if (basis.partition() == BEGINS_A_PIECE) {
            beginAPiece(fromS, untilS, Unfinished.in(store).wholeThrough(newestPosition));
        } else if (basis.partition() == FINISHES) {
            if (slice.run() == 0) {
                new RestateRuns(store).endWithin(fromS, untilS, List.of());
            }
            finishWithin(fromS, untilS);
            new StaleBackfills(store).forgetWithin(fromS, untilS);
            new LostCorrections(store).forgetWithin(fromS, untilS);
        }
        return basis.partition() == BEGINS_A_PIECE || basis.partition() == FINISHES;
    }

    /** Returns those that were unfinished. */
    List<Unfinished.Span> finishWithin(long fromS, long untilS) {
        List<Unfinished.Span> within = unfinished().stream()
                .filter(span -> span.fromS() >= fromS && span.untilS() <= untilS)
                .toList();
        unfinishedList().removeIf(within::contains);
        all().stream()
                .filter(span -> span.fromS() >= fromS && span.untilS() <= untilS)
                .forEach(span -> put(new RestatedSpan(span.fromS(), span.untilS(), span.pieces(), true)));
        return within;
    }

    void beginAPiece(long fromS, long untilS, long afterPosition) {
        Bytes before = store.get(AdjustmentKeys.restated(fromS, untilS));
        long pieces = before.isEmpty() ? 0 : RestatedSpan.decode(before).pieces();
        put(new RestatedSpan(fromS, untilS, pieces + 1, false));
        if (unfinished().stream().noneMatch(span -> span.fromS() == fromS && span.untilS() == untilS)) {
            unfinishedList().add(new Unfinished.Span(fromS, untilS, afterPosition));
        }
    }

    private StoredList<Unfinished.Span> unfinishedList() {
        return new StoredList<>(store, AdjustmentKeys.UNFINISHED, Unfinished.Span.class);
    }

    private void put(RestatedSpan span) {
        store.put(AdjustmentKeys.restated(span.fromS(), span.untilS()), span.encode());
    }

    private static AdjustmentSlice mark(int kind, long fromS, long untilS) {
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(kind, fromS, untilS));
    }
}
