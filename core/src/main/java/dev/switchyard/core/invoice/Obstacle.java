package dev.switchyard.core.invoice;

import dev.switchyard.core.revision.Cells;

/**
 * One reason why some cells are not fit for an invoice, though they may have sealed.
 *
 * @param words the cause and the way on, for an operator
 */
public record Obstacle(Kind kind, Cells cells, String words) {
    public enum Kind {
        /** A backfill or a correction is under way, there or in a window whose levels they begin with. */
        AWAITED,
        /** They may be wrong or short, and nobody is putting them right. */
        FLAWED,
        LEVELS_IN_DOUBT
    }
}
