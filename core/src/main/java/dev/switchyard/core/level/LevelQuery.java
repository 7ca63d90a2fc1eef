package dev.switchyard.core.level;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a read of levels asks the ledger before it folds.
 *
 * @param checkpoints by bucket, the corrections that are in the one that it means to start from
 */
public record LevelQuery(Selection rows, List<Part> parts, Corrected wanted, Map<Integer, Corrected> checkpoints) {
    /** @param asSizeS larger than the windows' own where they stand in for an incomplete one */
    public record Part(WindowRun windows, long asSizeS) {
        public static Part of(WindowRun windows) {
            return new Part(windows, windows.sizeS());
        }
    }

    /**
     * @param sinceS no earlier window holds a level, though its adjustments may
     * @param rowsFromS the largest windows among the parts that start earlier hold none either
     * @param corrected as wanted, or as far as there are any
     * @param overtaken whether a later restatement than was wanted has changed who speaks for the windows
     * @param outdatedFromS by bucket, the earliest time at which other corrections apply than its checkpoint has
     * @param incomplete those among the parts' windows that may have to be read from smaller ones
     * @param unknown true if it is too early to say who speaks for them; otherwise null
     */
    public record Answer(
            long sinceS,
            long rowsFromS,
            Corrected corrected,
            boolean overtaken,
            Map<Integer, Long> outdatedFromS,
            List<Window> incomplete,
            List<Speaker> speakers,
            @Nullable Boolean unknown) {
        static final Answer UNKNOWN =
                new Answer(0, 0, new Corrected(0, 0), false, Map.of(), List.of(), List.of(), true);

        public Answer(
                long sinceS,
                long rowsFromS,
                Corrected corrected,
                boolean overtaken,
                Map<Integer, Long> outdatedFromS,
                List<Window> incomplete,
                List<Speaker> speakers) {
            this(sinceS, rowsFromS, corrected, overtaken, outdatedFromS, incomplete, speakers, null);
        }
    }

    public static BucketSet bucketsOf(Selection rows) {
        String tenant = rows.tenant();
        BucketSet wanted = Objects.requireNonNullElse(rows.buckets(), BucketSet.ALL);
        return tenant == null ? wanted : wanted.intersection(BucketSet.of(IntStream.of(Partitioner.bucket(tenant))));
    }
}
