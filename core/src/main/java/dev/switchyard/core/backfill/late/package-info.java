/**
 * Bills late events that are older than the logs' memory of identities, exactly once. Such an event may count only if there is no
 * gap between two proofs: something shows that no copy was accepted before some log time, and its log remembers all since.
 *
 * <p>The first proof comes from the late list, which {@link dev.switchyard.core.backfill.late.LateSweep} keeps current, or from a
 * search of the logs and the archive. {@link dev.switchyard.core.backfill.late.OldBackfills} gathers it, and hands it to the leader as
 * a voucher. Only the leader compares the two, as it judges. See {@code journal/late-events-stay-billable.md}.
 */
@NullMarked
package dev.switchyard.core.backfill.late;

import org.jspecify.annotations.NullMarked;
