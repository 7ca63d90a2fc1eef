package dev.switchyard.core.adjustment;

import java.util.List;

/** Keeps a restatement or an abandon that was held up on its way from landing after a later one of its windows. */
public record RestateOrder(SortedStore store) {
    private static final int MOST_KEPT = 256;

    /** @param build empty for an abandon */
    public record Begun(long fromS, long untilS, String build, long atS) {}

    /** Gives it a log time from no later than its sending. For the mark that begins an operator's run, that abandons a span, or that hands its backfills over. Such a mark has no other use for that field. */
    public static AdjustmentSlice dated(AdjustmentSlice mark, long sentS) {
        AdjustmentSlice.Basis basis = mark.basis();
        return AdjustmentSlice.empty(new AdjustmentSlice.Basis(
                        basis.partition(), basis.from(), basis.through(), basis.events(), sentS, basis.builds()))
                .ofRun(mark.run());
    }

    /** Notes each dated mark that it admits. */
    boolean admits(AdjustmentSlice slice, long timeS) {
        AdjustmentSlice.Basis basis = slice.basis();
        boolean begins = basis.partition() == RestateRuns.BEGINS || basis.partition() == Restaters.MARK;
        long sentS = basis.restatements();
        boolean abandons = basis.partition() == LostCorrections.ABANDONS || basis.partition() == RestatedSpans.FINISHES;
        if (!(begins || abandons) || sentS == 0) {
            return true;
        }
        String build = begins ? basis.builds().values().iterator().next() : "";
        List<Begun> earlier = list().all();
        if (earlier.stream()
                .anyMatch(each -> each.atS > sentS
                        && each.fromS < basis.through()
                        && basis.from() < each.untilS
                        && !each.build.equals(build))) {
            return false;
        }
        if (earlier.size() >= MOST_KEPT) {
            list().removeIf(earlier.get(0)::equals);
        }
        list().add(new Begun(basis.from(), basis.through(), build, timeS));
        return true;
    }

    private StoredList<Begun> list() {
        return new StoredList<>(store, AdjustmentKeys.BEGUN, Begun.class);
    }
}
