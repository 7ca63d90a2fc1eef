package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.Tls;
import io.netty.handler.ssl.OpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class TlsTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.of(3, TestCluster.SMALL, Retention.defaults(TestCluster.SMALL), true);

    private static final Network NETWORK = new Network(1);

    @AfterAll
    static void closeNetwork() {
        NETWORK.close();
    }

    @Test
    void eventsSentOverTlsThroughBothInterfacesAreExact() throws Exception {
        try (Load client = load(LoadPlan.Via.CLIENT);
                Load http = load(LoadPlan.Via.HTTP)) {
            for (Load load : List.of(client, http)) {
                assertThat(load.sendAt(Instant.now(), 500)).isEqualTo(500);
            }
            for (Load load : List.of(client, http)) {
                load.finish(Load.Until.SMALLEST_FINAL, Duration.ofMinutes(1)).requireExact();
            }
        }
        assertThat(CLUSTER.run("status").exits(0).stdout()).contains("node-3");
    }

    @Test
    void theHttpPortNeedsTlsAndAToken() {
        Endpoints real = CLUSTER.endpoints().only(0);
        URI plain = URI.create(real.urls().get(0).toString().replace("https", "http"));
        assertThat(httpStatus(real)).isEqualTo(200);
        assertThat(httpStatus(new Endpoints(real.urls(), "guess", real.caFile())))
                .isEqualTo(401);
        assertThat(httpStatus(new Endpoints(List.of(plain), real.token(), null)))
                .as("no reply")
                .isZero();
        assertThat(httpStatus(new Endpoints(real.urls(), real.token(), null)))
                .as("an unknown authority")
                .isZero();
    }

    @Test
    void theClientPortNeedsTlsAndAToken() {
        String address = CLUSTER.local().members().get(0).clientAddress();
        String token = CLUSTER.endpoints().token();
        assertThat(answers(address, token, ownTls().client())).isTrue();
        assertThat(answers(address, "guess", ownTls().client())).isFalse();
        assertThat(answers(address, token, null)).isFalse();
    }

    @Test
    void thePeerPortNeedsTheClustersCertificateAndItsSecret(@TempDir Path other) throws IOException {
        Cli.run("certs", "node-1=127.0.0.1", "--out", other).exits(0);
        SslContext otherCluster = SslContextBuilder.forClient()
                .trustManager(CLUSTER.endpoints().caFile().toFile())
                .keyManager(
                        other.resolve("node-1/node.pem").toFile(),
                        other.resolve("node-1/node.key").toFile())
                .build();
        String address = CLUSTER.local().members().get(0).peerAddress();
        String secret = CLUSTER.local().charter().peerSecret();
        assertThat(answers(address, secret, ownTls().mutualClient())).isTrue();
        assertThat(answers(address, CLUSTER.endpoints().token(), ownTls().mutualClient()))
                .isFalse();
        assertThat(answers(address, secret, otherCluster)).isFalse();
        assertThat(answers(address, secret, ownTls().client())).isFalse();
        assertThat(answers(address, secret, null)).isFalse();
    }

    private static Load load(LoadPlan.Via via) {
        return Load.start(
                CLUSTER.endpoints(),
                new LoadPlan(new Shape().prefix(via.name()).tenants(50))
                        .via(via)
                        .connections(2)
                        .threads(0));
    }

    @Test
    void aNodeLeavesNoHandshakeToTheJdk() {
        assertThat(List.of(ownTls().server(), ownTls().mutualServer(), ownTls().mutualClient()))
                .hasOnlyElementsOfType(OpenSslContext.class);
    }

    private static Tls ownTls() {
        return new Tls(CLUSTER.dir().resolve("certs/node-2"));
    }

    private static int httpStatus(Endpoints endpoints) {
        try {
            new ClusterApi(endpoints).withPatience(Duration.ZERO).status();
            return 200;
        } catch (ApiException e) {
            return e.status();
        }
    }

    private static boolean answers(String address, String token, @Nullable SslContext tls) {
        try (RpcClient client = new RpcClient(NETWORK.loops(), token, tls)) {
            return client.call(
                            address,
                            IngestProtocol.LAYOUT,
                            Duration.ofSeconds(10),
                            IngestProtocol.start().bytes())
                    .handle((reply, failure) -> failure == null)
                    .join();
        }
    }
}
