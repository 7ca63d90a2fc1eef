package dev.switchyard.core.adjustment;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The ledger's list of {@link LostCorrection}s. Each stays until its span has been restated. */
public record LostCorrections(SortedStore store) {
    static final int ABANDONS = -9;

    /**
     * Ends the wait for the corrections within a span, and lists them as lost. It leaves those that the cluster makes by
     * itself, unless they have {@linkplain StaleBackfills.Stale#mendFailed failed}.
     */
    public static AdjustmentSlice abandoning(long fromS, long untilS) {
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(ABANDONS, fromS, untilS));
    }

    public List<LostCorrection> all() {
        return list().all();
    }

    /** Returns whether it was a mark. */
    boolean take(AdjustmentSlice.Basis basis) {
        if (basis.partition() != ABANDONS) {
            return false;
        }
        StaleBackfills stale = new StaleBackfills(store);
        stale.giveUpWithin(basis.from(), basis.through()).forEach(each -> add(LostCorrection.of(each)));
        new RestatedSpans(store)
                .finishWithin(basis.from(), basis.through())
                .forEach(span -> add(LostCorrection.of(span)));
        new RestateRuns(store)
                .endWithin(
                        basis.from(),
                        basis.through(),
                        Unfinished.in(store).toMend().stream()
                                .map(StaleBackfills.Stale::window)
                                .toList());
        return true;
    }

    void add(LostCorrection lost) {
        list().add(lost);
    }

    /** A restatement of that span has finished. */
    void forgetWithin(long fromS, long untilS) {
        replaceEach(lost -> lost.without(fromS, untilS));
    }

    void addAll(List<LostCorrection> more) {
        list().put(Stream.concat(all().stream(), more.stream()).toList());
    }

    void replaceEach(Function<LostCorrection, Stream<LostCorrection>> rest) {
        List<LostCorrection> before = all();
        if (!before.isEmpty()) {
            list().put(before.stream().flatMap(rest).toList());
        }
    }

    private StoredList<LostCorrection> list() {
        return new StoredList<>(store, AdjustmentKeys.LOST, LostCorrection.class);
    }
}
