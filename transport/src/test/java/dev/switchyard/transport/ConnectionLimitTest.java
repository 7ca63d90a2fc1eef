package dev.switchyard.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void portsShareALimitAndAConnectionThatEndsMakesRoom() throws Exception {
        ConnectionLimit limit = new ConnectionLimit(1);
        try (Network network = new Network(1);
                RpcServer one = new RpcServer(network.loops(), "t"::equals, 1024, null);
                RpcServer other = new RpcServer(network.loops(), "t"::equals, 1024, null);
                RpcClient late = new RpcClient(network.loops(), "t", null)) {
            one.register(1, CompletableFuture::completedFuture);
            other.register(1, CompletableFuture::completedFuture);
            int onePort = one.listen("127.0.0.1", 0, limit);
            int otherPort = other.listen("127.0.0.1", 0, limit);
            try (RpcClient early = new RpcClient(network.loops(), "t", null)) {
                assertThat(isAnswered(early, onePort)).isTrue();
                assertThat(isAnswered(late, otherPort)).isFalse();
            }
            for (int tries = 0; !isAnswered(late, otherPort); tries++) {
                assertThat(tries).isLessThan(600);
                Thread.sleep(50);
            }
        }
    }

    private static boolean isAnswered(RpcClient client, int port) {
        return client.call("127.0.0.1:" + port, 1, Duration.ofSeconds(30), Bytes.EMPTY)
                .handle((reply, failure) -> failure == null)
                .join();
    }
}
