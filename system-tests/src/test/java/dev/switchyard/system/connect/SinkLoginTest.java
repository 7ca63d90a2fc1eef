package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.connectors.postgres.DatabaseUrl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each way to log in, with psql beside the sink. A case names files to copy into the home folder, and then variables. */
@Tag("long")
class SinkLoginTest {
    private static final String FILES = """
            set -e; cd "$0"; umask 077
            authority() { openssl req -x509 -newkey rsa:2048 -nodes -keyout $1.key -out $1.crt -subj /CN=$1; }
            sign() { openssl req -new -key $1.key -subj /CN=$2 | openssl x509 -req -CA ca.crt -CAkey ca.key -out $1.crt; }
            authority ca; authority other
            openssl genrsa -out server.key; sign server localhost
            openssl genrsa -out rsa.key; sign rsa holder
            openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out ec.key; sign ec holder
            openssl rsa -in rsa.key -traditional -out old.key
            openssl rsa -in rsa.key -aes256 -passout pass:word -out locked.key
            openssl rsa -in rsa.key -traditional -aes256 -passout pass:word -out old-locked.key
            printf '[ca]\\ndefault_ca=c\\n[c]\\ndatabase=index\\ndefault_md=sha256\\ndefault_crl_days=2\\n' > ca.conf; touch index
            openssl ca -config ca.conf -cert ca.crt -keyfile ca.key -revoke server.crt
            openssl ca -config ca.conf -cert ca.crt -keyfile ca.key -gencrl -out revoked.crl
            echo "localhost:$1:*:app:sample" > pgpass; cp pgpass open-pgpass; chmod 644 open-pgpass""";

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @TempDir
    static Path files;

    private static Postgres postgres;

    @TempDir
    Path home;

    @BeforeAll
    static void start() throws Exception {
        postgres = new Postgres(CHILDREN);
        Process making = CHILDREN.start(List.of("sh", "-c", FILES, files.toString(), "" + postgres.port()));
        assertThat(making.waitFor()).as(CHILDREN.output(making)).isZero();
        postgres.sql("""
                CREATE USER app PASSWORD 'sample'; CREATE USER holder; CREATE USER odd PASSWORD 'ü+ @:/%';
                CREATE USER plain PASSWORD 'sample'; SET password_encryption = md5; CREATE USER legacy PASSWORD 'sample'""");
        postgres.sql("CREATE DATABASE \"a+b\"");
        postgres.restartWithTls(files, """
                hostssl all holder 127.0.0.1/32 cert
                hostssl all app 127.0.0.1/32 scram-sha-256
                hostnossl all plain 127.0.0.1/32 password
                host all odd,legacy 127.0.0.1/32 md5
                """);
    }

