package dev.switchyard.connectors.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.junit.jupiter.api.Test;

class ExportCommandTest {
    @Test
    void theRestOfAShortWriteIsNotDropped() throws IOException {
        ByteArrayOutputStream disk = new ByteArrayOutputStream();
        WritableByteChannel aByteAtATime = new WritableByteChannel() {
            @Override
            public int write(ByteBuffer bytes) {
                disk.write(bytes.get());
                return 1;
            }

            @Override
            public boolean isOpen() {
                return true;
            }

            @Override
            public void close() {}
        };

        try (Writer writer = ExportCommand.writerTo(aByteAtATime)) {
            writer.write("Müller,1500\n");
        }

        assertThat(disk.toString(UTF_8)).isEqualTo("Müller,1500\n");
    }
}
