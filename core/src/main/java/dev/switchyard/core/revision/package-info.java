/**
 * Which code speaks for each window and tenant, and whether their totals are fit for an invoice.
 *
 * <p>A {@link dev.switchyard.core.revision.Head} names the build that restated some cells, an {@link
 * dev.switchyard.core.revision.Order} says that they are still to be put right, and a {@link
 * dev.switchyard.core.revision.Flaw} that nobody is doing so. Every correction is staged as a {@link
 * dev.switchyard.core.revision.Draft}, which takes effect wholly or not at all. See journal/revisions.md.
 */
package dev.switchyard.core.revision;
