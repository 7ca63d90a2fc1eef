package dev.switchyard.server.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class BodyGlanceTest {
    private static final String EVENTS =
            "[{\"subject\":\"a\"}, {\"data\": \"" + "x".repeat(100_000) + "\", \"subject\" :\n \"b\"}]";

    private final HttpHeaders headers = new DefaultHttpHeaders();

    @Test
    void tenantsAreFoundPastSpacesAndLargeData() {
        assertThat(BodyGlance.firstTenants(headers, Bytes.utf8(EVENTS))).containsExactly("a", "b");
    }

    @Test
    void gzipHidesNeitherTheTenantsNorTheWork() throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(Bytes.utf8(EVENTS).copy());
        }
        Bytes sent = Bytes.of(packed.toByteArray());
        headers.set("Content-Encoding", "gzip");

        assertThat(BodyGlance.firstTenants(headers, sent)).containsExactly("a", "b");
        assertThat(BodyGlance.work(headers, sent)).isGreaterThan(EVENTS.length());
        assertThat(BodyGlance.firstTenants(headers, Bytes.utf8(EVENTS))).isEmpty();
    }

    @Test
    void inBinaryModeTheHeaderNamesTheTenant() {
        headers.set("ce-subject", "c");

        assertThat(BodyGlance.firstTenants(headers, Bytes.utf8(EVENTS))).containsExactly("c");
    }
}
