/** Where a copy of an old late event can be, and the search of a log's past for one. The node's package {@code late} uses them. */
@NullMarked
package dev.switchyard.core.backfill.late;

import org.jspecify.annotations.NullMarked;
