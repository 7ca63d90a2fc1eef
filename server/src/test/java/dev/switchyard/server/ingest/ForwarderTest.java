package dev.switchyard.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.FreePorts;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcServer;
import dev.switchyard.transport.detour.Forwarded;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes, of which the second's client port takes no connections. */
class ForwarderTest {
    private static final Duration PATIENT = Duration.ofSeconds(30);
    private static final int WHO = 1;
    private static final int PEERS_ONLY = 2;

    private final Network network = new Network(1);
    private final RpcClient peer = new RpcClient(network.loops(), "secret", null);
    private final RpcClient client = new RpcClient(network.loops(), "token", null);
    private final List<RpcServer> ports = new ArrayList<>();
    private final Member via = member("via");
    private final Member target = member("target");
    private volatile List<Member> members = List.of(via, target);
    private volatile boolean allowed = true;

    private static Member member(String name) {
        return new Member(name, "127.0.0.1", FreePorts.take(Member.PORTS).orElseThrow(), null);
    }

    @BeforeEach
    void listen() throws IOException {
        for (Member node : members) {
            RpcServer peerPort = port("secret", node.name() + " to a peer");
            RpcServer clientPort = port("token", node.name() + " to a client");
            peerPort.register(PEERS_ONLY, CompletableFuture::completedFuture);
            Forwarder forwarder = new Forwarder(() -> members, () -> allowed);
            forwarder.servePeers(peerPort, peer);
            forwarder.serveClients(clientPort, peerPort, peer, new ClientReach());
            peerPort.listen(node.host(), node.port() + 2);
            if (node.equals(via)) {
                clientPort.listen(node.host(), node.port() + 1);
            }
        }
    }

    private RpcServer port(String token, String who) {
        RpcServer port = new RpcServer(network.loops(), token::equals, 1 << 20, null);
        port.register(WHO, body -> CompletableFuture.completedFuture(Bytes.utf8(who)));
        ports.add(port);
        return port;
    }

    @AfterEach
    void close() {
        peer.close();
        client.close();
        ports.forEach(RpcServer::close);
        network.close();
    }

    private String asPeer(String address, int method) {
        return forward(peer, via.peerAddress(), address, method);
    }

    private String asClient(String address, int method) {
        return forward(client, via.clientAddress(), address, method);
    }

    private static String forward(RpcClient caller, String through, String address, int method) {
        Bytes[] request = Forwarded.encode(address, method, PATIENT);
        return new String(
                caller.call(through, Forwarded.FORWARD, PATIENT, request).join().copy(), UTF_8);
    }

    @Test
    void aCallIsServedAsItsOwnPortWould() {
        assertThat(asPeer(target.peerAddress(), WHO)).isEqualTo("target to a peer");
        assertThat(asClient(target.clientAddress(), WHO)).isEqualTo("target to a client");
    }

    @Test
    void aClientReachesNothingThatIsForPeers() {
        assertThatThrownBy(() -> asClient(target.peerAddress(), WHO)).hasMessageContaining("no member's address");
        assertThatThrownBy(() -> asClient(target.clientAddress(), PEERS_ONLY)).hasMessageContaining("not served");
        assertThatThrownBy(() -> asClient(target.clientAddress(), Forwarded.DELIVER))
                .hasMessageContaining("not served");
    }

    @Test
    void aCallGoesOnlyToAMemberAndOnlyOnce() {
        assertThatThrownBy(() -> asClient(target.clientAddress(), Forwarded.FORWARD))
                .hasMessageContaining("only one node");
        members = List.of(via);
        assertThatThrownBy(() -> asPeer(target.peerAddress(), WHO)).hasMessageContaining("no member's address");
    }

    @Test
    void nothingIsForwardedBeforeTheUpgradeIsFinal() {
        allowed = false;
        assertThatThrownBy(() -> asClient(target.clientAddress(), WHO)).hasMessageContaining("upgrade finalize");
    }
}
