package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.connectors.postgres.DatabaseUrl;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.Cli;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each test has a schema and a tenant of one name. The database publishes all its tables. */
@Tag("long")
class PostgresSinkTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 4L), 8, 1, 1, 3);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, SETTINGS);

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private static Postgres postgres;

    @BeforeAll
    static void startDatabase() throws Exception {
        postgres = new Postgres(CHILDREN);
        postgres.sql("CREATE PUBLICATION everything FOR ALL TABLES");
    }

    @AfterAll
    static void stopDatabase() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @Test
    void underAPublicationAnAmendmentChangesAddsAndDropsRowsAndTheSealFollows() throws IOException {
        // The schema is made first, since the amendment must come within lateness.
        sink(CLUSTER, "published").exits(0);
        Instant time = send(CLUSTER, "published", 1);
        sink(CLUSTER, "published").exits(0);
        postgres.sql("""
                INSERT INTO published.totals (window_s, window_start, tenant, meter, owner, count, sum, meter_sha256, without_value)
                SELECT window_s, window_start, tenant, 'lost', owner, 9, 9, '', 0 FROM published.totals WHERE tenant = 'published'""");
        Events.send(
                CLUSTER, Events.json("published", "calls", 2, time, 10), Events.json("published", "new", 1, time, 5));
        Events.awaitCurrent(CLUSTER, time);
        sink(CLUSTER, "published").exits(0);
        assertThat(totals("published")).containsExactly("calls 2 11", "new 1 5");

        awaitSealed(CLUSTER, time);
        sink(CLUSTER, "published").exits(0);
        var state =
                CLUSTER.api().window(Events.window(time), "-", Duration.ZERO).state();
        assertThat(postgres.sql("SELECT version || ' ' || extract(epoch FROM as_of)::bigint FROM published.windows"
                        + " WHERE sealed AND window_s = 2 AND window_start = to_timestamp("
                        + Events.window(time).startS() + ")"))
                .containsExactly(state.version() + " " + state.asOf().getEpochSecond());
    }

    @Test
    void rowsThatDifferOnlyInAggregateOrDimensionsStayApartThroughAnAmendment() throws IOException {
        CLUSTER.done("patch", "v1", "--set", """
                meters=[{"name": "m", "type": "vm", "aggregate": "max", "by": ["value"]},
                        {"name": "m", "type": "login", "aggregate": "distinct", "verbatim": true}]""");
        sink(CLUSTER, "defined").exits(0);
        Instant time = Instant.now();
        for (int value = 1; value <= 2; value++) {
            Events.send(
                    CLUSTER,
                    Events.json("defined", "vm", value, time, value),
                    Events.json("defined", "login", value, time, value),
                    Events.json("defined", "login", -value, time, 1));
            Events.awaitCurrent(CLUSTER, time);
            sink(CLUSTER, "defined").exits(0);
        }
        assertThat(postgres.sql("SELECT concat_ws(' ', aggregate, dimensions, count, value) FROM defined.totals"
                        + " WHERE window_s = 2 AND tenant = 'defined' ORDER BY 1"))
                .containsExactly("distinct {} 4 2", "max {\"value\": \"1\"} 1 1", "max {\"value\": \"2\"} 1 2");
    }

    @Test
    void backfilledLatestAndDistinctValuesAreThoseOfTheExport(@TempDir Path dir) throws IOException {
        CLUSTER.done("patch", "v1", "--set", """
                meters=[{"name": "last", "type": "merged", "aggregate": "latest"},
                        {"name": "users", "type": "merged", "aggregate": "distinct"}]""");
        // Enough that some share a range of buckets, and one name that is stored escaped.
        List<String> tenants = Stream.concat(
                        IntStream.range(0, 20).mapToObj(i -> "merged" + i), Stream.of("merged\1" + "0"))
                .toList();
        Instant start = Instant.ofEpochSecond(Events.window(Instant.now()).startS());
        post(tenants, start.plusMillis(500), 5);
        post(tenants, start.plusMillis(900), 7);
        awaitSealed(CLUSTER, start);

        post(tenants, start.plusMillis(100), 5, "--backfill");
        post(tenants, start.plusMillis(200), 9, "--backfill");
        sink(CLUSTER, "merged").exits(0);
        assertThat(adjustedValues()).hasSize(2 * tenants.size()).containsOnly("last 4 7", "users 4 3");

        post(tenants, start.plusMillis(950), 2, "--backfill");
        sinkThroughANodeWithAnOldStatus("merged");
        assertThat(adjustedValues()).containsOnly("last 5 2", "users 5 4");

        Path file = dir.resolve("export.jsonl");
        CLUSTER.run("export", "--from", start, "--to", start.plusSeconds(2), "--format", "jsonl", "--out", file)
                .exits(0);
        List<String> exported = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            JsonNode row = Json.MAPPER.readTree(line);
            if (row.path("tenant").asText().startsWith("merged")) {
                exported.add(row.path("meter").asText() + " " + row.path("count") + " "
                        + row.path("value").asText());
            }
        }
        assertThat(exported).containsExactlyInAnyOrderElementsOf(adjustedValues());
    }

    @Test
    void aBackfilledDistinctRowThatDoesNotFitTheHeapIsMerged(@TempDir Path dir) throws Exception {
        int members = 200_000;
        try (TestCluster own = TestCluster.of(3, SETTINGS).start()) {
            own.done("patch", "v1", "--set", """
                    meters=[{"name": "users", "type": "crowd", "value": "user", "aggregate": "distinct"}]""");
            Instant time = Instant.now().plusSeconds(1);
            awaitSealed(own, time);
            String event = """
                    {"specversion":"1.0","source":"s","id":"%d","subject":"crowd","type":"crowd","time":"%s","data":{"user":"u%1$0100d"}}""";
            Path file = Files.write(
                    dir.resolve("crowd.jsonl"),
                    IntStream.range(0, members)
                            .mapToObj(i -> event.formatted(i, time))
                            .toList());
            own.done("send", file, "--backfill");
            TestCluster.await("all are adjustments", () -> own.api().logsBehindWithBackfills() == 0);

            List<String> command = Children.javaCommand(
                    List.of("-Xmx64m"), Switchyard.class.getName(), "sink", "postgres", "--once", "--schema=crowd");
            command.addAll(List.of(
                    "--window=2s",
                    "--database",
                    postgres.url(),
                    "--dir",
                    own.dir().toString()));
            Process sink = CHILDREN.start(command, Map.of());
            assertThat(sink.waitFor()).as(CHILDREN.output(sink)).isZero();
        }

        assertThat(postgres.sql("SELECT value FROM crowd.adjusted_totals")).containsExactly("" + members);
    }

    /** A node that is cut off answers with its own old status, and its other reads go to other nodes. */
    private static void sinkThroughANodeWithAnOldStatus(String schema) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try {
                byte[] body = CLUSTER.api().getBytes(exchange.getRequestURI().toString());
                if (exchange.getRequestURI().getPath().equals("/v1/status")) {
                    body = Json.MAPPER.writeValueAsBytes(
                            Json.MAPPER.readValue(body, ObjectNode.class).put("log_time", "2020-01-01T00:00:00Z"));
                }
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
            List<String> command = Children.javaCommand(
                    List.of(), Switchyard.class.getName(), "sink", "postgres", "--once", "--schema", schema);
            command.addAll(List.of(
                    "--database",
                    postgres.url(),
                    "--url",
                    "http://127.0.0.1:" + node.getAddress().getPort()));
            Process sink = CHILDREN.start(
                    command, Map.of("SWITCHYARD_TOKEN", CLUSTER.endpoints().token()));
            assertThat(sink.onExit().join().exitValue())
                    .as(CHILDREN.output(sink))
                    .isZero();
        } finally {
            node.stop(0);
        }
    }

    private static void post(List<String> tenants, Instant time, int value, String... options) throws IOException {
        Path file = Files.write(
                CLUSTER.dir().resolve("merged.jsonl"),
                tenants.stream()
                        .map(tenant -> Events.json(tenant, "merged", time, time, value))
                        .toList());
        CLUSTER.done(Stream.concat(Stream.of("send", file), Stream.of(options)).toArray());
    }

    private static List<String> adjustedValues() {
        return postgres.sql("SELECT concat_ws(' ', meter, count, value) FROM merged.adjusted_totals"
                + " WHERE window_s = 2 AND tenant LIKE 'merged%'");
    }

    @Test
    void aSecondSinkTakesOverFromOneThatFrozeInATransaction() throws Exception {
        sink(CLUSTER, "frozen").exits(0);
        Process first;
        try (Connection blocker = postgres.connect();
                Statement statement = blocker.createStatement()) {
            blocker.setAutoCommit(false);
            statement.execute("LOCK frozen.totals IN SHARE MODE");
            send(CLUSTER, "frozen", 1);
            first = CHILDREN.switchyard(
                    "sink",
                    "postgres",
                    "--database",
                    postgres.url(),
                    "--schema",
                    "frozen",
                    "--interval=0",
                    "--dir",
                    CLUSTER.dir());
            TestCluster.await(
                    "it is writing the window",
                    () -> !postgres.sql(
                                    "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%INTO totals%'")
                            .isEmpty());
            CHILDREN.signal(first, "STOP");
        }

        sink(CLUSTER, "frozen").exits(0);
        assertThat(totals("frozen")).containsExactly("calls 1 1");

        CHILDREN.signal(first, "CONT");
        send(CLUSTER, "frozen", 2);
        TestCluster.await("the first goes on", () -> totals("frozen").equals(List.of("calls 2 3")));
        Children.kill(first);
    }

    /** No vacuum can freeze a temporary table, so one that lasts holds back the whole server's oldest transaction. */
    @Test
    void aFollowingSinkKeepsNoTemporaryTable() throws Exception {
        send(CLUSTER, "following", 1);
        Process sink = CHILDREN.switchyard(
                "sink", "postgres", "--database", postgres.url(), "--schema", "following", "--dir", CLUSTER.dir());
        try {
            TestCluster.await("it has copied", () -> totals("following").equals(List.of("calls 1 1")));

            assertThat(postgres.sql("SELECT relname FROM pg_class WHERE relpersistence = 't'"))
                    .isEmpty();
        } finally {
            Children.kill(sink);
        }
    }

    @Test
    void behindATransactionPoolerItCopiesAndLeavesNothingOnTheSharedConnection() throws Exception {
        String pooled = postgres.behindTransactionPooler();
        String leftBehind = "SELECT name FROM pg_settings WHERE source = 'session' AND setting <> reset_val"
                + " AND name NOT IN ('application_name', 'TimeZone', 'DateStyle')" // The pooler sets these for each
                // client.
                + " UNION SELECT statement FROM pg_prepared_statements";
        for (int value = 1; value <= 2; value++) {
            send(CLUSTER, "pooled", value);
            CLUSTER.done("sink", "postgres", "--once", "--schema=pooled", "--database", pooled);
        }

        assertThat(totals("pooled")).containsExactly("calls 2 3");
        Process other = CHILDREN.start(List.of(postgres.program("psql"), pooled, "-XAtc", leftBehind));
        assertThat(other.waitFor()).isZero();
        assertThat(CHILDREN.output(other)).isEmpty();
    }

    @Test
    void aDemandForTlsInTheEnvironmentIsNeverAnsweredInPlainText() throws Exception {
        Process sink = CHILDREN.start(
                Children.javaCommand(
                        List.of(),
                        Switchyard.class.getName(),
                        "sink",
                        "postgres",
                        "--once",
                        "--schema=plain",
                        "--database",
                        postgres.url(),
                        "--dir",
                        CLUSTER.dir()),
                Map.of("PGSSLMODE", "verify-full"));

        assertThat(sink.waitFor()).isEqualTo(1);
        assertThat(CHILDREN.output(sink)).contains("does not support SSL");
        assertThat(postgres.sql("TABLE plain.feed")).isEmpty();
    }

    @Test
    void theSinkPassesOverAStandbyThatIsListedFirst() throws Exception {
        try (Postgres standby = postgres.standby()) {
            String both = postgres.url().replace("@", "@" + standby.address() + ",");
            send(CLUSTER, "writable", 1);

            CLUSTER.done(
                    "sink",
                    "postgres",
                    "--once",
                    "--schema=writable",
                    "--database",
                    both + "?target_session_attrs=read-write");

            assertThat(totals("writable")).containsExactly("calls 1 1");
        }
    }

    @Test
    void tablesOfTheFirstFormatAreUpgradedWithTheirRows() throws IOException {
        Instant time = send(CLUSTER, "old", 1);
        postgres.sql("CREATE SCHEMA old; SET search_path = old;" + script(1)
                + """
                    INSERT INTO feed VALUES (1, '%s', 0);
                    INSERT INTO windows VALUES (2, to_timestamp(%d), 1, false, now());
                    INSERT INTO totals VALUES (2, to_timestamp(%2$d), 'old', 'calls', 'v1', 1, 1, sha256('calls')),
                        (2, to_timestamp(0), 'old', 'expired', 'v1', 3, 4, sha256('expired'))""".formatted(
                        CLUSTER.status().clusterId(), Events.window(time).startS()));
        Events.send(CLUSTER, Events.json("old", "calls", 2, time, 10));
        Events.awaitCurrent(CLUSTER, time);

        sink(CLUSTER, "old").exits(0);

        assertThat(totals("old")).containsExactly("calls 2 11", "expired 3 4");
    }

    @Test
    void anUpgradeShowsTheLevelsThatRelease06HidInMissedSpans() throws IOException {
        postgres.sql("CREATE SCHEMA hidden; SET search_path = hidden;" + script(1)
                + "INSERT INTO feed VALUES (1, '%s', 0);"
                        .formatted(CLUSTER.status().clusterId()));
        for (int format = 2; format <= 8; format++) {
            postgres.sql("SET search_path = hidden;" + script(format));
        }
        postgres.sql("""
                SET search_path = hidden;
                INSERT INTO levels VALUES (2, to_timestamp(0), 'hidden', 'vcpus', '{}', 40);
                INSERT INTO totals VALUES (2, to_timestamp(0), 'hidden', 'unsealed', 'v1', 3, 4, sha256('unsealed'), 0);
                INSERT INTO missed VALUES (2, to_timestamp(0), to_timestamp(2), 'expired');
                CREATE VIEW users_own AS SELECT meter || ' ' || value FROM known_totals WHERE tenant = 'hidden'""");
        assertThat(postgres.sql("TABLE hidden.users_own")).isEmpty();

        sink(CLUSTER, "hidden").exits(0);

        assertThat(postgres.sql("TABLE hidden.users_own")).containsExactly("vcpus 40");
    }

    @Test
    void anUpgradeOfPublishedTablesNamesAllThatASubscriberNeeds() throws Exception {
        for (String schema : List.of("publisher", "subscriber")) {
            postgres.sql(
                    "CREATE SCHEMA %1$s; SET search_path = %1$s; %2$s %3$s".formatted(schema, script(1), script(2)));
        }
        postgres.sql(
                "INSERT INTO publisher.feed VALUES (2, '" + CLUSTER.status().clusterId() + "', 0)");

        Process sink = CHILDREN.switchyard(
                "sink",
                "postgres",
                "--once",
                "--database",
                postgres.url(),
                "--schema=publisher",
                "--dir",
                CLUSTER.dir());
        assertThat(sink.waitFor()).isZero();

        String said = CHILDREN.output(sink);
        Pattern.compile("ALTER TABLE[^;]*")
                .matcher(said)
                .results()
                .forEach(statement -> postgres.sql(statement.group().replace("publisher", "subscriber")));
        assertThat(postgres.sql("""
                SELECT DISTINCT 'publisher.' || table_name FROM information_schema.columns
                WHERE table_schema IN ('publisher', 'subscriber') AND table_name NOT IN ('adjusted_totals', 'known_totals', 'missed_windows')
                GROUP BY table_name, column_name, data_type HAVING count(*) = 1"""))
                .doesNotContain("publisher.feed")
                .isNotEmpty()
                .allMatch(said::contains);
    }

    static String script(int format) throws IOException {
        try (InputStream script = DatabaseUrl.class.getResourceAsStream("format-" + format + ".sql")) {
            return new String(script.readAllBytes(), UTF_8);
        }
    }

    @Test
    void onlyTheChosenSizesAreCopiedOldWindowsArePrunedAndAWiderChoiceBringsThemBack() throws IOException {
        String sizes = "SELECT window_s FROM chosen.totals WHERE tenant = 'chosen' ORDER BY 1";
        awaitSealed(CLUSTER, send(CLUSTER, "chosen", 1));

        sink(CLUSTER, "chosen", "--window", "4s").exits(0);
        sink(CLUSTER, "chosen").exits(0);
        assertThat(postgres.sql(sizes)).containsExactly("4");
        sink(CLUSTER, "chosen", "--window", "2s=1d,4s").exits(0);
        assertThat(postgres.sql(sizes)).containsExactly("2", "4");
        sink(CLUSTER, "chosen", "--window", "2s=1s", "--window", "4s").exits(0);
        assertThat(postgres.sql(sizes)).containsExactly("4");
        sink(CLUSTER, "chosen", "--window", "2s,4s").exits(0);
        assertThat(postgres.sql(sizes)).containsExactly("2", "4");
        assertThat(sink(CLUSTER, "chosen", "--window", "1h").exits(2).stderr()).contains("sizes are 2s, 4s");
    }

    @Test
    void theSinkGoesOnInARestoredClusterAndRefusesTheOldOneFromThen(@TempDir Path dir) throws IOException {
        Path backup = dir.resolve("history.backup");
        send(CLUSTER, "restored", 1);
        sink(CLUSTER, "restored").exits(0);
        awaitSealed(CLUSTER, send(CLUSTER, "restored", 2));
        CLUSTER.done("backup", backup);
        sink(CLUSTER, "earlier").exits(0);
        postgres.sql("UPDATE earlier.feed SET founded_s = founded_s - 3600");

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start()) {
            assertThat(sink(fresh, "restored").exits(1).stderr()).contains("awaits a restore");
            Instant complete = Instant.parse(
                    fresh.restoreAndConfirm(backup).get("complete_from").asText());
            TestCluster.await("windows are complete", () -> Instant.now().isAfter(complete.plusSeconds(4)));
            send(fresh, "restored", 4);

            sink(fresh, "restored").exits(0);
            assertThat(sink(fresh, "earlier").exits(1).stderr()).contains("another cluster or founding");
        }

        assertThat(totals("restored")).containsExactly("calls 3 7");
        assertThat(sink(CLUSTER, "restored").exits(1).stderr()).contains("another cluster");
    }

    @Test
    void aSchemaOfAnEarlierFoundingFromTheSameCharterIsRefused() throws IOException {
        send(CLUSTER, "refounded", 1);
        sink(CLUSTER, "refounded").exits(0);
        sink(CLUSTER, "refounded").exits(0);

        postgres.sql("UPDATE refounded.feed SET founded_s = founded_s - 3600");

        assertThat(sink(CLUSTER, "refounded").exits(1).stderr()).contains("another cluster or founding");
    }

    @Test
    void aSizeThatIsNoLongerCopiedLeavesTheViewUntilItIsAgain() throws IOException {
        send(CLUSTER, "dropped", 1);
        TestCluster.await("both sizes are copied", () -> {
            sink(CLUSTER, "dropped").exits(0);
            return inView("dropped").equals(List.of("2 1", "4 1"));
        });

        sink(CLUSTER, "dropped", "--window", "2s=1d").exits(0);
        assertThat(inView("dropped")).containsExactly("2 1");
        assertThat(postgres.sql("SELECT sum FROM dropped.totals WHERE tenant = 'dropped'"))
                .hasSize(2);
        sink(CLUSTER, "dropped", "--window", "2s,4s").exits(0);
        assertThat(inView("dropped")).containsExactly("2 1", "4 1");
    }

    @Test
    void whatARestoredClusterLacksIsSetAsideAndAnExpiredWindowIsNeverItsAdjustmentsAlone(@TempDir Path dir)
            throws IOException {
        Path backup = dir.resolve("history.backup");
        Instant time = send(CLUSTER, "lost", 1);
        awaitSealed(CLUSTER, time);
        backfill("lost", time, 10);
        sink(CLUSTER, "lost").exits(0);
        CLUSTER.done("backup", backup);
        backfill("lost", time, 100);
        sink(CLUSTER, "lost").exits(0);
        assertThat(inView("lost")).containsExactly("2 111", "4 111");
        // As from a cluster whose clocks ran ahead.
        postgres.sql("""
                INSERT INTO lost.windows VALUES (4, '2100-01-01Z', 9, true, now());
                INSERT INTO lost.totals (window_s, window_start, tenant, meter, owner, count, sum, meter_sha256, without_value)
                VALUES (4, '2100-01-01Z', 'lost', 'calls', 'v1', 1, 1000, '', 0)""");

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start()) {
            fresh.restoreAndConfirm(backup);
            fresh.done("retention", "--window", "2s=1s");
            TestCluster.await(
                    "the small window has expired",
                    () -> catchThrowable(() -> fresh.api().window(Events.window(time), "-", Duration.ZERO)) != null);
            sink(fresh, "lost").exits(0);
            sink(fresh, "afresh").exits(0);

            Instant start = Instant.ofEpochSecond(Events.window(time).startS());
            assertNoInvoice("lost", start, start.plusSeconds(2), "superseded");
            assertThat(postgres.sql("SELECT sum FROM lost.superseded_adjustments"))
                    .containsExactly("100", "100");
            postgres.sql("DELETE FROM lost.superseded_adjustments");
            sink(fresh, "lost").exits(0);
            assertThat(postgres.sql(invoice("lost", start, start.plusSeconds(2))))
                    .contains("11");

            // As if this cluster's charter had first been founded from an older backup, which lacked an adjustment.
            postgres.sql("""
                    WITH moved AS (DELETE FROM afresh.adjustments WHERE tenant = 'lost' RETURNING *)
                    INSERT INTO afresh.superseded_adjustments SELECT (SELECT cluster FROM afresh.feed), * FROM moved;
                    UPDATE afresh.feed SET founded_s = founded_s - 1""");
            sink(fresh, "afresh").exits(0);
        }

        assertThat(inView("lost")).containsExactly("2 11", "4 11");
        assertThat(postgres.sql("SELECT sum FROM lost.superseded_totals")).containsExactly("1000");
        assertThat(inView("afresh", "lost")).containsExactly("4 11");
        assertThat(postgres.sql("SELECT sum FROM afresh.superseded_adjustments"))
                .isEmpty();
    }

    @Test
    void anIncompleteWindowIsMissedUnlessTheOldClusterGaveItAndIsNeverItsAdjustmentsAlone(@TempDir Path dir)
            throws IOException {
        Path backup = dir.resolve("history.backup");
        CLUSTER.done("backup", backup);
        awaitSealed(CLUSTER, send(CLUSTER, "cut", 5));
        sink(CLUSTER, "cut").exits(0);

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start()) {
            Instant complete = Instant.parse(
                    fresh.restoreAndConfirm(backup).get("complete_from").asText());
            Instant last = complete.minusSeconds(1);
            awaitSealed(fresh, complete.plusSeconds(4));
            Path late = Files.writeString(
                    dir.resolve("late.jsonl"), Events.json("cut", "calls", 2, complete.plusSeconds(4), 20));
            fresh.done("send", late, "--backfill");
            sink(fresh, "cut").exits(0);
            // As from a backfill into the last incomplete windows, which take one unless they end just at that time.
            postgres.sql("""
                    INSERT INTO cut.adjustments SELECT -window_s, window_s, to_timestamp(%d / window_s * window_s),
                        reason, version, at, tenant, meter, 1, 100, 0, aggregate, dimensions
                    FROM cut.adjustments WHERE tenant = 'cut'""".formatted(last.getEpochSecond()));
            assertThat(postgres.sql("SELECT sum FROM cut.adjustments WHERE tenant = 'cut' ORDER BY 1"))
                    .containsExactly("20", "20", "100", "100");
            assertThat(inView("cut")).containsExactly("2 25", "4 25");

            // As if an earlier restore, from an older backup, had lacked more.
            postgres.sql("INSERT INTO cut.missed VALUES (2, '2020-01-01Z', 'infinity', 'incomplete')");
            sink(fresh, "cut").exits(0);
            assertThat(inView("cut")).containsExactly("2 25", "4 25");
            assertThat(postgres.sql("SELECT window_s || ' ' || reason FROM cut.missed"
                            + " WHERE tstzrange(since, until) @> '" + last + "'::timestamptz ORDER BY 1"))
                    .containsExactly("2 incomplete", "4 incomplete");
            assertNoInvoice("cut", last.minusSeconds(60), last.plusSeconds(60), "incomplete");
        }
    }

    @Test
    void theOldClustersUnsealedCopyOfAnIncompleteWindowIsMarkedAndOutlastsExpiry(@TempDir Path dir) throws IOException {
        Path backup = dir.resolve("history.backup");
        CLUSTER.done("backup", backup);
        Instant sent = send(CLUSTER, "outlasts", 5);
        awaitSealed(CLUSTER, sent);
        sink(CLUSTER, "outlasts").exits(0);
        // As if the cluster had been lost before the seal.
        postgres.sql("UPDATE outlasts.windows SET sealed = false");

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start()) {
            Instant complete = Instant.parse(
                    fresh.restoreAndConfirm(backup).get("complete_from").asText());
            Instant later = complete.plusSeconds(4);
            awaitSealed(fresh, later);
            fresh.done("retention", "--window", "2s=1s");
            TestCluster.await(
                    "the small window has expired",
                    () -> catchThrowable(() -> fresh.api().window(Events.window(later), "-", Duration.ZERO)) != null);
            sink(fresh, "outlasts").exits(0);

            assertThat(inView("outlasts")).containsExactly("2 5", "4 5");
            assertThat(missed("outlasts", sent)).containsExactly("2 unsealed", "4 unsealed");
            Instant start = Instant.ofEpochSecond(Events.window(sent).startS());
            assertNoInvoice("outlasts", start, start.plusSeconds(2), "unsealed");
            assertThat(postgres.sql("SELECT reason FROM outlasts.missed"
                            + " WHERE window_s = 2 AND tstzrange(since, until) @> '" + later + "'::timestamptz"))
                    .containsExactly("expired");
        }
    }

    @Test
    void whatTheOldClusterSealedBesideAStandbyIsNeitherBackfilledAgainNorInvoiced(@TempDir Path dir)
            throws IOException {
        Path backup = dir.resolve("history.backup");
        CLUSTER.done("backup", backup);

        try (TestCluster standby = TestCluster.awaitingRestore(SETTINGS).start()) {
            Instant later = Instant.now().plusSeconds(SETTINGS.maxFutureS() + 1);
            TestCluster.await("max-future has passed", () -> Instant.now().isAfter(later));
            Instant sent = send(CLUSTER, "beside", 5);
            // A sender that has switched already.
            standby.done("reopen");
            Events.send(standby, Events.json("beside", "calls", 70, Instant.now(), 70));
            awaitSealed(CLUSTER, sent);
            sink(CLUSTER, "beside").exits(0);
            Path again = Files.writeString(dir.resolve("again.jsonl"), Events.json("beside", "calls", 5, sent, 5));

            standby.run("send", again, "--backfill").exits(1);
            standby.restoreAndConfirm(backup);
            standby.run("send", again, "--backfill").exits(1);
            sink(standby, "beside").exits(0);

            assertThat(inView("beside")).containsExactly("2 5", "4 5");
            Instant start = Instant.ofEpochSecond(Events.window(sent).startS());
            assertNoInvoice("beside", start, start.plusSeconds(2), "unsealed");
        }
    }

    @Test
    void aWindowThatReturnsAtASecondRestoreIsNoLongerSetAside(@TempDir Path dir) throws IOException {
        Path backup = dir.resolve("history.backup");
        send(CLUSTER, "back", 5);
        awaitSealed(CLUSTER, send(CLUSTER, "back", 70));
        CLUSTER.done("backup", backup);
        // As if the charter had first been founded from an older backup, which lacked every window.
        String setAside = """
                WITH moved AS (DELETE FROM back.windows WHERE sealed RETURNING *)
                INSERT INTO back.superseded_windows SELECT (SELECT cluster FROM back.feed), * FROM moved;
                WITH moved AS (DELETE FROM back.totals RETURNING *)
                INSERT INTO back.superseded_totals SELECT (SELECT cluster FROM back.feed), * FROM moved;
                UPDATE back.feed SET founded_s = founded_s - 1;
                """;

        try (TestCluster fresh = TestCluster.awaitingRestore(SETTINGS).start()) {
            fresh.restoreAndConfirm(backup);
            sink(fresh, "back").exits(0);
            // The large windows were set aside before they had sealed.
            postgres.sql(setAside + "UPDATE back.superseded_windows SET sealed = false WHERE window_s = 4");
            sink(fresh, "back").exits(0);
            assertThat(postgres.sql("SELECT window_s FROM back.superseded_windows"))
                    .isEmpty();
            assertThat(postgres.sql("SELECT sum FROM back.superseded_totals")).isEmpty();

            // The cluster has these windows, but not these totals, which may be the only copy. More events may be other
            // ones.
            postgres.sql(setAside + """
                    UPDATE back.superseded_totals SET sum = 71 WHERE tenant = 'back' AND sum = 70 AND window_s = 2;
                    UPDATE back.superseded_windows SET sealed = false WHERE window_s = 4;
                    UPDATE back.superseded_totals SET count = count - 1, sum = 500
                    WHERE tenant = 'back' AND sum >= 70 AND window_s = 4""");
            sink(fresh, "back").exits(0);
        }

        assertThat(postgres.sql("SELECT window_s FROM back.superseded_windows ORDER BY 1"))
                .containsExactly("2", "4");
        assertThat(
                        postgres.sql(
                                "SELECT sum FROM back.superseded_totals WHERE tenant = 'back' AND (window_s, sum) <> (4, 5) ORDER BY 1"))
                .containsExactly("71", "500");
        assertThat(postgres.sql("SELECT sum FROM back.superseded_totals WHERE window_s = 2"))
                .containsExactly("71");
        assertThat(inView("back")).containsExactly("2 75", "4 75");
    }

    @Test
    void aRestatementThatFailsHalfWayIsNeverCopied() throws IOException {
        Instant from = Instant.ofEpochSecond(Instant.now().getEpochSecond() / 600 * 600 - 7200);
        Instant to = from.plusSeconds(600);
        backfill("halved", from, 1);
        backfill("halved", to.minusSeconds(1), 10);
        CLUSTER.done("deploy", "picky", "--jar", CLUSTER.jar(DoublesButFailsOnTheLastSecond.class));
        Object[] restate = {"restate", "--from", from, "--to", to, "--with", "picky", "--abandon"};

        CLUSTER.run(Arrays.copyOf(restate, restate.length - 1)).exits(3);
        sink(CLUSTER, "halved").exits(3);
        assertThat(inView("halved")).containsExactly("2 11", "4 11");

        CLUSTER.done(restate);
        sink(CLUSTER, "halved").exits(0);

        assertThat(inView("halved")).containsExactly("2 11", "4 11");
        assertThat(missed("halved", to.minusSeconds(1))).isEmpty();
        assertThat(postgres.sql(invoice("halved", from, to))).containsExactly("11");
    }

    @Test
    void aWindowThatWasHeldUpAtOnePassAndHasExpiredByTheNextIsMissed() throws IOException {
        try (TestCluster own = TestCluster.of(3, SETTINGS).start()) {
            own.done("patch", "v1", "--jar", own.jar(AlwaysFails.class));
            Instant time = Instant.now();
            Events.send(own, Events.json("held", "calls", 1, time, 1));
            TestCluster.await("it is due to seal", () -> own.status().logTime().isAfter(time.plusSeconds(13)));
            sink(own, "held").exits(0);

            own.done("patch", "v1", "--jar", own.jar(CountsAsSent.class));
            own.done("retention", "--window", "2s=1s");
            TestCluster.await(
                    "the small window has expired",
                    () -> catchThrowable(() -> own.api().window(Events.window(time), "-", Duration.ZERO)) != null);
            sink(own, "held").exits(0);

            assertThat(missed("held", time)).containsExactly("2 expired");
            assertNoInvoice("held", time.minusSeconds(60), time.plusSeconds(60), "expired");
        }
    }

    public static final class AlwaysFails implements Job {
        @Override
        public void process(Event event, Meters meters) {
            throw new IllegalStateException("no such plan");
        }
    }

    public static final class CountsAsSent implements Job {
        @Override
        public void process(Event event, Meters meters) {
            meters.addAsSent();
        }
    }

    /** The manual's query. */
    private static String invoice(String schema, Instant from, Instant to) {
        return "SELECT sum(sum) FROM %s.adjusted_totals WHERE window_s = 2 AND window_start >= '%s' AND window_start < '%s'"
                        .formatted(schema, from, to)
                + " GROUP BY tenant, meter";
    }

    /** Also for a tenant that has no row there, since its rows may be what is missing. */
    private static void assertNoInvoice(String schema, Instant from, Instant to, String reason) {
        String all = invoice(schema, from, to);
        for (String query : List.of(all, all.replace("WHERE", "WHERE tenant = 'absent' AND meter = 'calls' AND"))) {
            assertThatThrownBy(() -> postgres.sql(query)).hasMessageContainingAll("cannot be trusted", "as " + reason);
        }
    }

    private static List<String> missed(String schema, Instant time) {
        return postgres.sql(
                "SELECT window_s || ' ' || reason FROM %s.missed WHERE tstzrange(since, until) @> '%s'::timestamptz ORDER BY 1"
                        .formatted(schema, time));
    }

    public static final class DoublesButFailsOnTheLastSecond implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.time().getEpochSecond() % 600 == 599) {
                throw new IllegalStateException("no such plan");
            }
            meters.addAsSent();
            meters.addAsSent();
        }
    }

    private static void backfill(String tenant, Instant time, int value) throws IOException {
        Path file = Files.writeString(
                CLUSTER.dir().resolve("late.jsonl"), Events.json(tenant, "calls", value, time, value));
        CLUSTER.done("send", file, "--backfill");
    }

    private static List<String> inView(String name) {
        return inView(name, name);
    }

    private static List<String> inView(String schema, String tenant) {
        return postgres.sql(
                "SELECT window_s || ' ' || sum(sum) FROM %s.known_totals WHERE tenant = '%s' GROUP BY window_s ORDER BY 1"
                        .formatted(schema, tenant));
    }

    /** Returns the event's time, once its small window counts it. */
    private static Instant send(TestCluster cluster, String tenant, int value) throws IOException {
        Instant time = Instant.now();
        Events.send(cluster, Events.json(tenant, "calls", value, time, value));
        Events.awaitCurrent(cluster, time);
        return time;
    }

    /** Waits for the windows of both sizes. */
    private static void awaitSealed(TestCluster cluster, Instant time) {
        TestCluster.await(
                "the windows are sealed",
                () -> cluster.api()
                        .window(Events.window(time.plusSeconds(2)), "-", Duration.ZERO)
                        .state()
                        .sealed());
    }

    private static Cli sink(TestCluster cluster, String schema, Object... more) {
        Stream<Object> command =
                Stream.of("sink", "postgres", "--once", "--database", postgres.url(), "--schema", schema);
        return cluster.run(Stream.concat(command, Stream.of(more)).toArray());
    }

    private static List<String> totals(String name) {
        return postgres.sql("SELECT meter || ' ' || sum(count) || ' ' || sum(sum) FROM %s.totals".formatted(name)
                + " WHERE window_s = 2 AND tenant = '" + name + "' GROUP BY meter ORDER BY meter");
    }
}
