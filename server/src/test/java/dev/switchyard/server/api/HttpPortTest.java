package dev.switchyard.server.api;

import static dev.switchyard.server.api.RawClient.head;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.Totals;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.api.RawClient.Reply;
import dev.switchyard.server.http.HttpLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** HTTP itself, and the limits that keep a node's memory bounded. */
class HttpPortTest {
    static final String EVENT =
            "{\"id\":\"1\",\"source\":\"s\",\"subject\":\"t\",\"type\":\"m\",\"time\":\"2027-01-04T10:05:59Z\"}";
    private static final String POST = "POST /v1/events";
    private static final int MIB = 1024 * 1024;

    @AutoClose
    private final FakeNode node =
            new FakeNode(new HttpLimits(Duration.ofMinutes(1), Duration.ofMinutes(1), 5000, 16 * MIB));

    @AutoClose
    private final RawClient client = new RawClient(node.port);

    HttpPortTest() throws IOException {}

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        CompletableFuture<BatchResult> slow = new CompletableFuture<>();
        node.answers.put("submit", call -> slow);
        client.send(head(POST, "Content-Length: " + EVENT.length())
                + EVENT
                + head("GET /healthz").repeat(200)
                + head("GET /nothing"));
        slow.completeOnTimeout(new FakeNode.Judged(1, false, Verdict.DUPLICATE), 100, TimeUnit.MILLISECONDS);

