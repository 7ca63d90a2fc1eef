package dev.switchyard.server.api.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.transport.ByteBudget;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Renders one request's verdicts. Nearly all are one of a few texts, which are copied instead of serialized. */
final class VerdictWriter {
    private static final Bytes OPEN = Bytes.of("{\"results\":[".getBytes(UTF_8));
    private static final Bytes DUPLICATE = Json.encode(new Result("duplicate", null, null, null));
    private static final Bytes ADJUSTED = Json.encode(new Result("adjusted", null, null, null));
    private static final int USUAL_BYTES = 58;

    /** So many accepted events in a row are copied at once. */
    private static final int LONGEST_ROW = 64;

    /** A shorter reply fits in a packet or two, and is not worth its sender's inflating. */
    private static final int LEAST_GZIPPED_EVENTS = 50;

    private static final int SHORTEST_DEFLATED_ROW = 8;

    private static final int VERDICTS = Verdict.values().length;

    /** A reply is nearly always written at once, so one buffer for each thread serves them all, and stays in its cache. */
    private static final ThreadLocal<@Nullable Encoder> SPARE = new ThreadLocal<>();

    private static final int MAX_SPARE_BYTES = 1 << 20;

    private final Texts texts;
    private final int count;
    private final SortedMap<Integer, String> problems;
    private final NodeMetrics metrics;
    private final ByteBudget room;
    private Bytes unknown = Bytes.EMPTY;
    private @Nullable String unknownDetail;
    private @Nullable GzippedReply gzipped;

    private record Result(
            String status,
            @Nullable Instant loggedAt,
            @Nullable String reason,
            @Nullable String detail,
            @Nullable Boolean mayHaveCounted) {
        Result(String status, @Nullable Instant loggedAt, @Nullable String reason, @Nullable String detail) {
            this(status, loggedAt, reason, detail, null);
        }
    }

    private record Stored(String status, Instant loggedBy) {}

    /** One result, for rows of it. */
    private static final class Accepted {
        final long loggedAtS;

        /** {@link #LONGEST_ROW} times, each with a comma after it. */
        private final byte[] repeated;

        /** By a row's length, without its last comma. Races are harmless. */
        private final @Nullable Bytes[] deflated = new Bytes[LONGEST_ROW + 1];

        Accepted(long loggedAtS, Bytes one) {
            this.loggedAtS = loggedAtS;
            repeated = (new String(one.copy(), UTF_8) + ",").repeat(LONGEST_ROW).getBytes(UTF_8);
        }

        void put(int events, Encoder out, @Nullable GzippedReply gzipped) {
            int length = repeated.length / LONGEST_ROW * events;
            if (gzipped != null && events >= SHORTEST_DEFLATED_ROW) {
                Bytes known = deflated[events];
                if (known == null) {
                    known = GzippedReply.deflate(repeated, length - 1);
                    deflated[events] = known;
                }
                gzipped.note(out.size(), length - 1, known);
            }
            out.putRaw(repeated, 0, length);
        }
    }

    /** The texts that all of a node's requests share. */
    static final class Texts {
        private final Bytes tooLate;
        private final Bytes mayHaveCounted;
        private final Bytes tooEarly;
        /** By the verdict and the parity of the second: the partitions of one batch are often a tick apart. Races are harmless. */
        private final @Nullable Accepted[] accepted = new Accepted[4];

        Texts(Settings settings) {
            String late = "the time is over " + Durations.format(settings.latenessS()) + " behind log time";
            tooLate = refused("too_late", late);
            mayHaveCounted = Json.encode(
                    new Result("refused", null, "too_late", late + ", and identities that old are forgotten", true));
            tooEarly = refused(
                    "too_early", "the time is over " + Durations.format(settings.maxFutureS()) + " ahead of log time");
        }

        private Accepted accepted(boolean stored, long loggedAtS) {
            int slot = (int) (loggedAtS & 1) + (stored ? 2 : 0);
            Accepted known = accepted[slot];
            if (known == null || known.loggedAtS != loggedAtS) {
                Instant time = Instant.ofEpochSecond(loggedAtS);
                Bytes one = Json.encode(stored ? new Stored("stored", time) : new Result("accepted", time, null, null));
                known = new Accepted(loggedAtS, one);
                accepted[slot] = known;
            }
            return known;
        }
    }

    /**
     * @param problems the events that were invalid before they reached the gateway, by their place in the request
     * @param room that of requests, where a reply counts until it is written: its sender may never read it
     */
    VerdictWriter(Texts texts, int count, SortedMap<Integer, String> problems, NodeMetrics metrics, ByteBudget room) {
        this.room = room;
        this.texts = texts;
        this.count = count;
        this.problems = problems;
        this.metrics = metrics;
    }

