package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipeTest {
    @Test
    void bodiesArriveWholeAndInOrderHoweverFarTheReaderLags(@TempDir Path folder) throws IOException {
        PipedInputStream wire = new PipedInputStream(8 * SharedBuffer.BYTES);
        Pipe node = new Pipe(InputStream.nullInputStream(), new PipedOutputStream(wire));
        Pipe worker = new Pipe(wire, OutputStream.nullOutputStream());
        worker.receiveThrough(SharedBuffer.create(folder.resolve("buffer")));
        node.sendThrough(SharedBuffer.adopt(folder.resolve("buffer")));
        assertThat(folder).isEmptyDirectory();

        SplittableRandom random = new SplittableRandom(1);
        Queue<byte[]> unread = new ArrayDeque<>();
        int shared = 0;
        for (int i = 0; i < 100; i++) {
            byte[] body = new byte[i % 10 == 0 ? SharedBuffer.BYTES : random.nextInt(SharedBuffer.BYTES / 2)];
            random.nextBytes(body);
            int before = wire.available();
            node.write(new Message(Kind.ENTRY, 1, i, Bytes.of(body)), true);
            shared += wire.available() - before < body.length ? 1 : 0;
            unread.add(body);
            for (int lag = random.nextInt(5); unread.size() > lag; ) {
                assertThat(Arrays.mismatch(worker.read().body().array(), unread.remove()))
                        .isEqualTo(-1);
            }
        }
        assertThat(shared).as("bodies that passed the pipe by").isBetween(20, 90);
    }
}
