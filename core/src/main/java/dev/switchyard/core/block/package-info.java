/**
 * Events in columns, as nodes send and store them.
 *
 * <p>Where bytes are dear, a gateway turns its rows for one log into a block that defines its own names ({@link RunPacker}). The log's
 * leader opens either as a {@link ScannedRun}, and a {@link BlockWriter} appends the events that won to the log's next block. It
 * gives their names the log's numbers, and copies all else as it is. Replicas, workers and the archive use a {@link BlockReader}.
 *
 * <p>An inbox stores blocks too, and a {@link RunSorter} deals their events to one block for each home.
 * See journal/blocks-from-the-gateway.md.
 */
package dev.switchyard.core.block;
