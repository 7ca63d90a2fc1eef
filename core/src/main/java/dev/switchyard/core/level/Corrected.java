package dev.switchyard.core.level;

/**
 * How far a read takes corrections into account. A restatement can end a level, or let it go on, with no adjustment.
 *
 * @param position the last adjustment
 * @param restatements the number of the last {@link dev.switchyard.core.revision.Head}
 */
public record Corrected(long position, long restatements) {}
