/**
 * Bills late events that are older than the logs' memory of identities, exactly once. Such an event may count only if there is no
 * gap between two proofs: something shows that no copy was accepted before some log time, and its log remembers all since.
 *
 * <p>The first proof comes from the late list, which {@link dev.switchyard.server.late.LateSweep} keeps current, or from a
 * search of the logs and the archive. {@link dev.switchyard.server.late.OldBackfills} gathers it, and hands it to the leader as
 * a voucher. Only the leader compares the two, as it judges. It has no thread or clock, so the simulator runs it.
 * See {@code journal/late-events-stay-billable.md}.
 */
@NullMarked
package dev.switchyard.server.late;

import org.jspecify.annotations.NullMarked;
