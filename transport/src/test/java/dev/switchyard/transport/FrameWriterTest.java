package dev.switchyard.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
    private static final int TAG = 7;

    private final Network network = new Network(1);
    private final SharedSocket socket = new SharedSocket();
    private final FrameWriter writer = new FrameWriter(socket);
    private Socket reader;

    /** With buffers so small that no frame fits. */
    @BeforeEach
    void connect() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port.setReceiveBufferSize(32 << 10);
            socket.config().setSendBufferSize(32 << 10);
            network.loops().register(socket).syncUninterruptibly();
            socket.connect(port.getLocalSocketAddress()).syncUninterruptibly();
            reader = port.accept();
            reader.setSoTimeout(30_000);
        }
    }

    @AfterEach
    void close() throws IOException {
        reader.close();
        network.close();
    }

    @Test
    void theLoopFinishesAFrameThatTheSocketTookInPart() throws IOException {
        writeHere(1);

        expect(1);
    }

    @Test
    void noFrameGetsIntoTheMiddleOfOneThatIsPartlyWritten() throws Exception {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        socket.eventLoop().execute(() -> {
            begun.join();
            var unused = writer.write(TAG, 2, Bytes.of(bodyOf(2)));
        });
        writeHere(1);
        Thread.sleep(2); // The next is then no part of a burst.
        boolean overtook = writer.tryWriteHere(TAG, () -> 3, Bytes.EMPTY);
        begun.complete(null);
        socket.eventLoop().submit(() -> {}).sync();

        assertThat(overtook).isFalse();
        assertThat(writer.tryWriteHere(TAG, () -> 3, Bytes.EMPTY)).isFalse();
        expect(1);
        expect(2);
        writeHere(3);
        expect(3);
    }

    private void writeHere(int id) {
        Bytes body = Bytes.of(bodyOf(id));
        while (!writer.tryWriteHere(TAG, () -> id, body)) {
            Thread.onSpinWait();
        }
    }

    private void expect(int id) throws IOException {
        DataInputStream in = new DataInputStream(reader.getInputStream());
        byte[] body = bodyOf(id);
        assertThat(new int[] {in.readInt(), in.readByte(), in.readInt()}).containsExactly(body.length, TAG, id);
        assertThat(in.readNBytes(body.length)).isEqualTo(body);
    }

    private static byte[] bodyOf(int id) {
        byte[] body = new byte[500_000];
        new Random(id).nextBytes(body);
        return body;
    }
}