    /** Gzips a long reply, if the request's headers allow it. */
    VerdictWriter answering(HttpHeaders request) {
        gzipped = count >= LEAST_GZIPPED_EVENTS && GzippedReply.isAccepted(request) ? new GzippedReply() : null;
        return this;
    }

    /** @param judged the gateway's answer for the valid events; null if there were none */
    Response write(@Nullable BatchResult judged) {
        Encoder out = borrow().putRaw(OPEN);
        int[] counts = new int[VERDICTS];
        int valid = 0;
        int undecodable = 0;
        for (Map.Entry<Integer, String> problem : problems.entrySet()) {
            int validBefore = problem.getKey() - undecodable++;
            putJudged(judged, valid, validBefore, counts, out);
            valid = validBefore;
            out.putRaw(refused("invalid", problem.getValue())).putByte(',');
        }
        putJudged(judged, valid, count - undecodable, counts, out);
        counts[Verdict.INVALID.code()] += undecodable;
        out.truncate(out.size() - Math.min(1, count));
        metrics.countHttpEvents(counts, problems.size());
        Bytes body = out.putByte(']').putByte('}').bytes();
        int status = status(counts, judged);
        Map<String, String> headers =
                status == 202 ? Map.of("Preference-Applied", Preferences.RESPOND_ASYNC) : Map.of();
        if (gzipped == null || !gzipped.isWorthIt()) {
            return held(status, body, headers, () -> giveBack(out));
        }
        Response reply = held(status, gzipped.of(body), headers, () -> {});
        giveBack(out);
        return reply.withHeader("Content-Encoding", "gzip");
    }

    private Response held(int status, Bytes body, Map<String, String> headers, Runnable written) {
        int heldBytes = body.array().length;
        room.takeAnyway(heldBytes);
        return new Response(status, Response.JSON, body, headers, null, () -> {
            room.give(heldBytes);
            written.run();
        });
    }

    private void putJudged(@Nullable BatchResult judged, int from, int until, int[] counts, Encoder out) {
        for (int event = from; judged != null && event < until; ) {
            Verdict verdict = judged.verdict(event);
            int row = 1;
            if (verdict == Verdict.ACCEPTED || verdict == Verdict.STORED) {
                row = acceptedTogether(judged, event, Math.min(until, event + LONGEST_ROW));
                texts.accepted(verdict == Verdict.STORED, judged.loggedAtS(event))
                        .put(row, out, gzipped);
            } else {
                out.putRaw(notAccepted(judged, event)).putByte(',');
            }
            counts[verdict.code()] += row;
            event += row;
        }
    }

    private static int acceptedTogether(BatchResult judged, int first, int until) {
        long loggedAtS = judged.loggedAtS(first);
        Verdict verdict = judged.verdict(first);
        int end = first + 1;
        while (end < until && judged.verdict(end) == verdict && judged.loggedAtS(end) == loggedAtS) {
            end++;
        }
        return end - first;
    }

    private Encoder borrow() {
        Encoder spare = SPARE.get();
        SPARE.set(null);
        return spare == null ? new Encoder(count * USUAL_BYTES + 32) : spare;
    }

    private static void giveBack(Encoder out) {
        if (out.array().length <= MAX_SPARE_BYTES) {
            out.truncate(0);
            SPARE.set(out);
        }
    }

    private Bytes notAccepted(BatchResult judged, int event) {
        return switch (judged.verdict(event)) {
            case ACCEPTED, STORED -> throw new IllegalArgumentException("the event was accepted");
            case DUPLICATE -> DUPLICATE;
            case ADJUSTED -> ADJUSTED;
            case TOO_LATE -> judged.mayHaveCounted(event) ? texts.mayHaveCounted : texts.tooLate;
            case TOO_EARLY -> texts.tooEarly;
            case INVALID -> refused("invalid", judged.problem(event));
            case UNKNOWN -> unknown(judged.problem(event));
        };
    }

    /** A request's unknown events nearly always share one cause. */
    private Bytes unknown(@Nullable String detail) {
        if (unknown.isEmpty() || !Objects.equals(detail, unknownDetail)) {
            unknownDetail = detail;
            unknown = Json.encode(new Result("unknown", null, null, detail));
        }
        return unknown;
    }

    private int status(int[] counts, @Nullable BatchResult judged) {
        if (counts[Verdict.UNKNOWN.code()] > 0) {
            return judged != null && judged.overloaded() ? 429 : 503;
        }
        int counted =
                counts[Verdict.ACCEPTED.code()] + counts[Verdict.DUPLICATE.code()] + counts[Verdict.ADJUSTED.code()];
        int stored = counts[Verdict.STORED.code()];
        return counted + stored < count ? 422 : stored > 0 ? 202 : 200;
    }

    private static Bytes refused(String reason, @Nullable String detail) {
        return Json.encode(new Result("refused", null, reason, detail));
    }
}
