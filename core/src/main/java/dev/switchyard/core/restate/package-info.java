/**
 * Restating, and mending the backfills of recomputed windows. It is written as steps that wait for each answer. The waiting is
 * the {@link dev.switchyard.core.restate.RestateHost}'s: a thread on a node, and simulated time in the simulator.
 */
package dev.switchyard.core.restate;