        assertThat(client.read().body()).contains("duplicate");
        for (int i = 0; i < 200; i++) {
            assertThat(client.read().body()).contains("alive");
        }
        assertThat(client.read().status()).isEqualTo(404);
        assertThat(client.get("/readyz").status()).isEqualTo(200);
    }

    @Test
    void aNodeThatStallsTurnsBalancersAwayAndStillTakesEvents() throws IOException {
        node.stalls = true;
        assertThat(client.get("/readyz").status()).isEqualTo(503);
        assertThat(client.send(head(POST, "Content-Length: " + EVENT.length()) + EVENT)
                        .read()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aNodeThatStallsTellsSendersThatItIsFull() throws IOException {
        node.stalls = true;
        assertThat(client.post("/v1/events", EVENT).headers().get("server-timing"))
                .endsWith(", busy;desc=100");
    }

    @Test
    void otherCallsAreAnsweredWhileSendersKeepTheIngestThreadsBusy() throws IOException {
        String post = head(POST, "Content-Length: " + EVENT.length()) + EVENT;
        assertThat(client.send(post).read().status()).isEqualTo(200);
        CompletableFuture<Boolean> decodedFrom = new CompletableFuture<>();
        node.answers.put("authenticate", call -> {
            decodedFrom.complete(node.senders.first().inEventLoop());
            return new Grant("operator", Grant.Role.OPERATE, null);
        });
        assertThat(client.send(post).read().status()).isEqualTo(200);
        assertThat(decodedFrom)
                .as("a sender's second request is read on an ingest thread")
                .isCompletedWithValue(true);

        CompletableFuture<Void> busy = new CompletableFuture<>();
        node.senders.first().execute(busy::join);
        try (RawClient operator = new RawClient(node.port)) {
            assertThat(operator.get("/healthz").status()).isEqualTo(200);
        } finally {
            busy.complete(null);
        }
    }

    @Test
    void aRushOfNewSendersWaitsForTheIngestThreadsAndKeepsNobodyElseWaiting() throws IOException {
        CompletableFuture<Void> busy = new CompletableFuture<>();
        node.senders.first().execute(busy::join);
        node.answers.put("submit", call -> {
            busy.join();
            return CompletableFuture.completedFuture(new FakeNode.Judged(1, false, Verdict.ACCEPTED));
        });
        List<RawClient> senders = new ArrayList<>();
        try {
            while (senders.size() < 32) {
                senders.add(new RawClient(node.port).send(head(POST, "Content-Length: " + EVENT.length()) + EVENT));
            }
            try (RawClient operator = new RawClient(node.port)) {
                assertThat(operator.get("/healthz").status()).isEqualTo(200);
            }
        } finally {
            busy.complete(null);
        }
        for (RawClient sender : senders) {
            try (sender) {
                assertThat(sender.read().status()).isEqualTo(200);
            }
        }
    }

    /**
     * With TLS, each costs a handshake, and another when it gives up waiting. The answer to {@code /healthz} shows that it was
     * taken up.
     */
    @Test
    @ExpectedToFail(
            value = "a node takes up every sender of a rush, though it has answered none",
            withExceptions = AssertionError.class)
    void aNodeTakesUpSendersOnlyAsFastAsItAnswersThem() throws IOException {
        CompletableFuture<Void> busy = new CompletableFuture<>();
        node.senders.first().execute(busy::join);
        node.answers.put("submit", call -> {
            busy.join();
            return CompletableFuture.completedFuture(new FakeNode.Judged(1, false, Verdict.ACCEPTED));
        });
        List<RawClient> senders = new ArrayList<>();
        try {
            while (senders.size() < 300) {
                RawClient sender = new RawClient(node.port);
                senders.add(sender);
                if (sender.get("/healthz").status() != 200) {
                    throw new IOException("the node is not healthy");
                }
                sender.send(head(POST, "Content-Length: " + EVENT.length()) + EVENT);
            }
            fail("every sender was taken up");
        } catch (SocketTimeoutException leftWaiting) {
            assertThat(senders).hasSizeGreaterThan(1);
        } finally {
            busy.complete(null);
            for (RawClient sender : senders) {
                sender.close();
            }
        }
    }

    @Test
    void aBodyIsInvitedOnlyIfItWillBeRead() throws IOException {
        assertThat(client.send(head(POST, "Expect: 100-continue", "Content-Length: " + EVENT.length()))
                        .read()
                        .status())
                .isEqualTo(100);
        assertThat(client.send(EVENT).read().status()).isEqualTo(200);

        assertThat(client.send(head(POST, "Expect: 100-continue", "Content-Length: " + 17 * MIB))
                        .read()
                        .status())
                .isEqualTo(413);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void aChunkedBodyIsReadAndHasTheSameLimit() throws IOException {
        String chunked = head(POST, "Transfer-Encoding: chunked");
        assertThat(client.send(chunked + chunk(EVENT.substring(0, 9)) + chunk(EVENT.substring(9)) + chunk(""))
                        .read()
                        .status())
                .isEqualTo(200);
        assertThat(client.send(chunked + chunk(" ".repeat(MIB)).repeat(17) + chunk(""))
                        .read()
                        .status())
                .isEqualTo(413);
        assertThat(client.post("/v1/events", padded(16 * MIB)).status()).isEqualTo(200);
    }

    @Test
    void theSizeLimitAppliesAfterInflation() throws IOException {
        assertThat(client.post("/v1/events", gzip(padded(16 * MIB)), "Content-Encoding: gzip")
                        .status())
                .isEqualTo(200);
        assertThat(client.post("/v1/events", gzip(padded(16 * MIB + 1)), "Content-Encoding: gzip")
                        .status())
                .isEqualTo(413);
        assertThat(client.post("/v1/events", EVENT, "Content-Encoding: gzip").body())
                .contains("not valid gzip");
        assertThat(client.post("/v1/events", EVENT, "Content-Encoding: br").status())
                .isEqualTo(415);
    }

    @Test
    void whileIngestIsFullReadsAndRollbacksStillGetThrough() throws IOException {
        node.answer("execute", Outcome.done("rolled back", Map.of()));
        node.answer("owners", Optional.empty());
        try (RawClient hog = new RawClient(node.port)) {
            hog.send(head(POST, "Expect: 100-continue", "Content-Length: " + 16 * MIB))
                    .read();

            Reply refused = client.post("/v1/events", EVENT);
            assertThat(refused.status()).isEqualTo(429);
            assertThat(refused.headers()).containsKey("retry-after");
            assertThat(client.post("/v1/commands", "{\"command\":\"rollback\"}").status())
                    .isEqualTo(200);
            assertThat(client.get("/v1/windows/1m/2027-01-04T10:05:00Z/owners").status())
                    .isEqualTo(200);
        }
        while (client.post("/v1/events", EVENT).status() == 429) {
            Thread.onSpinWait(); // Until the node sees the connection close, and frees what it held.
        }
        assertThat(client.post("/v1/events", padded(16 * MIB)).status()).isEqualTo(200);
    }

    @Test
    void verdictsThatAreNotReadCountAsRequestsUntilTheyAreWritten() throws IOException {
        node.judgeAs(false, Verdict.TOO_LATE);
        String many = (EVENT + "\n").repeat(100_000);
        try (RawClient sleeper = new RawClient(node.port)) {
            assertThat(sleeper.send(head(POST, "Content-Length: " + many.length()) + many)
                            .readHead()
                            .status())
                    .isEqualTo(422);

            assertThat(client.post("/v1/events", many).status()).isEqualTo(429);
        }
        while (client.post("/v1/events", many).status() == 429) {
            Thread.onSpinWait(); // Until the node sees the connection close, and frees what it held.
        }
    }

    @Test
    void aNodeThatIsOutOfTouchCannotSayThatATokenIsUnknown() throws IOException {
        String request = head("GET /v1/status").replace("Bearer operator", "Bearer new");
        assertThat(client.send(request).read().status()).isEqualTo(401);

        node.answers.put("isInTouch", call -> false);

        assertThat(client.send(request).read().status()).isEqualTo(503);
    }

    @Test
    void aLargeReplyThatIsNotReadHoldsUpOnlyItsOwnTokensLargeReplies() throws IOException {
        Window window = new Window(60, 0);
        Totals rows = FakeNode.totals(
                IntStream.range(0, 400_000).mapToObj(i -> "tenant-with-a-long-name-" + i), BigDecimal.TEN);
        Selection firstBucket = new Selection(null, BucketSet.of(IntStream.of(0)));
        Totals few = FakeNode.totals(IntStream.range(0, 49).mapToObj(i -> "tenant-" + i), BigDecimal.TEN);
        WindowHeader header = new WindowHeader(window, 1, true, 960, 1, 1, List.of(), Map.of());
        node.serveWindows(
                wanted -> List.of(new WindowView(window, header, false, wanted.equals(firstBucket) ? few : rows)));
        assertThat(client.get("/v1/windows/" + window).json().get("totals")).hasSize(rows.size());

        try (RawClient sleeper = new RawClient(node.port)) {
            assertThat(sleeper.send(head("GET /v1/windows/" + window))
                            .readHead()
                            .status())
                    .isEqualTo(200);
            assertThat(client.get("/v1/windows/" + window).status()).isEqualTo(429);
            assertThat(client.get("/v1/windows/" + window + "?buckets=0-0")
                            .json()
                            .get("totals"))
                    .hasSize(49);
            assertThat(node.memory.limitsReached()).singleElement().asString().contains("replies", "'operator'");
            String another = head("GET /v1/windows/" + window).replace("Bearer operator", "Bearer operator-2");
            assertThat(client.send(another).read().json().get("totals").findValuesAsText("tenant"))
                    .hasSize(rows.size())
                    .isSorted();
        }
        while (node.files.count() > 0 || node.reads.room().taken() > 0) {
            Thread.onSpinWait(); // Until the node sees the connection close, and frees what it held.
        }
    }

    @Test
    void thousandsOfConnectionsAreServedAtOnce() throws IOException {
        List<RawClient> clients = new ArrayList<>();
        try {
            while (clients.size() < 2000) {
                clients.add(new RawClient(node.port).send(head(POST, "Content-Length: " + EVENT.length())));
            }
            for (RawClient each : clients) {
                assertThat(each.send(EVENT).read().status()).isEqualTo(200);
            }
        } finally {
            for (RawClient each : clients) {
                each.close();
            }
        }
    }

    @Test
    void idleAndStalledConnectionsAreClosed() throws IOException {
        Duration brief = Duration.ofMillis(200);
        try (FakeNode impatient = new FakeNode(new HttpLimits(brief, brief, 10, MIB))) {
            for (String sent : List.of("", "GET /heal", head(POST, "Content-Length: 10") + "{")) {
                try (RawClient silent = new RawClient(impatient.port)) {
                    assertThat(silent.send(sent).isClosedByServer()).isTrue();
                }
            }
            try (RawClient later = new RawClient(impatient.port)) {
                assertThat(later.get("/healthz").status()).isEqualTo(200);
            }
        }
    }

    @Test
    void headGetsNoBodyAndBrokenHttpGetsAProblem() throws IOException {
        assertThat(client.send(head("HEAD /healthz")).readHead().status()).isEqualTo(200);
        assertThat(client.get("/v1/events").headers()).containsEntry("allow", "POST");

        Reply broken = client.send(head(POST, "Content-Length: many")).read();
        assertThat(broken.status()).isEqualTo(400);
        assertThat(broken.headers()).containsEntry("content-type", "application/problem+json");
        assertThat(client.isClosedByServer()).isTrue();
    }

    private static String padded(int length) {
        return EVENT + " ".repeat(length - EVENT.length());
    }

    private static String chunk(String text) {
        return Integer.toHexString(text.length()) + "\r\n" + text + "\r\n";
    }

    @Test
    void everyGzipMemberCountsAndAnythingElseAfterOneIsAnError() throws IOException {
        String member = new String(gzip(EVENT + "\n"), ISO_8859_1);
        try (RawClient client = new RawClient(node.port)) {
            assertThat(client.post(
                                    "/v1/events",
                                    (member + "\n" + member + "\n").getBytes(ISO_8859_1),
                                    "Content-Encoding: gzip")
                            .json()
                            .findValuesAsText("status"))
                    .containsExactly("accepted", "accepted");
            assertThat(client.post("/v1/events", (member + EVENT).getBytes(ISO_8859_1), "Content-Encoding: gzip")
                            .body())
                    .contains("400", "not gzip follows", "no event was taken");
        }
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
