package dev.switchyard.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Release;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every link here shares one network thread, and a name server that hangs until the test is over. */
class HostLookupTest {
    private static final int ECHO = 1;

    private final Network network = new Network(1);
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private final List<String> asked = new CopyOnWriteArrayList<>();
    private volatile boolean answers = true;
    private RpcServer server;
    private int port;

    @BeforeEach
    void listen() throws IOException {
        server = new RpcServer(network.loops(), token -> true, 1024, null);
        server.register(ECHO, CompletableFuture::completedFuture);
        port = server.listen("127.0.0.1", port);
    }

    @AfterEach
    void close() {
        over.complete(null);
        server.close();
        network.close();
    }

    @Test
    void aNameThatHangsHoldsUpNoOtherCallAndIsLookedUpOnce() {
        Link alive = link("alive.test");
        call(alive).join();
        answers = false;
        Link dead = link("dead.test");
        CompletableFuture<Bytes> first = call(dead);
        assertThat(call(alive).join().length()).isEqualTo(3);
        assertThat(failureOf(first).kind()).isEqualTo(RpcException.Kind.UNREACHABLE);
        assertThat(failureOf(call(dead))).hasMessageContaining("cannot look up dead.test");
        assertThat(asked).containsExactly("alive.test", "dead.test");
    }

    @Test
    void aHostThatRestartsIsReachedAtItsLastAddressWhileTheNameServerHangs() throws IOException {
        Link link = link("alive.test");
        call(link).join();
        answers = false;
        server.close();
        failureOf(call(link));
        listen();
        assertThat(call(link).join().length()).isEqualTo(3);
    }

    private Link link(String host) {
        return new Link(
                network.loops().next(),
                host + ":" + port,
                new Hello(Release.THIS, "token"),
                OptionalInt::empty,
                null,
                name -> {
                    asked.add(name);
                    if (answers) {
                        return InetAddress.getLoopbackAddress();
                    }
                    over.join();
                    throw new UnknownHostException(name);
                });
    }

    private static CompletableFuture<Bytes> call(Link link) {
        return link.call(ECHO, Duration.ofSeconds(30), new Bytes[] {Bytes.of(new byte[3])});
    }

    private static RpcException failureOf(CompletableFuture<Bytes> call) {
        return (RpcException) call.handle((reply, failure) -> failure).join();
    }
}
