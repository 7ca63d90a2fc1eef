/**
 * A restore that loads state. The archive holds each group's snapshot files and its entries after them ({@link GroupArchive}). A cut
 * names one index of each group, at which they fit together ({@link Cutter}, {@link StateArchive}). A new cluster loads a cut, with the few
 * changes that {@link Revival} makes, and starts as after a power cut.
 */
package dev.switchyard.core.restore;
