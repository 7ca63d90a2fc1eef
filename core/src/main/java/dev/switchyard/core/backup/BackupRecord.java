package dev.switchyard.core.backup;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.control.Retention;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a backup is made of: one {@link Start}, the sealed windows that have rows and the adjustments, each in order of
 * position, and one {@link End}.
 */
public sealed interface BackupRecord {
    /** @param adjustedThrough the position of the newest adjustment; 0 if there is none */
    record Start(String clusterId, Settings settings, Retention retention, History history, long adjustedThrough)
            implements BackupRecord {
        public Start {
            Stream.of(clusterId, settings, retention, history).forEach(Objects::requireNonNull);
        }

        /** Of a history without adjustments. */
        public Start(String clusterId, Settings settings, Retention retention, History history) {
            this(clusterId, settings, retention, history, 0);
        }
    }

    /** @param blocks rows, each block of one bucket, in bucket order */
    record Sealed(WindowHeader header, List<Bytes> blocks) implements BackupRecord {
        /** Throws {@link MalformedException} unless every row is readable and in its bucket's block. */
        public SortedMap<Integer, Bytes> byBucket() {
            SortedMap<Integer, Bytes> found = new TreeMap<>();
            for (Bytes block : blocks) {
                RowReader row = new RowReader(block);
                int bucket = row.next() ? row.bucket() : -1;
                boolean alone = bucket >= 0 && found.put(bucket, block) == null;
                while (alone && row.next()) {
                    alone = row.bucket() == bucket;
                }
                if (!alone) {
                    throw new MalformedException("the rows of " + header.window() + " are out of place");
                }
            }
            return found;
        }
    }

    record Adjusted(AdjustmentBlock block) implements BackupRecord {}

    /**
     * Without it, the backup is cut short.
     *
     * @param keptFromS as in {@link History}, but read after the last window: one that expired meanwhile is missing,
     *     and must not pass for empty
     */
    record End(long windows, Map<Long, Long> keptFromS) implements BackupRecord {
        public End {
            keptFromS = Map.copyOf(keptFromS);
        }
    }
}
