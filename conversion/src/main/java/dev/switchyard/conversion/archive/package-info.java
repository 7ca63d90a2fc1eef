/**
 * The archives of releases 0.5 and 0.6, which have no state: their writer, which a cluster runs until its upgrade is finalized, and the
 * restore that lives through their last windows again. It is frozen. A new kind of state needs nothing here, since only a cluster of the
 * third version can have it, and that one's archive is restored by {@code core.restore}. See journal/archive.md.
 */
@NullMarked
package dev.switchyard.conversion.archive;

import org.jspecify.annotations.NullMarked;
