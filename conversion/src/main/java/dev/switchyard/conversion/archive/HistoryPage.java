package dev.switchyard.conversion.archive;

import dev.switchyard.core.backup.BackupFormat;
import java.util.List;

/**
 * The windows that have sealed, and the adjustments that were made, since the page before.
 *
 * @param frames the names of blobs of {@link BackupFormat}'s frames, in order
 */
record HistoryPage(long windowsThrough, long adjustedThrough, List<String> frames) {
    static final HistoryPage NONE = new HistoryPage(0, 0, List.of());
}
