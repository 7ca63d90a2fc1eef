/**
 * The archive: each log's events as numbered, unchangeable segments in an {@link dev.switchyard.core.archive.ObjectStore}. A restore's
 * state is in {@code core.restore}. Its calls block on the store that they are given. See journal/archive.md.
 */
@NullMarked
package dev.switchyard.core.archive;

import org.jspecify.annotations.NullMarked;
