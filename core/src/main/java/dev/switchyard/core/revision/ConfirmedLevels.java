package dev.switchyard.core.revision;

/**
 * An operator's word that the keys which an earlier loss or flaw may have left at a wrong level have all been sent again.
 *
 * @param fromS they are right from then on
 * @param flawed the earlier cells that had a flaw when it was given
 */
public record ConfirmedLevels(long fromS, Cells flawed) {}
