package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The stencils that have lately fitted one thread's events. They outlast a body, since many hold only a few events. */
final class Stencils {
    private static final int MAX_STENCILS = 8;
    private static final int MAX_EVENT_BYTES = 4096;
    /** A cut costs as much as reading several events, so events that share no form must seldom cause one. */
    private static final int MISSES_PER_CUT = 64;
    /** A stencil that fits saves about as much as this many cost that do not. Without credit, none is tried. */
    private static final int CREDIT_PER_FIT = 3;

    private static final int CREDIT_PER_CUT = 16;
    private static final int MAX_CREDIT = 256;

    private static final ThreadLocal<Stencils> OF_THREAD = ThreadLocal.withInitial(Stencils::new);

    private final List<Stencil> stencils = new ArrayList<>();
    private int missesUntilCut;
    private int credit;

    static Stencils ofThisThread() {
        return OF_THREAD.get();
    }

    /** As {@link Stencil#read}, with whichever fits. */
    int read(byte[] array, int from, int end, EventDraft draft) {
        for (int i = 0; i < stencils.size() && credit > 0; i++, credit--) {
            int eventEnd = stencils.get(i).read(array, from, end, draft);
            if (eventEnd >= 0) {
                if (i > 0) {
                    Collections.swap(stencils, i, i - 1);
                }
                credit = Math.min(MAX_CREDIT, credit + CREDIT_PER_FIT);
                return eventEnd;
            }
        }
        return -1;
    }

    /** Takes a valid event that none fitted. */
    void learn(Bytes event, boolean keepsContentType) {
        if (missesUntilCut-- > 0) {
            return;
        }
        missesUntilCut = MISSES_PER_CUT;
        if (event.length() <= MAX_EVENT_BYTES) {
            if (stencils.size() == MAX_STENCILS) {
                stencils.remove(MAX_STENCILS - 1);
            }
            stencils.add(0, StencilCutter.cut(event, keepsContentType));
            credit = Math.max(credit, CREDIT_PER_CUT);
        }
    }
}
