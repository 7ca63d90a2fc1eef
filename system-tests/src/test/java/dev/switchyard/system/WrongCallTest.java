package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the command line says before any node runs. */
class WrongCallTest {
    @TempDir
    private Path temp;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            stauts                                         | stauts
            ramp                                           | subcommand
            up                                             | --dir
            up --dir DIR --nodes 2                         | 3 to 200 nodes
            up --dir DIR --port 65530                      | 9 ports in a row
            up --dir DIR --windows 1m,90s                  | multiple
            up --dir DIR --windows 1s                      | smallest window size is 2s
            up --dir DIR --lateness 15                     | not a duration
            up --dir DIR --grace 500ms                     | whole number of seconds
            up --dir DIR --partitions 0                    | partitions must be
            up --dir DIR --clock-offset node-1=soon        | not a clock offset
            up --dir DIR --clock-offset node-9=+1s         | there is no node-9
            up --dir DIR --only node-1                     | holds no cluster
            status --dir DIR                               | holds no cluster
            status --url 127.0.0.1:7400                    | not a URL
            deploy --version v2 --dir DIR                  | --version
            ramp set v2 lots --dir DIR                     | not a percentage
            ramp set v2 NaN --dir DIR                      | not a percentage
            patch v2 --like v1 --set a=b --dir DIR         | either --like
            retention --window 1m=0 --dir DIR              | forever
            init a=127.0.0.1 --charter DIR                 | 3 nodes or more
            init a=h b=h:7402 c=i --charter DIR            | overlap
            init a=h a=i c=j --charter DIR                 | two nodes are named a
            certs ../a=h --out DIR                         | is not NAME=HOST
            node a --charter DIR --data DIR                | no such file
            """)
    void aWrongCallNamesItsCauseInOneJsonValue(String call, String cause) {
        Object[] words = (call + " --json")
                .replace("DIR", temp.resolve("dir").toString())
                .split(" +");
        Cli result = Cli.run(words).exits(2);
        assertThat(result.json().path("error").asText()).contains(cause);
        assertThat(result.stderr()).contains(cause).doesNotContain("Exception");
    }

    @Test
    void upNamesAPortThatIsTaken() throws IOException {
        int port = Ports.freeRange(9);
        try (ServerSocket taken = new ServerSocket(port + 4, 1, InetAddress.getLoopbackAddress())) {
            assertThat(Cli.run("up", "--dir", temp, "--port", port).exits(1).stderr())
                    .contains("node-2 cannot listen on 127.0.0.1:" + taken.getLocalPort());
        }
    }

    @Test
    void upNeverFoundsOverDataWhoseDescriptionIsMissing() throws IOException {
        Path data =
                Files.writeString(Files.createDirectory(temp.resolve("node-2")).resolve("log"), "events");
        assertThat(Cli.run("up", "--dir", temp, "--port", Ports.freeRange(9))
                        .exits(1)
                        .stderr())
                .contains("cluster.json");
        assertThat(data).hasContent("events");
    }

    @Test
    void aCharterIsPrivateHoldsNoTokenAndIsNeverOverwritten() throws IOException {
        String token = init().exits(0).json().path("token").asText();
        String charter = Files.readString(charter());
        assertThat(charter).doesNotContain(token).contains(Tokens.hash(token));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(charter())))
                .isEqualTo("rw-------");
        init().exits(1);
        assertThat(charter()).hasContent(charter);
    }

    @Test
    void beyondLoopbackTlsIsOnUnlessSwitchedOffTwice() throws IOException {
        assertThat(init().json().path("tls").asBoolean()).isTrue();
        assertThat(node().exits(2).stderr()).contains("--certs");
        Files.delete(charter());
        assertThat(init("--no-tls").json().path("tls").asBoolean()).isFalse();
        assertThat(node().exits(1).stderr()).contains("--no-tls");
    }

    @Test
    void aNodeWillNotStartWithAnotherNodesCertificate() {
        init().exits(0);
        Cli.run("certs", "--charter", charter(), "--out", temp.resolve("certs")).exits(0);
        assertThat(node("--certs", temp.resolve("certs/b").toString()).exits(2).stderr())
                .contains("is for [127.0.0.2], not for 192.0.2.1");
    }

    @Test
    void aDataFolderWithAnEmojiInItsPathIsRefusedByName() {
        assumeTrue("UTF-8".equals(System.getProperty("sun.jnu.encoding")), "this locale cannot name the folder");
        Path folder = temp.resolve("usage \uD83D\uDCC1");
        init("--no-tls").exits(0);
        assertThat(Cli.run("up", "--dir", folder).exits(2).stderr()).contains("emoji");
        assertThat(Cli.run("node", "a", "--no-tls", "--charter", charter(), "--data", folder)
                        .exits(2)
                        .stderr())
                .contains("emoji");
        assertThat(folder).doesNotExist();
    }

    private Path charter() {
        return temp.resolve("charter.json");
    }

    /** The first address is reserved for documentation. Each call is refused before it uses it. */
    private Cli init(String... more) {
        return run(List.of("init", "a=192.0.2.1", "b=127.0.0.2", "c=127.0.0.3", "--json"), more);
    }

    private Cli node(String... more) {
        return run(List.of("node", "a", "--data", temp.toString()), more);
    }

    private Cli run(List<String> words, String... more) {
        return Cli.run(Stream.of(words, List.of("--charter", charter()), List.of(more))
                .flatMap(List::stream)
                .toArray());
    }
}
