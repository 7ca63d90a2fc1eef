package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchyard.cli.local.Ports;
import dev.switchyard.connectors.postgres.DatabaseUrl;
import dev.switchyard.storage.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** A real PostgreSQL server on loopback. The test is skipped if none is installed. */
final class Postgres implements AutoCloseable {
    private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");

    private final Children children;
    private final Path programs = findPrograms();
    private final Path dir = Files.createTempDirectory("switchyard-postgres-");
    private final Path data = dir.resolve("data");
    private final int port = Ports.freeRange(1);
    private final String password;

    private Postgres(Children children, String password) throws IOException {
        this.children = children;
        this.password = password;
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    }

    Postgres(Children children) throws Exception {
        this(children, UUID.randomUUID().toString());
        Path secret = Files.writeString(dir.resolve("password"), password);
        run(
                "initdb",
                "-U",
                "billing",
                "-E",
                "UTF8",
                "--no-locale",
                "--no-sync",
                "-A",
                "scram-sha-256",
                "--pwfile=" + secret);
        start();
    }

    /** Starts a read-only replica of this server. */
    Postgres standby() throws Exception {
        Postgres standby = new Postgres(children, password);
        standby.run("pg_basebackup", "-d", url(), "-R", "--no-sync", "--checkpoint=fast");
        standby.start();
        return standby;
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    String url() {
        return "postgresql://billing:" + password + "@" + address() + "/postgres";
    }

    void start() throws Exception {
        run("pg_ctl", "start", "-l", data + "/log", "-o", "-h 127.0.0.1 -p " + port + " -k '' -c wal_level=logical");
    }

    void crash() throws IOException {
        run("pg_ctl", "stop", "-m", "immediate");
    }

    Connection connect() throws SQLException {
        return new DatabaseUrl(url(), Map.of()).connect();
    }

    /** The first column; empty if the statement gives none, or names a table that is not there yet. */
    List<String> sql(String sql) {
        List<String> column = new ArrayList<>();
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
            while (rows != null && rows.next()) {
                column.add(rows.getString(1));
            }
        } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("42P01");
        }
        return column;
    }

    @Override
    public void close() throws IOException {
        crash();
        Folders.delete(dir);
    }

    private void run(String program, String... args) throws IOException {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("runuser", "-u", "nobody", "--")); // PostgreSQL refuses to run as root.
        }
        command.addAll(List.of(programs.resolve(program).toString(), "-D", data.toString()));
        command.addAll(List.of(args));
        assertThat(children.start(command).onExit().join().exitValue())
                .as("%s", command)
                .isZero();
    }

    private static Path findPrograms() {
        File[] versions = Objects.requireNonNullElse(DEBIAN_VERSIONS.toFile().listFiles(), new File[0]);
        Optional<Path> found = Stream.concat(
                        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                                .map(Path::of),
                        Stream.of(versions).map(version -> version.toPath().resolve("bin")))
                .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
                .filter(folder -> Files.isExecutable(folder.resolve("pg_basebackup")))
                .findFirst();
        assumeTrue(found.isPresent(), "no PostgreSQL server is installed (Debian: apt install postgresql)");
        return found.orElseThrow();
    }
}
