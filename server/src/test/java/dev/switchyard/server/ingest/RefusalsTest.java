package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RefusalsTest extends IngestFixture {
    private static final String CUT_EMOJI = "key\uD83D";

    @Test
    void theNodeRefusesDataFromTheJavaClientThatHttpWouldRefuse() throws Exception {
        Object deep = 1;
        for (int depth = 0; depth < 40; depth++) {
            deep = List.of(deep);
        }
        EventBatch batch = new EventBatch()
                .add(withData(0, Map.of("fine", "😀")))
                .add(withData(1, Map.of(CUT_EMOJI, 1)))
                .add(withData(2, Map.of("deep", deep)))
                .add(withData(3, Map.of("Value", 7)))
                .add(event(4));

        BatchResult result = send(batch);

        assertThat(IntStream.range(0, 5).mapToObj(result::verdict))
                .containsExactly(Verdict.ACCEPTED, Verdict.INVALID, Verdict.INVALID, Verdict.INVALID, Verdict.ACCEPTED);
        assertThat(result.problem(1)).contains("lone surrogate");
        assertThat(result.problem(2)).contains("nested");
        assertThat(result.problem(3)).contains("Value");
        assertThat(cluster.accepted).hasSize(2);
        assertThat(refused(0, null))
                .extracting(RefusedEvents.Event::id, RefusedEvents.Event::detail)
                .containsExactlyInAnyOrder(
                        tuple("id-1", result.problem(1)),
                        tuple("id-2", result.problem(2)),
                        tuple("id-3", result.problem(3)));
    }

    @Test
    void aRefusedEventIsListedWithItsOwnTimeHoweverFarOff() throws Exception {
        Instant past = Instant.parse("0001-01-01T00:00:00Z");
        Instant future = Instant.parse("+56971-10-25T00:00:00.500Z");
        send(new EventBatch().add(at("old", past)).add(at("new", future)));
        DecodedEvents json =
                decode("{'id':'json','source':'s','subject':'t','type':'m','time':'9999-12-31T23:59:59+01:00'}");
        first.ingest.gateway().submit(json.run(), 1).join();

        assertThat(late(0))
                .extracting(LateEvents.Event::time, LateEvents.Event::rest)
                .containsExactly(tuple(past, null));
        assertThat(refused(0, "t"))
                .extracting(RefusedEvents.Event::reason, RefusedEvents.Event::time)
                .containsExactlyInAnyOrder(
                        tuple("too_early", future.toString()), tuple("too_early", "9999-12-31T22:59:59Z"));
    }

    @Test
    void invalidEventsAreListedOnceEachAndOnlyUnderTheirOwnTenant() {
        DecodedEvents sent = decode("""
                {'id':'1','source':'s','subject':'a','type':'m','time':'yesterday'}
                {'id':'1','source':'s','subject':'a','type':'m','time':'today'}
                {'subject':'b','data':1}
                {'subject':'b','data':2}
                no JSON""");

        first.ingest.refusals().keepInvalid(sent.invalid()).join();
        cluster.nodes.get(1).ingest.refusals().keepInvalid(sent.invalid()).join();

        assertThat(refused(2, "a")).extracting(RefusedEvents.Event::time).containsExactly("today");
        assertThat(refused(2, "b"))
                .extracting(RefusedEvents.Event::detail)
                .containsExactly("'id' is missing", "'id' is missing");
        assertThat(refused(2, null))
                .hasSize(4)
                .extracting(RefusedEvents.Event::text)
                .contains("no JSON");
    }

    @Test
    void refusalsOutliveTheNodeThatMadeThemEvenIfAnotherWasDown() {
        cluster.nodes.get(1).kill();
        post(0, 0, 100, Instant.EPOCH).join();
        first.ingest.refusals().keepInvalid(decode("{}").invalid()).join();

        first.kill();

        assertThat(late(2)).hasSize(100);
        assertThat(refused(2, null)).hasSize(1);
    }

    private BatchResult send(EventBatch batch) throws Exception {
        try (SwitchyardClient client = cluster.client().connect()) {
            return client.send(batch).join();
        }
    }

    private List<LateEvents.Event> late(int node) {
        return cluster.nodes
                .get(node)
                .ingest
                .refusals()
                .listing()
                .late(null, null, 1000)
                .join()
                .events();
    }

    private List<RefusedEvents.Event> refused(int node, @Nullable String tenant) {
        return cluster.nodes
                .get(node)
                .ingest
                .refusals()
                .listing()
                .invalidOrEarly(tenant, null, 1000)
                .join()
                .events();
    }

    private static UsageEvent withData(int id, Map<String, ?> data) {
        return event(id).withData(data);
    }

    private static UsageEvent at(String id, Instant time) {
        return UsageEvent.of("t", "m", "s", id, time, 1);
    }

    private static DecodedEvents decode(String lines) {
        return CloudEvents.decodeLines(Bytes.utf8(lines.replace('\'', '"')), 100);
    }
}
