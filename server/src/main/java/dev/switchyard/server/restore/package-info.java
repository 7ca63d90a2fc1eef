/**
 * Loads an archive's state into a cluster that awaits a restore. Its first member makes a plan ({@link RestoreDriver}), every node downloads
 * its own groups beside its data ({@link Download}), and once all have, each swaps them in and starts again ({@link RestoreFolder}). The
 * rules of what is loaded are in {@code core.restore}.
 */
package dev.switchyard.server.restore;