    @AfterAll
    static void stop() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | app:sample@HOST/postgres                           | |
            false | app:wrong@HOST/postgres                            | | PGPASSWORD=sample
            true  | legacy:sample@HOST/postgres                        | |
            true  | plain:sample@HOST/postgres                         | |
            true  | odd:%C3%BC+%20%40%3A%2F%25@HOST/postgres           | |
            true  | app:sample@HOST/a+b                                | |
            true  | HOST/postgres?user=app&password=sample             | |
            true  | HOST                                               | | PGUSER=app PGPASSWORD=sample PGDATABASE=a+b
            true  | app:@HOST/postgres                                 | | PGPASSWORD=sample
            true  | :sample@HOST/postgres                              | | PGUSER=app
            true  | app@HOST/postgres                                  | pgpass=.pgpass |
            true  | app@HOST/postgres                                  | | PGPASSFILE=FILES/pgpass
            true  | app@HOST/postgres?passfile=FILES/pgpass            | |
            true  | app@DEAD,HOST/postgres                             | pgpass=.pgpass |
            true  | app:sample@HOST/postgres?channel_binding=require   | |
            false | legacy:sample@HOST/postgres?channel_binding=require | |
            true  | app:sample@HOST/postgres?sslmode=allow             | |
            false | app:sample@HOST/postgres?sslmode=disable           | |
            false | plain:sample@HOST/postgres                         | | PGSSLMODE=require
            false | plain:sample@HOST/postgres?ssl=true                | | PGSSLMODE=prefer
            true  | app:sample@HOST/postgres?sslmode=require           | |
            true  | app:sample@HOST/postgres?sslmode=require           | ca.crt=.postgresql/root.crt |
            false | app:sample@HOST/postgres?sslmode=require           | other.crt=.postgresql/root.crt |
            false | app:sample@HOST/postgres?sslmode=require           | | PGSSLROOTCERT=FILES/other.crt
            false | app:sample@HOST/postgres?sslmode=verify-ca         | |
            true  | app:sample@HOST/postgres?sslmode=verify-full       | ca.crt=.postgresql/root.crt |
            true  | app:sample@IP/postgres?sslmode=verify-ca           | ca.crt=.postgresql/root.crt |
            false | app:sample@IP/postgres?sslmode=verify-full         | ca.crt=.postgresql/root.crt |
            false | app:sample@HOST/postgres?sslmode=verify-ca         | revoked.crl=.postgresql/root.crl | PGSSLROOTCERT=FILES/ca.crt
            false | holder@HOST/postgres                               | |
            true  | holder@HOST/postgres                               | rsa.crt=.postgresql/postgresql.crt rsa.key=.postgresql/postgresql.key |
            true  | holder@HOST/postgres                               | | PGSSLCERT=FILES/rsa.crt PGSSLKEY=FILES/rsa.key
            true  | holder@HOST/postgres                               | | PGSSLCERT=FILES/ec.crt PGSSLKEY=FILES/ec.key
            true  | app:sample@HOST/postgres                           | rsa.crt=.postgresql/postgresql.crt old.key=.postgresql/postgresql.key |
            true  | holder@HOST/postgres                               | rsa.crt=.postgresql/postgresql.crt old.key=.postgresql/postgresql.key |
            true  | holder@HOST/postgres                               | | PGSSLCERT=FILES/rsa.crt PGSSLKEY=FILES/old.key
            true  | holder@HOST/postgres?sslpassword=word              | | PGSSLCERT=FILES/rsa.crt PGSSLKEY=FILES/locked.key
            true  | holder@HOST/postgres?sslpassword=word              | | PGSSLCERT=FILES/rsa.crt PGSSLKEY=FILES/old-locked.key
            false | holder@HOST/postgres?sslpassword=wrong             | | PGSSLCERT=FILES/rsa.crt PGSSLKEY=FILES/locked.key
            false | app@HOST/postgres                                  | | PGPASSFILE=FILES/open-pgpass
            """)
    void theSinkLogsInJustWherePsqlDoes(boolean logsIn, String target, String copies, String variables)
            throws Exception {
        Map<String, String> environment = prepare(copies, variables);

        assertThat(psqlLogsIn(target, environment)).as("psql").isEqualTo(logsIn);
        if (logsIn) {
            logIn(target, environment);
        } else {
            assertThatThrownBy(() -> logIn(target, environment)).isInstanceOfAny(SQLException.class, Failure.class);
        }
    }

    /** The sink does not know this spelling of the loopback address, so it stands for another machine. */
    @Test
    void anUncheckedServerElsewhereGetsThePasswordItselfOnlyByChoice() throws Exception {
        Map<String, String> environment = prepare(null, null);
        String elsewhere = ":sample@[::ffff:127.0.0.1]:" + postgres.port() + "/postgres";

        assertThatThrownBy(() -> logIn("plain" + elsewhere, environment)).hasMessageContaining("once you set sslmode");
        logIn("plain" + elsewhere + "?sslmode=prefer", environment);
        logIn("app" + elsewhere, environment);
        logIn("legacy" + elsewhere, environment);
    }

    @ParameterizedTest
    @CsvSource({"?connect_timeout=5&sslmode=disable,", "'', PGCONNECT_TIMEOUT=5"})
    void aHostThatTakesTheConnectionAndSaysNothingIsLeftForTheNext(String query, String variables) throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String target = "legacy:sample@127.0.0.1:" + frozen.getLocalPort() + ",HOST/postgres" + query;

            try (Connection connection = new DatabaseUrl(url(target), prepare(null, variables)).connect();
                    Socket left = frozen.accept()) {
                assertThat(connection.getNetworkTimeout())
                        .as("a query may take longer than a login")
                        .isEqualTo(600_000);
                left.setSoTimeout(60_000);
                assertThat(left.getInputStream().readAllBytes())
                        .as("all that it sent before it hung up")
                        .isNotEmpty();
            }
        }
    }

    private Map<String, String> prepare(String copies, String variables) throws IOException {
        Files.createDirectory(home.resolve(".postgresql"));
        for (Map.Entry<String, String> copy : pairs(copies).entrySet()) {
            Files.copy(files.resolve(copy.getKey()), home.resolve(copy.getValue()));
        }
        return pairs("HOME=" + home + (variables == null ? "" : " " + variables));
    }

    private static Map<String, String> pairs(String text) {
        Map<String, String> pairs = new HashMap<>();
        for (String pair : text == null ? new String[0] : text.split(" ", -1)) {
            String[] sides = pair.replace("FILES", files.toString()).split("=", 2);
            pairs.put(sides[0], sides[1]);
        }
        return pairs;
    }

    private static boolean psqlLogsIn(String target, Map<String, String> environment) throws Exception {
        return CHILDREN.start(List.of(postgres.program("psql"), url(target), "-wXc", "SELECT 1"), environment)
                        .waitFor()
                == 0;
    }

    private static void logIn(String target, Map<String, String> environment) throws SQLException {
        try (Connection connection = new DatabaseUrl(url(target), environment).connect()) {
            assertThat(connection.isValid(0)).isTrue();
        }
    }

    private static String url(String target) {
        return "postgresql://"
                + target.replace("HOST", "localhost:" + postgres.port())
                        .replace("IP", postgres.address())
                        .replace("DEAD", "localhost:" + Ports.freeRange(1))
                        .replace("FILES", files.toString());
    }
}
