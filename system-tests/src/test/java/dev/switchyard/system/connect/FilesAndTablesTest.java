package dev.switchyard.system.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.system.Cli;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The commands send, export, changes and sink postgres. */
@Tag("long")
class FilesAndTablesTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L), 16, 5, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private static final String HUGE = "9".repeat(38) + "." + "0".repeat(37) + "1";

    @TempDir
    Path dir;

    @Test
    void sendCountsEachGoodLineOnceAndNamesTheOthers() throws IOException {
        Instant time = Instant.now();
        String good = Events.json("send", "calls", 1, time, "0.1");
        Path file = Files.writeString(
                dir.resolve("events.jsonl"),
                String.join(
                        "\r\n",
                        "\uFEFF" + good,
                        "",
                        good.substring(0, 40),
                        Events.json("send", "calls", 2, time, "0.2"),
                        Events.json("send", "calls", 3, time.minusSeconds(3600), 5),
                        good));

        JsonNode first = CLUSTER.run("send", file, "--json").exits(1).json();
        Cli again = CLUSTER.run("send", file).exits(1);

        assertThat(first.findValuesAsText("line")).containsExactly("3", "5");
        assertThat(first.findValuesAsText("reason")).containsExactly("invalid", "too_late");
        assertThat(first.get("accepted").asInt()).isEqualTo(2);
        assertThat(again.stdout()).contains("0 accepted, 3 duplicate, 2 refused");
        assertThat(again.stderr()).contains("line 5: too_late");
        assertThat(Events.totals(CLUSTER, "send", time)).containsExactly("calls 2 0.3");
    }

    @Test
    void sendTakesAGzippedArrayLargerThanAnyRequestFromAPipe() throws Exception {
        Instant time = Instant.now().plusSeconds(4);
        String event = Events.json("piped", "calls", "ID", time, 2);
        Process send = CHILDREN.switchyard("send", "-", "--dir", CLUSTER.dir());

        try (OutputStream pipe = new GZIPOutputStream(send.getOutputStream())) {
            pipe.write(IntStream.range(0, 30_000)
                    .mapToObj(id -> event.replace("ID", "" + id))
                    .collect(Collectors.joining(",", "[", "]"))
                    .getBytes(UTF_8));
        }

        assertThat(send.waitFor()).isZero();
        assertThat(Events.totals(CLUSTER, "piped", time)).containsExactly("calls 30000 60000");
    }

    @Test
    void anExportWaitsForTheSealAndKeepsTextAsTextAndSumsAsNumbers() throws IOException {
        Instant time = Instant.now().minusSeconds(6);
        String tenant = "=cmd|\"x\",\ny";
        send(Events.json(tenant, "-refund", 1, time, "-0.5"), Events.json(tenant, "big", 1, time, HUGE));
        Events.awaitCurrent(CLUSTER, time);
        Path file = dir.resolve("usage.csv");

        assertThat(export(time, "--out", file).exits(1).stderr()).contains("not sealed");
        assertThat(export(time.plusSeconds(60), "--allow-unsealed").exits(1).stderr())
                .contains("pending");
        assertThat(dir).isEmptyDirectory();
        assertThat(export(time, "--allow-unsealed").exits(0).stdout()).contains(",false,");
        export(time, "--out", file, "--wait", "1m").exits(0);

        assertThat(Files.readString(file))
                .startsWith("window,start,version,sealed,as_of,tenant,meter,owner,count,sum,"
                        + "without_value,aggregate,dimensions,value,adjustment,reason\r\n")
                .contains(
                        ",\"'=cmd|\"\"x\"\",\ny\",\"'-refund\",\"v1\",1,-0.5,0,sum,,-0.5,,\r\n",
                        ",1," + HUGE + ",0,sum,," + HUGE + ",,\r\n");
        assertThat(export(time, "--format", "jsonl", "--tenant", tenant)
                        .exits(0)
                        .stdout()
                        .lines())
                .map(line -> Json.decode(Bytes.of(line.getBytes(UTF_8)), JsonNode.class))
                .map(row -> row.get("tenant").textValue() + " " + row.get("sum").textValue() + " " + row.get("sealed"))
                .containsExactlyInAnyOrder(tenant + " -0.5 true", tenant + " " + HUGE + " true");
        JsonNode feed = CLUSTER.done("changes");
        assertThat(feed.findValuesAsText("start")).contains(start(time).toString());
        assertThat(CLUSTER.done("changes", "--after", feed.get("next")).get("changes"))
                .allMatch(change ->
                        change.get("position").asLong() > feed.get("next").asLong());
    }

    @Test
    void anExportRefusesASpanThatCutsAWindow() {
        Cli cut = CLUSTER.run("export", "--window", "2s", "--from", "2027-01-04T10:00:01Z", "--to", "2027-01-05");

        assertThat(cut.exits(2).stderr()).contains("use 2027-01-04T10:00:00Z or 2027-01-04T10:00:02Z");
    }

    @Test
    void theSinkFollowsAmendmentsThroughItsOwnCrashAndTheDatabases() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN)) {
            Object[] command = {
                "sink", "postgres", "--database", postgres.url(), "--interval", "0", "--dir", CLUSTER.dir()
            };
            Process sink = CHILDREN.switchyard(command);
            TestCluster.await(
                    "it has made its tables",
                    () -> !postgres.sql("TABLE switchyard.feed").isEmpty());
            Instant time = Instant.now();
            String stored = "SELECT count || ' ' || sum FROM switchyard.totals WHERE tenant = 'sunk'";
            send(Events.json("sunk", "calls", 1, time, HUGE));
            TestCluster.await("the window is stored", () -> postgres.sql(stored).equals(List.of("1 " + HUGE)));

            postgres.crash();
            send(Events.json("sunk", "calls", 2, time, "-" + "9".repeat(38)));
            postgres.start();
            String amended = "2 0." + "0".repeat(37) + "1";
            TestCluster.await(
                    "the amendment is stored", () -> postgres.sql(stored).equals(List.of(amended)));
            Children.kill(sink);

            Instant later = Instant.now();
            String longest = new SplittableRandom(1)
                    .ints(1024, 0, 128)
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            send(Stream.of("odd\0", "odd\1" + "0", "odd\n\\.\n\"'); DROP TABLE totals; --é", longest)
                    .map(tenant -> Events.json(tenant, longest, 1, later, 1))
                    .toArray(String[]::new));
            Events.awaitCurrent(CLUSTER, later);
            CLUSTER.done("sink", "postgres", "--database", postgres.url(), "--once");
            postgres.sql("UPDATE switchyard.feed SET position = 0");
            CLUSTER.done("sink", "postgres", "--database", postgres.url(), "--once");

            assertThat(postgres.sql(stored)).containsExactly(amended);
            assertThat(postgres.sql("SELECT tenant FROM switchyard.totals WHERE length(meter) >= 1024"))
                    .hasSize(4)
                    .contains("odd\1" + "0", "odd\1" + "10", "odd\n\\.\n\"'); DROP TABLE totals; --é");
            postgres.sql("UPDATE switchyard.feed SET cluster = 'other'");
            assertThat(CLUSTER.run("sink", "postgres", "--database", postgres.url(), "--once")
                            .exits(1)
                            .stderr())
                    .contains("another cluster");
        }
    }

    private void send(String... events) throws IOException {
        Events.send(CLUSTER, events);
    }

    private static Instant start(Instant time) {
        return Instant.ofEpochSecond(Events.window(time).startS());
    }

    private static Cli export(Instant time, Object... more) {
        Stream<Object> span = Stream.of(
                "export",
                "--window",
                "2s",
                "--from",
                start(time).minusSeconds(20),
                "--to",
                start(time).plusSeconds(2));
        return CLUSTER.run(Stream.concat(span, Stream.of(more)).toArray());
    }
}
