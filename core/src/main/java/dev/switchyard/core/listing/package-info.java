/** Picks the events behind one tenant's numbers out of a log, a page at a time, and writes them as CloudEvents again. */
@NullMarked
package dev.switchyard.core.listing;

import org.jspecify.annotations.NullMarked;
