package dev.switchyard.routing;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.transport.Loops;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One submitted run on its way, and then its result. Verdicts are kept by the slots of its {@link Split}, so that a
 * partition's lie together. One thread at a time works on it.
 */
final class Delivery implements BatchResult {
    final CompletableFuture<BatchResult> done = new CompletableFuture<>();
    final Journey journey;

    private final byte[] codes;
    private final long[] loggedAtS;
    private final Map<Integer, String> refusedLocally;
    /** By event. Those that were refused locally share one slot, after all the others. */
    private int[] slots = {};

    private int unsettled;
    private @Nullable BitSet inDoubt;
    private @Nullable Map<Integer, String> detailsBySlot;
    private String unknownBecause = "the leader could not judge it yet";
    private boolean overloaded;

    Delivery(int size, Map<Integer, String> refusedLocally) {
        this.refusedLocally = refusedLocally;
        unsettled = size - refusedLocally.size();
        journey = new Journey(unsettled, Loops.nowMs());
        codes = new byte[unsettled + 1];
        loggedAtS = new long[unsettled + 1];
        codes[unsettled] = Verdict.INVALID.code();
    }

    /** How many events its run has. */
    int travelling() {
        return codes.length - 1;
    }

    /** Takes the slot of each event of the run. */
    void seat(int[] runSlots) {
        slots = refusedLocally.isEmpty() ? runSlots : new int[runSlots.length + refusedLocally.size()];
        for (int event = 0, next = 0; !refusedLocally.isEmpty() && event < slots.length; event++) {
            slots[event] = refusedLocally.containsKey(event) ? travelling() : runSlots[next++];
        }
    }

    /** Ends it with none of its events sent. */
    void refuse(Setback setback) {
        if (slots.length == 0) {
            seat(new int[travelling()]);
        }
        explain(setback);
        settle(travelling());
    }

    void record(int slot, int count, byte[] verdicts, int from, long atS) {
        for (int i = 0; i < count; i++) {
            codes[slot + i] = verdicts[from + i];
            loggedAtS[slot + i] = atS;
            if (verdicts[from + i] == Verdict.UNKNOWN.code()) {
                doubt(slot + i, 1);
            }
        }
    }

    void doubt(int slot, int count) {
        if (inDoubt == null) {
            inDoubt = new BitSet(codes.length);
        }
        inDoubt.set(slot, slot + count);
    }

    /** Says why some events are left unknown. */
    void explain(Setback setback) {
        unknownBecause = setback.message();
        if (setback.kind() == Setback.Kind.OVERLOADED) {
            overloaded = true;
        }
    }

    void explain(int slot, String detail) {
        if (detailsBySlot == null) {
            detailsBySlot = new HashMap<>();
        }
        detailsBySlot.put(slot, detail);
    }

    /** To send such an event again would only fill the memory that other tenants' events need. */
    boolean awaitsOperator(int slot) {
        return detailsBySlot != null && Verdicts.LATE_LIST_FULL.equals(detailsBySlot.get(slot));
    }

    void settle(int events) {
        unsettled -= events;
        if (unsettled == 0) {
            done.complete(this);
        }
    }

    @Override
    public int size() {
        return slots.length;
    }

    @Override
    public Verdict verdict(int event) {
        return Verdict.of(codes[slots[event]]);
    }

    @Override
    public long loggedAtS(int event) {
        return loggedAtS[slots[event]];
    }

    @Override
    public boolean wasInDoubt(int event) {
        return inDoubt != null && inDoubt.get(slots[event]);
    }

    @Override
    public boolean mayHaveCounted(int event) {
        return codes[slots[event]] == Verdict.MAY_HAVE_COUNTED;
    }

    @Override
    public @Nullable String problem(int event) {
        Map<Integer, String> details = detailsBySlot == null ? Map.of() : detailsBySlot;
        return switch (verdict(event)) {
            case INVALID -> refusedLocally.getOrDefault(event, details.getOrDefault(slots[event], Verdicts.BAD_FORMAT));
            case UNKNOWN -> details.getOrDefault(slots[event], unknownBecause);
            default -> null;
        };
    }

    @Override
    public boolean overloaded() {
        return overloaded;
    }
}
