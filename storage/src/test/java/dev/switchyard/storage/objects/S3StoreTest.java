package dev.switchyard.storage.objects;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.testing.S3Server;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class S3StoreTest extends ObjectStoreCases {
    private static S3Server server;
    private static ObjectStore store;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        assumeTrue(S3Server.isInstalled(), "minio is not installed");
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        server = new S3Server(folder, port);
        server.properties().forEach(System::setProperty);
        store = ObjectStores.open(S3Server.BUCKET + "/a prefix/é+");
    }

    @AfterAll
    static void stop() {
        if (server != null) {
            server.close();
            server.properties().keySet().forEach(System::clearProperty);
        }
    }

    @Override
    ObjectStore store() {
        return store;
    }

    @Test
    void aBucketThatIsMissingDoesNotPassForAnEmptyOne() {
        assertThatThrownBy(() -> ObjectStores.open("s3://other").read("one", 0, 1))
                .hasMessage("cannot read s3://other/one: HTTP 404 NoSuchBucket");
    }

    @Test
    void aWrongKeyIsReportedAndNotQuoted() {
        System.setProperty("aws.secretAccessKey", "wrong-secret");
        try {
            assertThatThrownBy(() -> store.read("one", 0, 1))
                    .hasMessageEndingWith("/one: HTTP 403 SignatureDoesNotMatch");
        } finally {
            System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
        }
    }
}
