package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.Cli;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A cluster and its schema in PostgreSQL. Every event is sent as a backfill, so it counts however late it arrives. */
record Copy(TestCluster cluster, Postgres postgres, String schema) {
    static final long LARGE_S = 4;
    static final Settings SETTINGS = Settings.of(List.of(2L, LARGE_S), 2, 2, 1, 3);
    static final String METERS = """
            meters=[{"name": "calls", "type": "calls"},
                    {"name": "seats", "type": "seats", "aggregate": "latest"},
                    {"name": "users", "type": "users", "aggregate": "distinct"},
                    {"name": "vcpus", "type": "vcpus", "aggregate": "level", "key": "vm"}]""";

    Copy withMeters() {
        cluster.done("patch", "v1", "--set", METERS);
        return this;
    }

    /** Returns its start, once it has opened. */
    Instant nextLarge() {
        Instant start = Instant.ofEpochSecond(
                Window.containing(LARGE_S, cluster.status().logTime().getEpochSecond() + 3)
                        .endS());
        awaitLogTime(start);
        return start;
    }

    void awaitLogTime(Instant time) {
        TestCluster.await(
                "log time is " + time, () -> !cluster.status().logTime().isBefore(time));
    }

    /** Of the tenant that has the schema's name. */
    void send(String meter, Instant time, int value) throws IOException {
        send(schema, meter, time, value);
    }

    void send(String tenant, String meter, Instant time, int value) throws IOException {
        awaitLogTime(time);
        String event = Events.json(tenant, meter, UUID.randomUUID(), time, value + ",\"vm\":\"a\"");
        cluster.done("send", "--backfill", Files.writeString(cluster.dir().resolve("event.json"), event));
    }

    void awaitSealedBefore(Instant end) {
        cluster.run("export", "--from", end.minusSeconds(LARGE_S), "--to", end, "--wait", "1m", "--allow-incomplete")
                .exits(0);
    }

    /** The small windows up to that of this time, and no more from then on. */
    void expireSmall(Instant time) {
        cluster.done("retention", "--window", "2s=1s");
        TestCluster.await(
                "the small window has expired",
                () -> catchThrowable(() -> cluster.api().window(Events.window(time), "-", Duration.ZERO)) != null);
        cluster.done("retention", "--window", "2s=35d");
    }

    /** Leaves the tenant's restatement of ten minutes of long ago unfinished, and returns their start. */
    Instant failToRestate() throws IOException {
        Instant from = Instant.ofEpochSecond(Instant.now().getEpochSecond() / 600 * 600 - 7200);
        send("calls", from, 1);
        send("calls", from.plusSeconds(599), 10);
        send("other", "calls", from, 5);
        cluster.done("deploy", "picky", "--jar", cluster.jar(PostgresSinkTest.DoublesButFailsOnTheLastSecond.class));
        cluster.run("restate", "--from", from, "--to", from.plusSeconds(600), "--with", "picky", "--tenant", schema)
                .exits(3);
        return from;
    }

    Cli sink(Object... more) {
        Stream<Object> command =
                Stream.of("sink", "postgres", "--once", "--database", postgres.url(), "--schema", schema);
        return cluster.run(Stream.concat(command, Stream.of(more)).toArray());
    }

    /** Runs the sink, and holds it at each call that it makes of the cluster while the path is handed over. */
    void sinkInSteps(Children children, String database, Consumer<String> atCall, String... more) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try {
                atCall.accept(exchange.getRequestURI().getPath());
                byte[] body = cluster.api().getBytes(exchange.getRequestURI().toString());
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(body);
            } catch (ApiException e) {
                exchange.sendResponseHeaders(e.status(), -1);
            } finally {
                exchange.close();
            }
        });
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            List<String> command = Children.javaCommand(
                    List.of(), Switchyard.class.getName(), "sink", "postgres", "--once", "--schema", schema);
            command.addAll(List.of("--database", database, "--url", url));
            command.addAll(List.of(more));
            Process sink = children.start(
                    command, Map.of("SWITCHYARD_TOKEN", cluster.endpoints().token()));
            assertThat(sink.onExit().join().exitValue())
                    .as(children.output(sink))
                    .isZero();
        } finally {
            node.stop(0);
        }
    }

    String invoice(Instant from, long seconds) {
        return invoice(schema, from, seconds);
    }

    /** What {@code period_totals} gives, as in "calls 7, vcpus 32", or its error. */
    String invoice(String tenant, Instant from, long seconds) {
        return answer(
                ("SELECT coalesce(string_agg(format('%%s %%s', meter, trim_scale(value)), ', ' ORDER BY meter), '')"
                                + " FROM %s.period_totals('%s', '%s', '%s')")
                        .formatted(schema, from, from.plusSeconds(seconds), tenant));
    }

    /** Likewise from the view, for the windows of one size. */
    String inView(long sizeS, Instant from, long seconds) {
        return answer("""
                SELECT coalesce(string_agg(format('%%s %%s', meter, trim_scale(value)), ', ' ORDER BY meter), '') FROM (
                    SELECT meter, sum(CASE aggregate WHEN 'sum' THEN sum ELSE value END) AS value FROM %1$s.adjusted_totals
                    WHERE tenant = '%1$s' AND window_s = %2$s AND window_start >= '%3$s' AND window_start < '%4$s'
                    GROUP BY meter) AS meters""".formatted(schema, sizeS, from, from.plusSeconds(seconds)));
    }

    List<String> aside(String column, String table) {
        return postgres.sql(
                "SELECT window_s || ' ' || trim_scale(%s) FROM %s.superseded_%s ORDER BY window_s, window_start"
                        .formatted(column, schema, table));
    }

    private String answer(String query) {
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            row.next();
            return row.getString(1);
        } catch (SQLException e) {
            return e.getMessage();
        }
    }
}
