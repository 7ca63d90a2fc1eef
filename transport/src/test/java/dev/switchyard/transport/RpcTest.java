package dev.switchyard.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Release;
import dev.switchyard.transport.RpcException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RpcTest {
    private static final Duration PATIENT = Duration.ofSeconds(30);
    private static final int ECHO = 1;
    private static final int LIMIT_BYTES = 4 << 20;

    private final Network network = new Network(2);
    private final Set<String> tokens = ConcurrentHashMap.newKeySet();
    private final RpcClient client = new RpcClient(network.loops(), "secret", null);
    private RpcServer server;
    private int port;

    @BeforeEach
    void listen() throws IOException {
        tokens.add("secret");
        server = new RpcServer(network.loops(), tokens::contains, LIMIT_BYTES, null);
        server.register(ECHO, CompletableFuture::completedFuture);
        port = server.listen("127.0.0.1", port);
    }

    @AfterEach
    void close() {
        client.close();
        server.close();
        network.close();
    }

    private CompletableFuture<Bytes> call(int method, Bytes... body) {
        return client.call("127.0.0.1:" + port, method, PATIENT, body);
    }

    private static Kind failureOf(CompletableFuture<Bytes> call) {
        return ((RpcException) call.handle((reply, failure) -> failure).join()).kind();
    }

    @Test
    void requestsThatArePartlySentHoldBoundedMemoryAndSmallCallsGoOn() throws IOException {
        Bytes large = Bytes.of(new byte[LIMIT_BYTES]);
        List<Socket> stalled = new ArrayList<>();
        while (stalled.size() < RpcServer.ARRIVING_REQUESTS) {
            Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
            stalled.add(socket);
            byte[] hello = new Hello(Release.THIS, "secret").encode().copy();
            ByteBuffer frames = ByteBuffer.allocate(2 * Frame.HEADER_BYTES + hello.length);
            frames.putInt(hello.length)
                    .put((byte) Frame.HELLO)
                    .putInt(Frame.WIRE_VERSION)
                    .put(hello);
            frames.putInt(LIMIT_BYTES).put((byte) ECHO).putInt(1);
            socket.getOutputStream().write(frames.array());
            assertThat(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)).hasSize(Frame.HEADER_BYTES);
        }
        assertThat(failureOf(call(ECHO, large))).isEqualTo(Kind.UNREACHABLE);
        assertThat(call(ECHO, Bytes.of(new byte[100])).join().length()).isEqualTo(100);

        for (Socket socket : stalled) {
            try (socket) {
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }
        assertThat(call(ECHO, large).join().length()).isEqualTo(LIMIT_BYTES);
    }

    @Test
    void bodiesOfEverySizeArriveWholeAndInOrder() {
        List<Integer> lengths = new CopyOnWriteArrayList<>();
        server.register(2, body -> {
            lengths.add(body.length());
            return CompletableFuture.completedFuture(body);
        });
        Random random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        List<CompletableFuture<Bytes>> replies = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            byte[] body = new byte[random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(body);
            int cut = body.length / 3;
            sent.add(body);
            replies.add(call(2, new Bytes(body, 0, cut), new Bytes(body, cut, body.length - cut)));
        }
        for (int i = 0; i < sent.size(); i++) {
            assertThat(replies.get(i).join().copy()).isEqualTo(sent.get(i));
            assertThat(lengths.get(i)).isEqualTo(sent.get(i).length);
        }
    }

    @Test
    void revokedTokenStopsAnOpenConnectionAndANewOne() {
        call(ECHO).join();
        tokens.clear();
        assertThat(failureOf(call(ECHO))).isEqualTo(Kind.DENIED);
        try (RpcClient other = new RpcClient(network.loops(), "secret", null)) {
            assertThat(failureOf(other.call("127.0.0.1:" + port, ECHO, PATIENT)))
                    .isEqualTo(Kind.DENIED);
        }
    }

    @Test
    void clientOfAnotherProtocolGetsNothing() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0x53575901, 0x53575902})
    void releasesUpTo04AreRefusedWithBothReleasesNamed(int wireVersion) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            ByteBuffer hello = ByteBuffer.allocate(Frame.HEADER_BYTES + 6);
            hello.putInt(6).put((byte) Frame.HELLO).putInt(wireVersion).put("secret".getBytes(UTF_8));
            socket.getOutputStream().write(hello.array());
            byte[] header = socket.getInputStream().readNBytes(Frame.HEADER_BYTES);
            assertThat(header[Integer.BYTES]).isEqualTo((byte) Frame.FAILURE);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("release 0.4 or earlier", "release " + Release.NUMBER);
        }
    }

    @Test
    void aReleaseThatSharesNoVersionIsRefusedWithBothReleasesNamed() {
        Release later = new Release("9.0.0", ClusterVersion.NEWEST + 1, ClusterVersion.NEWEST + 2);
        try (RpcClient other = new RpcClient(network.loops(), "secret", null, later)) {
            assertThatThrownBy(
                            () -> other.call("127.0.0.1:" + port, ECHO, PATIENT).join())
                    .hasMessageContainingAll("release 9.0.0", "release " + Release.NUMBER);
        }
    }

    @Test
    void aRiseOfTheVersionEndsTheCallsOfAnOpenConnectionThatLacksIt() {
        AtomicInteger active = new AtomicInteger(ClusterVersion.NEWEST);
        server.requireVersion(() -> OptionalInt.of(active.get()));
        Release next = new Release("9.0.0", ClusterVersion.NEWEST, ClusterVersion.NEWEST + 1);
        try (RpcClient newer = new RpcClient(network.loops(), "secret", null, next)) {
            newer.call("127.0.0.1:" + port, ECHO, PATIENT).join();
            call(ECHO).join();
            active.incrementAndGet();
            newer.call("127.0.0.1:" + port, ECHO, PATIENT).join();
            assertThatThrownBy(() -> call(ECHO).join())
                    .hasMessageContainingAll("release " + Release.NUMBER, "upgrade the caller");
        }
    }

    @Test
    void aNodeThatIsTooOldForTheClusterIsSentNothing() {
        client.requireVersion(() -> OptionalInt.of(ClusterVersion.NEWEST + 1));
        assertThat(failureOf(call(ECHO))).isEqualTo(Kind.UNREACHABLE);
    }

    @Test
    void oversizedRequestFailsAlone() {
        var oversized = call(ECHO, Bytes.of(new byte[LIMIT_BYTES + 1]));
        var next = call(ECHO, Bytes.of(new byte[7]));
        assertThat(failureOf(oversized)).isEqualTo(Kind.FAILED);
        assertThat(next.join().length()).isEqualTo(7);
    }

    @Test
    void handlersFailureKeepsItsKind() {
        server.register(2, body -> {
            throw new RpcException(Kind.NOT_LEADER, "node-2");
        });
        assertThatThrownBy(() -> call(2).join()).hasRootCauseMessage("node-2");
        assertThat(failureOf(call(2))).isEqualTo(Kind.NOT_LEADER);
    }

    @Test
    void callsResumeAfterTheServerRestarts() throws IOException {
        server.register(2, body -> new CompletableFuture<>());
        var open = call(2);
        call(ECHO).join();
        server.close();
        assertThat(failureOf(open)).isEqualTo(Kind.NO_REPLY);
        assertThat(failureOf(call(ECHO))).isEqualTo(Kind.UNREACHABLE);
        listen();
        assertThat(call(ECHO, Bytes.of(new byte[3])).join().length()).isEqualTo(3);
    }

    @Test
    void eachUnansweredCallEndsAtItsOwnDeadline() {
        server.register(2, body -> new CompletableFuture<>());
        CompletableFuture<Bytes> patient = client.call("127.0.0.1:" + port, 2, Duration.ofDays(1));
        for (int round = 0; round < 3; round++) {
            call(ECHO).join();
            List<CompletableFuture<Bytes>> hasty = IntStream.of(60, 20, 40)
                    .mapToObj(ms -> client.call("127.0.0.1:" + port, 2, Duration.ofMillis(ms)))
                    .toList();
            assertThat(hasty).map(RpcTest::failureOf).containsOnly(Kind.NO_REPLY);
        }
        assertThat(patient).isNotDone();
    }

    @Test
    void frozenPeerHoldsOnlyABoundedBacklog() throws IOException {
        try (var frozen = new java.net.ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Bytes mebibyte = Bytes.of(new byte[1 << 20]);
            long held = IntStream.range(0, 500)
                    .mapToObj(i -> client.call("127.0.0.1:" + frozen.getLocalPort(), ECHO, PATIENT, mebibyte))
                    .filter(call -> !call.isDone())
                    .count();
            assertThat(held).isBetween(1L, 65L);
        }
    }
}
