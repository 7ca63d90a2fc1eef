package dev.switchyard.system.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cloudevents.CloudEvent;
import io.cloudevents.core.builder.CloudEventBuilder;
import io.cloudevents.http.HttpMessageFactory;
import io.cloudevents.http.impl.HttpMessageWriter;
import io.cloudevents.jackson.JsonFormat;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Events as the official CloudEvents SDKs write them. */
abstract class SdkCases {
    private final Caller client = Caller.operator();

    @Test
    void theJavaSdkWorksInBothModes() {
        Instant time = Caller.now();
        for (String contentType : List.of("application/json", "application/octet-stream")) {
            send(writer -> writer.writeBinary(event(time, contentType)));
            send(writer -> writer.writeStructured(event(time, contentType), JsonFormat.CONTENT_TYPE));
        }

        assertThat(client.totals("java-sdk", time)).containsExactly("calls 4 6");
    }

    @Test
    void theJavaScriptSdkWorksInBothModes() throws Exception {
        Instant time = Caller.now().plusSeconds(2);

        Script.run(Caller.CLUSTER, "sdk.js", client.url(), "js-sdk", time);

        assertThat(client.totals("js-sdk", time)).containsExactly("calls 4 23");
    }

    private void send(Consumer<HttpMessageWriter> write) {
        Map<String, String> headers = new HashMap<>();
        write.accept(HttpMessageFactory.createWriter(
                headers::put,
                body -> assertThat(
                                client.call("POST", "/v1/events", headers, body).verdicts())
                        .containsExactly("accepted")));
    }

    private static CloudEvent event(Instant time, String contentType) {
        return CloudEventBuilder.v1()
                .withId(UUID.randomUUID().toString())
                .withSource(URI.create("/sdk/java"))
                .withSubject("java-sdk")
                .withType("calls")
                .withTime(time.atOffset(ZoneOffset.ofHours(2)))
                .withExtension("region", "eu")
                .withData(contentType, "{\"value\": 1.5}".getBytes(UTF_8))
                .build();
    }
}
