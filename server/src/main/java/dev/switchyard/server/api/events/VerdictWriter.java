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

    private record Accepted(long loggedAtS, Bytes json) {}

    /** The texts that all of a node's requests share. */
    static final class Texts {
        private final Bytes tooLate;
        private final Bytes mayHaveCounted;
        private final Bytes tooEarly;
        /** By the parity of the second: the partitions of one batch are often a tick apart. Races are harmless. */
        private final @Nullable Accepted[] accepted = new Accepted[2];

        Texts(Settings settings) {
            String late = "the time is over " + Durations.format(settings.latenessS()) + " behind log time";
            tooLate = refused("too_late", late);
            mayHaveCounted = Json.encode(
                    new Result("refused", null, "too_late", late + ", and identities that old are forgotten", true));
            tooEarly = refused(
                    "too_early", "the time is over " + Durations.format(settings.maxFutureS()) + " ahead of log time");
        }

        private Bytes accepted(long loggedAtS) {
            int slot = (int) (loggedAtS & 1);
            Accepted known = accepted[slot];
            if (known == null || known.loggedAtS() != loggedAtS) {
                known = new Accepted(
                        loggedAtS, Json.encode(new Result("accepted", Instant.ofEpochSecond(loggedAtS), null, null)));
                accepted[slot] = known;
            }
            return known.json();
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

    /** @param judged the gateway's answer for the valid events; null if there were none */
    Response write(@Nullable BatchResult judged) {
        Encoder out = borrow().putRaw(OPEN);
        int[] counts = new int[VERDICTS];
        int valid = 0;
        for (int event = 0; event < count; event++) {
            if (event > 0) {
                out.putByte(',');
            }
            String problem = problems.isEmpty() ? null : problems.get(event);
            if (problem != null || judged == null) {
                counts[Verdict.INVALID.code()]++;
                out.putRaw(refused("invalid", problem));
            } else {
                Verdict verdict = judged.verdict(valid);
                counts[verdict.code()]++;
                out.putRaw(
                        verdict == Verdict.ACCEPTED ? texts.accepted(judged.loggedAtS(valid)) : result(judged, valid));
                valid++;
            }
        }
        metrics.countHttpEvents(counts, problems.size());
        Bytes body = out.putByte(']').putByte('}').bytes();
        int heldBytes = out.array().length;
        room.takeAnyway(heldBytes);
        return new Response(status(counts, judged), Response.JSON, body, Map.of(), null, () -> {
            room.give(heldBytes);
            giveBack(out);
        });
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

    private Bytes result(BatchResult judged, int event) {
        return switch (judged.verdict(event)) {
            case ACCEPTED -> texts.accepted(judged.loggedAtS(event));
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
        return counted == count ? 200 : 422;
    }

    private static Bytes refused(String reason, @Nullable String detail) {
        return Json.encode(new Result("refused", null, reason, detail));
    }
}
