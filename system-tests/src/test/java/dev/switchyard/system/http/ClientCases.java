package dev.switchyard.system.http;

import static dev.switchyard.system.http.Caller.event;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Inputs that have given wrong bills in other metering systems. */
abstract class ClientCases {
    private final Caller client = Caller.operator();
    private final Caller reader = client.through(1);
    /** A window that has just ended, so that it turns final soon. */
    private final Instant time = Caller.now().minusSeconds(2);

    @Test
    void identitiesThatDifferInAnyPartEachCount() {
        Caller.Reply reply = client.send(
                event("ids", "a", "calls", "1", time, "1"),
                event("ids-2", "a", "calls", "1", time, "1"),
                event("ids", "b", "calls", "1", time, "1"),
                event("ids", "a", "bytes", "1", time, "1"),
                event("ids", "a-b", "calls", "c", time, "1"),
                event("ids", "a", "calls", "b-c", time, "1"));

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reader.totals("ids", time)).containsExactly("bytes 1 1", "calls 4 4");
        assertThat(reader.totals("ids-2", time)).containsExactly("calls 1 1");
    }

    @Test
    void eachResultOfAMixedBatchSentTwiceMatchesWhatWasCounted() {
        String[] batch = {
            event("mixed", "s", "calls", "1", time, "1"),
            event("mixed", time, "\"NaN\""),
            event("mixed", "s", "calls", "1", time.plusSeconds(1), "10"),
            event("mixed", time.plusSeconds(7200), "100"),
            event("mixed", Instant.EPOCH, "1000"),
            event("mixed", time, "10000")
        };

        Caller.Reply first = client.send(batch);
        Caller.Reply second = client.through(2).send(batch);

        assertThat(first.status()).isEqualTo(422);
        assertThat(first.verdicts())
                .containsExactly("accepted", "invalid", "duplicate", "too_early", "too_late", "accepted");
        assertThat(second.verdicts())
                .containsExactly("duplicate", "invalid", "duplicate", "too_early", "too_late", "duplicate");
        assertThat(reader.totals("mixed", time)).containsExactly("calls 2 10001");
    }

    @Test
    void anInstantHasOneWindowWhateverItsOffsetAndItsLastNanosecondStaysInIt() {
        client.send(
                event("times", time.minusNanos(1), "1"),
                event("times", time, "10"),
                event(
                        "times",
                        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.of("+05:30"))),
                        "100"),
                event(
                        "times",
                        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.of("-08:00"))),
                        "1000"));

        assertThat(reader.totals("times", time.minusSeconds(2))).containsExactly("calls 1 1");
        assertThat(reader.totals("times", time)).containsExactly("calls 3 1110");
    }

    @Test
    void sumsAreExact() {
        Map<String, List<String>> values = Map.of(
                "a", List.of("0.1", "0.2"),
                "b", List.of("9007199254740992", "1"),
                "c", List.of("9223372036854775807", "9223372036854775807", "2"),
                "d", List.of("1e3"),
                "e", List.of("0.30000000000000004", "\"-1e-38\""));
        values.forEach((meter, each) -> client.send(IntStream.range(0, each.size())
                .mapToObj(i -> event("sums", "s", meter, "id-" + i, time, each.get(i)))
                .toArray(String[]::new)));

        assertThat(reader.totals("sums", time))
                .containsExactly(
                        "a 2 0.3",
                        "b 2 9007199254740993",
                        "c 3 18446744073709551616",
                        "d 1 1000",
                        "e 2 0.30000000000000003999999999999999999999");
    }

    @Test
    void timesAndValuesThatMeanNothingAreRefusedWithTheirCause() {
        Caller.Reply reply = client.send(
                event("bad", time.toString().replace("Z", ""), "1"),
                event("bad", time, "1").replace("\"" + time + "\"", "1799057159"),
                event("bad", time, "\"Infinity\""),
                event("bad", time, "1e400"),
                event("bad", time, "1e999999999"));

        assertThat(reply.verdicts()).hasSize(5).containsOnly("invalid");
        assertThat(reply.body())
                .containsSubsequence("no offset", "bare number", "not a decimal", "38 digits", "38 digits");
    }

    @Test
    void ordinarySpellingsGiveTheSameTotals() throws IOException {
        String tenant = "café & 100%/é";
        Supplier<String> one = () -> event(tenant, time, "1");
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(zipped)) {
            out.write(one.get().getBytes(UTF_8));
        }

        client.post("/v1/events", "application/x-ndjson", "\uFEFF" + one.get() + "\r\n\r\n" + one.get() + "\r\n");
        client.post("/v1/events", "Application/CloudEvents+JSON; charset=\"UTF-8\"", one.get());
        client.post(
                "/v1/events", "application/json", event(tenant, time.toString().toLowerCase(Locale.ROOT), "\"1.0\""));
        client.call("POST", "/v1/events", Map.of("Content-Encoding", "gzip"), zipped.toByteArray());
        client.call(
                "POST",
                "/v1/events",
                Map.of("Content-Type", "application/json;charset=ISO-8859-1"),
                one.get().getBytes(UTF_8));

        assertThat(reader.totals(tenant, time)).containsExactly("calls 6 6");
    }
}
