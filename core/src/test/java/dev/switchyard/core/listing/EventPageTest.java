package dev.switchyard.core.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.partition.WrittenLog;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventPageTest {
    private static final Instant FIRST = Instant.ofEpochSecond(WrittenLog.FIRST_S);

    @ParameterizedTest
    @ValueSource(ints = {7, 100, 10_000})
    void pagesOfAnySizeListEachEventOfTheTenantAndSpanOnce(int limit) {
        WrittenLog log = WrittenLog.random(limit, 80, 5);
        EventQuery query = new EventQuery("t1", FIRST.plusSeconds(10), FIRST.plusSeconds(40), null, null);

        assertThat(list(log, query, limit))
                .map(JsonNode::toString)
                .anyMatch(event -> event.contains("adjusted"))
                .containsExactlyInAnyOrderElementsOf(log.sent.stream()
                        .filter(sent -> sent.tenant().equals("t1"))
                        .filter(sent -> sent.timeS() >= query.from().getEpochSecond()
                                && sent.timeS() < query.to().getEpochSecond())
                        .map(sent -> "{\"event\":%s,\"logged_at\":\"%s\",\"status\":\"%s\"}"
                                .formatted(WrittenLog.json(sent), Instant.ofEpochSecond(sent.loggedS()), sent.status()))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100})
    void pagesThatGoOnWithOneReadingAreThoseThatReadAnew(int limit) {
        WrittenLog log = WrittenLog.random(limit, 80, 5);
        EventQuery query = new EventQuery("t1", FIRST.plusSeconds(10), FIRST.plusSeconds(40), null, null);
        EventCursor start = EventCursor.at(0, query.among(WrittenLog.SETTINGS).firstLoggedS());
        LogWalk walk = new LogWalk(WrittenLog.SETTINGS, log.state.checkpointOrStartFor(start.loggedS()));
        int pages = 0;
        for (EventPage page = new EventPage(query, start, limit); ; page = page.next(limit), pages++) {
            for (int index = (int) walk.index() + 1; index < log.entries.size() && !page.isFull(); index++) {
                walk.read(index, PartitionEntry.decode(log.entries.get(index)), page);
                page.reach(walk.timeS());
            }
            EventPage anew = readAnew(log, query, start, limit);
            assertThat(page.json().copy()).isEqualTo(anew.json().copy());
            assertThat(page.cursor()).isEqualTo(anew.cursor());
            assertThat(page.isFull()).isEqualTo(anew.isFull());
            start = page.cursor();
            if (!page.isFull()) {
                break;
            }
        }
        assertThat(pages).isEqualTo((list(log, query, 10_000).size() - 1) / limit);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 120_000, 1_000_000, 999_999_999})
    void aTimeKeepsItsFraction(int nanos) {
        WrittenLog log = new WrittenLog();
        Instant time = FIRST.plusNanos(nanos);
        log.send(
                List.of(event("a", "x", "0", ""), event("a", "x", "1", "").replace(FIRST.toString(), time.toString())));
        assertThat(list(log, new EventQuery("a", FIRST, FIRST.plusSeconds(1), null, null), 10))
                .map(listed -> listed.at("/event/time").asText())
                .containsExactly(FIRST.toString(), time.toString());
    }

    @Test
    void aTenantOfTheSameBucketIsLeftOutAndAMeterOrAnIdNarrows() {
        String neighbour = IntStream.range(0, 1 << 20)
                .mapToObj(i -> "n" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("a"))
                .findFirst()
                .orElseThrow();
        WrittenLog log = new WrittenLog();
        log.send(List.of(event("a", "x", "1", ""), event(neighbour, "x", "2", ""), event("a", "y", "3", "")));

        assertThat(ids(log, null, null)).containsExactly("1", "3");
        assertThat(ids(log, "y", null)).containsExactly("3");
        assertThat(ids(log, null, "1")).containsExactly("1");
        assertThat(ids(log, null, "2")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ",\"data\":{\"value\":-0.00000000000000000000000000000000000001}",
                ",\"data\":{\"value\":99999999999999999999999999999999999999,\"a\":[1,null,{\"b\":\"é\\n\"}]}",
                ",\"data\":{\"value\":\"007\"}",
                ",\"data\":{\"region\":\"eu\"},\"traceparent\":\"00-ab\"",
                ",\"data\":12",
                ",\"data\":{\"value\":1.5,\"a\":{\"value\":\"}\"}},\"traceparent\":\"00-ab\"",
                ",\"x\":\"data\",\"data\":{\"a\":\"b c\",\"value\":2}",
                ",\"x\":true,\"data\":{\"value\":2}",
                ",\"data\":{ \"a\" : [ 1,\t2 ] , \"value\":2 }",
                ",\"data\":{ \"value\":2 }",
                ",\"data\":\"words\",\"datacontenttype\":\"text/plain\"",
                ",\"data_base64\":\"AAEC\",\"datacontenttype\":\"application/octet-stream\""
            })
    void anEventComesBackAsItWasSent(String more) {
        WrittenLog log = new WrittenLog();
        String sent = event("a", "x", "1", more);
        log.send(List.of(sent));

        assertThat(list(log, new EventQuery("a", FIRST, FIRST.plusNanos(1), null, null), 1))
                .map(listed -> listed.get("event"))
                .containsExactly(Json.decode(Bytes.utf8(sent), JsonNode.class));
    }

    private static String event(String tenant, String meter, String id, String more) {
        return "{\"specversion\":\"1.0\",\"id\":\"%s\",\"source\":\"s\",\"subject\":\"%s\",\"type\":\"%s\",\"time\":\"%s\"%s}"
                .formatted(id, tenant, meter, FIRST, more);
    }

    private static List<String> ids(WrittenLog log, String meter, String id) {
        return list(log, new EventQuery("a", FIRST, FIRST.plusSeconds(1), meter, id), 10).stream()
                .map(listed -> listed.at("/event/id").asText())
                .toList();
    }

    private static EventPage readAnew(WrittenLog log, EventQuery query, EventCursor cursor, int limit) {
        EventPage page = new EventPage(query, EventCursor.parse(cursor.toString()), limit);
        LogWalk walk = new LogWalk(WrittenLog.SETTINGS, log.state.checkpointOrStartFor(cursor.loggedS()));
        for (int index = (int) walk.index() + 1; index < log.entries.size(); index++) {
            walk.read(index, PartitionEntry.decode(log.entries.get(index)), page);
            page.reach(walk.timeS());
        }
        return page;
    }

    private static List<JsonNode> list(WrittenLog log, EventQuery query, int limit) {
        List<JsonNode> listed = new ArrayList<>();
        EventCursor cursor = EventCursor.at(0, query.among(WrittenLog.SETTINGS).firstLoggedS());
        while (cursor != null) {
            EventPage page = readAnew(log, query, cursor, limit);
            assertThat(page.count()).isLessThanOrEqualTo(limit);
            Json.decode(
                            new Encoder()
                                    .putByte('[')
                                    .putRaw(page.json())
                                    .putByte(']')
                                    .bytes(),
                            JsonNode.class)
                    .forEach(listed::add);
            cursor = page.isFull() ? page.cursor() : null;
        }
        return listed;
    }
}
