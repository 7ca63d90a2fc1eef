package dev.switchyard.server.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class SmallGzipTest {
    private static final Bytes TEXT = Bytes.utf8("{\"id\":\"17\"}\n".repeat(40));

    private final SmallGzip gzip = new SmallGzip();

    @Test
    void aDamagedBodyIsPassedOnOrReadExactlyAndSpoilsNoLaterOne() throws IOException {
        byte[] sound = gzip(TEXT);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            Bytes read = gzip.inflate(Bytes.of(damaged));
            assertThat(read == null ? TEXT.copy() : read.copy()).isEqualTo(TEXT.copy());
            assertThat(gzip.inflate(new Bytes(sound, 0, bit / 8))).isNull();
            assertThat(gzip.inflate(Bytes.of(sound)).copy()).isEqualTo(TEXT.copy());
        }
    }

    @Test
    void twoEqualMembersAreNotTakenForOne() throws IOException {
        Bytes member = Bytes.of(gzip(TEXT));
        assertThat(gzip.inflate(new Encoder().putRaw(member).putRaw(member).bytes()))
                .isNull();
    }

    private static byte[] gzip(Bytes text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.copy());
        }
        return bytes.toByteArray();
    }
}
