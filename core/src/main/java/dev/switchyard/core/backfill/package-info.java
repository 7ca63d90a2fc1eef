/**
 * Turns the backfilled events in a log into adjustments, on the log's leader. Start at {@link
 * dev.switchyard.core.backfill.Backfiller}. {@code Portions} reads the events, a {@code BackfillPlan} says who bills them, workers
 * compute them, and a {@code BackfillStep} adds the rows up until {@code Gathering} says that the ledger should have them.
 */
@NullMarked
package dev.switchyard.core.backfill;

import org.jspecify.annotations.NullMarked;
