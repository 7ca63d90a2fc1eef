/**
 * Bills levels when a span is read. The ledger stores only their changes, as rows like any other.
 *
 * <p>A {@link dev.switchyard.core.level.LevelSpan} says which windows a read needs, and {@link
 * dev.switchyard.core.level.LevelHistory} who defined which level in them. {@link dev.switchyard.core.level.LevelFold}
 * makes level times seconds of their changes, and leaves a checkpoint for later reads. See journal/levels.md.
 */
package dev.switchyard.core.level;
