package dev.switchyard.chaos.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.Changes;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a record: something that a client asked, and what it was told. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "entry")
@JsonSubTypes({
    @JsonSubTypes.Type(Entry.Start.class),
    @JsonSubTypes.Type(Entry.Scale.class),
    @JsonSubTypes.Type(Entry.Send.class),
    @JsonSubTypes.Type(Entry.Backfill.class),
    @JsonSubTypes.Type(Entry.AdjustmentsRead.class),
    @JsonSubTypes.Type(Entry.RefusalsRead.class),
    @JsonSubTypes.Type(Entry.Read.class),
    @JsonSubTypes.Type(Entry.UsageRead.class),
    @JsonSubTypes.Type(Entry.OwnersRead.class),
    @JsonSubTypes.Type(Entry.StatusRead.class),
    @JsonSubTypes.Type(Entry.FeedRead.class),
    @JsonSubTypes.Type(Entry.Order.class),
    @JsonSubTypes.Type(Entry.Restate.class),
    @JsonSubTypes.Type(Entry.Surprise.class),
    @JsonSubTypes.Type(Entry.Fault.class),
    @JsonSubTypes.Type(Entry.Bearable.class),
    @JsonSubTypes.Type(Entry.End.class)
})
public sealed interface Entry {
    int FORMAT = 6;

    int FIRST_FORMAT_WITH_FEED = 2;

    int FIRST_FORMAT_WITH_LONG_MEMORY = 3;

    int FIRST_FORMAT_WITH_REFUSALS = 4;
    int FIRST_FORMAT_WITH_LEVELS = 5;

    /**
     * When a call began and ended, in Unix microseconds on the recorder's one monotonic clock. So if one call's end is
     * before another's begin, it really was.
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Span(long beginUs, long endUs) {
        public long beginS() {
            return beginUs / 1_000_000;
        }

        public long endS() {
            return endUs / 1_000_000;
        }
    }

    /** The first line. Only these tenants' rows are recorded. */
    record Start(int format, long atUs, long seed, Settings settings, List<String> tenants) implements Entry {}

    /**
     * What a version multiplies values by. It is written before the version is deployed.
     *
     * @param subtle whether it gets a few events wrong until the guard repairs it
     */
    record Scale(String version, BigDecimal factor, boolean subtle) implements Entry {
        public Scale(String version, BigDecimal factor) {
            this(version, factor, false);
        }
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Identity(String tenant, String meter, String source, String id) {
        /** How the ids start of the few events that a subtle version may get wrong. */
        public static final String MARKED = "marked-";
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Event(Identity identity, Instant time, BigDecimal value) {}

    /**
     * @param loggedAtS 0 unless it was accepted
     * @param resent whether the Java client made an earlier attempt of its own that got no answer
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Attempt(Event event, Verdict verdict, long loggedAtS, boolean resent, boolean mayHaveCounted) {
        public Attempt(Event event, Verdict verdict, long loggedAtS, boolean resent) {
            this(event, verdict, loggedAtS, resent, false);
        }
    }

    /** @param httpStatus 0 if no reply came, or the Java client was used */
    record Send(Span span, String via, int httpStatus, List<Attempt> attempts) implements Entry {
        public static final String JAVA_CLIENT = "client";
    }

    record Backfill(Span span, List<Attempt> attempts) implements Entry {}

    record AdjustmentsRead(Span span, int node, Adjustments reply) implements Entry {}

    /** The recorded tenants' events in both lists, each read to its end with at most one node missing. */
    record RefusalsRead(Span span, int node, List<Identity> late, List<Identity> early) implements Entry {}

    /** @param tenant null for all tenants */
    record Read(
            Span span,
            int node,
            Window window,
            @Nullable String tenant,
            boolean isFinal,
            long version,
            boolean sealed,
            long asOfS,
            List<Row> rows)
            implements Entry {}

    record UsageRead(Span span, int node, String tenant, Window first, int windows, Usage reply) implements Entry {}

    /**
     * @param buckets each version's, as the words of a bit set; empty if the window is unopened
     * @param listed how many buckets the reply listed, repeats included
     */
    record OwnersRead(Span span, int node, Window window, long epoch, Map<String, List<Long>> buckets, int listed)
            implements Entry {
        public boolean fixed() {
            return listed > 0;
        }

        public BitSet bucketsOf(String version) {
            return BitSet.valueOf(buckets.getOrDefault(version, List.of()).stream()
                    .mapToLong(Long::longValue)
                    .toArray());
        }
    }

    /**
     * @param leaders by group
     * @param rememberedSinceS as the cluster says. It helps to explain a double count, and excuses none.
     */
    record StatusRead(
            Span span,
            int node,
            long logTimeS,
            boolean degraded,
            boolean caughtUp,
            Map<String, String> leaders,
            long rememberedSinceS)
            implements Entry {}

    record FeedRead(Span span, int node, long after, Changes reply) implements Entry {}

    enum Result {
        DONE,
        REFUSED,
        UNKNOWN
    }

    /** @param epoch 0 unless the reply named one */
    record Order(Span span, Command command, Result result, long epoch, long effectiveFromS, String message)
            implements Entry {}

    /** @param windows one of the largest, with all the smaller ones in it */
    record Restate(Span span, Window windows, String version, Result result, String message) implements Entry {}

    /** Something that failed in a way that no fault excuses. */
    record Surprise(Span span, int node, String message) implements Entry {}

    record Fault(Span span, String what) implements Entry {}

    /** A fault through which work must go on. No other fault and no broken job held anything up meanwhile. */
    record Bearable(Span span, String what) implements Entry {}

    /** The last line: every fault was over, and the cluster has had its time to seal these windows. */
    record End(long fromS, long toS) implements Entry {}
}
