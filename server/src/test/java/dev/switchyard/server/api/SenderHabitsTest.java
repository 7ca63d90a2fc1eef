package dev.switchyard.server.api;

import static dev.switchyard.server.api.HttpPortTest.EVENT;
import static dev.switchyard.server.api.RawClient.head;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.api.RawClient.Reply;
import dev.switchyard.server.http.HttpLimits;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests as libraries, proxies and shell tools really send them. */
class SenderHabitsTest {
    private static final String PATH = "/v1/events";
    private static final String POST = head("POST " + PATH, "Content-Length: " + EVENT.length()) + EVENT;
    private static final String ATTRIBUTES =
            "ce-id: 1\r\nce-source: s\r\nce-subject: t\r\nce-type: m\r\nce-time: 2027-01-04T10:05:59Z";

    @AutoClose
    private final FakeNode node =
            new FakeNode(new HttpLimits(Duration.ofMinutes(1), Duration.ofMinutes(1), 5000, 16 << 20));

    @AutoClose
    private final RawClient client = new RawClient(node.port);

    SenderHabitsTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"application/json", "application/x-ndjson"})
    void jsonIsUtf8WhateverCharsetItsLabelNames(String type) throws IOException {
        String label = "Content-Type: " + type + "; charset=ISO-8859-1";

        assertThat(client.post(PATH, "{\"specversion\":\"Müller\"}", label).body())
                .contains("'Müller'");
        Reply latin = client.post(PATH, EVENT.replace("\"t\"", "\"Müller\"").getBytes(ISO_8859_1), label);
        assertThat(latin.status()).isEqualTo(422);
        assertThat(latin.body()).contains("not valid UTF-8");
        for (Charset charset : List.of(UTF_16, UTF_16LE)) {
            Reply wide = client.post(PATH, EVENT.getBytes(charset), "Content-Type: " + type + "; charset=" + charset);
            assertThat(wide.status()).isEqualTo(415);
            assertThat(wide.body()).contains("UTF-8");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Encoding: identity\r\nContent-Encoding: br",
                "Content-Encoding: gzip\r\nContent-Encoding: gzip",
                "Content-Transfer-Encoding: base64",
                "Transfer-Encoding: gzip, chunked",
                "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked"
            })
    void aCodingThatIsNotUndoneIsRefused(String coding) throws IOException {
        String request = coding.startsWith("Transfer")
                ? head("POST " + PATH, ATTRIBUTES, coding) + "5\r\ncoded\r\n0\r\n\r\n"
                : head("POST " + PATH, ATTRIBUTES, coding, "Content-Length: 5") + "coded";

        assertThat(client.send(request).read().status()).isEqualTo(415);
    }

    @Test
    void aSenderThatShutsItsSideStillGetsEveryVerdict() throws IOException {
        node.answers.put(
                "submit",
                call -> new CompletableFuture<BatchResult>()
                        .completeOnTimeout(
                                new FakeNode.Judged(1, false, Verdict.ACCEPTED), 100, TimeUnit.MILLISECONDS));
        for (int requests = 0; requests <= 3; requests++) {
            try (RawClient sender = new RawClient(node.port)) {
                sender.send(POST.repeat(requests)).shutOutput();

                for (int reply = 0; reply < requests; reply++) {
                    assertThat(sender.read().body()).contains("accepted");
                }
                assertThat(sender.isClosedByServer()).isTrue();
            }
        }
    }

    @Test
    void aRequestThatEndsWithItsSendersSideTakesNoEvent() throws IOException {
        client.send(head("POST " + PATH, "Content-Length: " + 2 * EVENT.length()) + EVENT)
                .shutOutput();

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void aWholeUrlIsATarget() throws IOException {
        assertThat(client.post("http://node:7400" + PATH, EVENT).status()).isEqualTo(200);
        assertThat(client.get("HTTPS://[::1]/healthz?from=http://a/b").body()).contains("alive");
        assertThat(client.get("http://node?a=/healthz").body()).doesNotContain("alive");
        assertThat(client.get("/http://node/healthz").status()).isEqualTo(404);
    }
}
