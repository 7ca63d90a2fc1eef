package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.ingest.refused.RefusalListing;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcServer;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

        first.ingest.refusals().keepInvalid(sent.invalid(), 0).join();
        cluster.nodes.get(1).ingest.refusals().keepInvalid(sent.invalid(), 0).join();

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
        first.ingest.refusals().keepInvalid(decode("{}").invalid(), 0).join();

        first.kill();

        assertThat(late(2)).hasSize(100);
        assertThat(refused(2, null)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-", "successor-"})
    void refusalsOutliveEveryDiskOrNodeBeingReplacedInTurn(String newName) throws Exception {
        post(0, 0, 20_000, Instant.EPOCH).join();
        first.ingest.refusals().keepInvalid(decode("{}").invalid(), 0).join();

        for (int old = 0; old < 3; old++) {
            MockNodes.Node fresh = cluster.replace(old, newName + old);
            await(() -> fresh.ingest.refusals().awaited().isEmpty());
        }

        cluster.nodes.get(0).kill();
        cluster.nodes.get(1).kill();
        assertThat(lateIds(cluster.nodes.get(2).ingest.refusals().listing())).hasSize(20_000);
        assertThat(refused(2, null)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'subject':'acme','id':'1','type':'m{'subject':'globex','id':'2'}",
                "{'subject':'acme','data':{'subject':'globex','id':'2'}",
                "{'subject':'acme','data':{'subject':'globex','id':'2'}}",
                "{'subject':'acme','id':'1','source':'globex','id':'2'}",
                "{'subject':'acme','type':'globex','subject':'globex'}",
                "{'subject':'acme','data_base64':'globex=='}",
                "{'subject':'acme','data':'[globex]'}",
                "{'subject':'acme','data':{'body':'{\\'subject\\':\\'globex\\'}'}}",
                "{'subject':'acme','data':globex"
            })
    void aTenantSeesNothingOfATornLineButThatItWasRefused(String torn) {
        first.ingest.refusals().keepInvalid(decode(torn).invalid(), 0).join();
        first.ingest
                .refusals()
                .keepInvalid(decode("{'subject':'acme','id':'whole'}").invalid(), 0)
                .join();

        RefusedEvents own = first.ingest
                .refusals()
                .listing()
                .invalidOrEarly("acme", false, null, 10)
                .join();

        assertThat(own.events()).hasSize(2);
        assertThat(own.toString()).doesNotContain("globex").contains("{\"subject\":\"acme\",\"id\":\"whole\"}");
        assertThat(refused(0, "acme").toString()).contains("globex");
    }

    @Test
    void aLateEventIsNotRefusedWhileNoOtherNodeCanKeepIt() {
        post(0, 0, 100, MockNodes.NOW).join();
        cluster.nodes.get(1).kill();
        cluster.nodes.get(2).kill();

        assertThat(post(0, 100, 110, Instant.EPOCH).join().count(Verdict.UNKNOWN))
                .isEqualTo(10);
    }

    @Test
    void aLateEventIsNotRefusedWhileTheOnlyOtherNodeIsTooBusyToKeepIt() throws Exception {
        post(0, 0, 100, MockNodes.NOW).join();
        cluster.nodes.get(1).kill();
        cluster.nodes.get(2).kill();
        AtomicInteger turnedAway = new AtomicInteger();
        try (Network network = new Network(1);
                RpcServer busy = new RpcServer(network.loops(), "peer"::equals, Ingest.MAX_REQUEST_BYTES, null)) {
            busy.register(IngestProtocol.COPY_REFUSALS, request -> {
                turnedAway.incrementAndGet();
                throw new RpcException(RpcException.Kind.FAILED, "too many refusals are waiting for the disk");
            });
            busy.listen("127.0.0.1", cluster.nodes.get(1).self.port() + 2);

            while (turnedAway.get() == 0) {
                assertThat(post(0, 100, 110, Instant.EPOCH).join().count(Verdict.UNKNOWN))
                        .isEqualTo(10);
            }
        }
    }

    @Test
    void inAFloodEveryEventThatIsToldThatItIsTooLateIsListed() {
        int perRun = 40;
        byte[] tooLate = new byte[perRun];
        Arrays.fill(tooLate, Verdict.TOO_LATE.code());
        Refusals refusals = first.ingest.refusals();
        PartitionIngress refusing = refusals.around((partition, sent) ->
                CompletableFuture.completedFuture(new Verdicts(Verdicts.Outcome.JUDGED, 1, tooLate)));
        List<Bytes> runs = IntStream.range(0, 25)
                .mapToObj(run -> largeEvents(run * perRun, perRun))
                .toList();

        List<CompletableFuture<Verdicts>> told =
                runs.stream().map(run -> refusing.submit(0, run)).toList();

        List<String> refused = IntStream.range(0, runs.size() * perRun)
                .filter(id -> told.get(id / perRun).join().get(id % perRun) == Verdict.TOO_LATE)
                .mapToObj(id -> "id-" + id)
                .toList();
        assertThat(lateIds(refusals.listing())).isNotEmpty().containsAll(refused);
        assertThat(refusals.listing().late(null, null, 1).join().dropped()).isZero();
    }

    @Test
    void aRequestWithMoreLateEventsThanAreCopiedAtOnceIsAnsweredAfterSomeWholeResends() throws Exception {
        int perRun = 40;
        byte[] tooLate = new byte[perRun];
        Arrays.fill(tooLate, Verdict.TOO_LATE.code());
        Refusals refusals = first.ingest.refusals();
        PartitionIngress refusing = refusals.around((partition, sent) ->
                CompletableFuture.completedFuture(new Verdicts(Verdicts.Outcome.JUDGED, 1, tooLate)));
        List<Bytes> runs = IntStream.range(0, 12)
                .mapToObj(run -> largeEvents(run * perRun, perRun))
                .toList();

        long unanswered = runs.size();
        for (int resend = 0; resend < 2 * runs.size() && unanswered > 0; resend++) {
            List<CompletableFuture<Verdicts>> told =
                    runs.stream().map(run -> refusing.submit(0, run)).toList();
            unanswered = told.stream()
                    .filter(verdicts -> verdicts.join().get(0) != Verdict.TOO_LATE)
                    .count();
        }

        assertThat(unanswered).isZero();
        assertThat(lateIds(refusals.listing())).hasSize(runs.size() * perRun);
    }

    private static Bytes largeEvents(int firstId, int count) {
        Encoder run = new Encoder();
        Bytes name = Bytes.utf8("n");
        Bytes rest = Bytes.utf8("{\"data\":{\"text\":\"" + "x".repeat(100_000) + "\"}}");
        for (int id = firstId; id < firstId + count; id++) {
            EventFormat.write(run, 0, name, name, name, Bytes.utf8("id-" + id), new Amount(), rest);
        }
        return run.bytes();
    }

    @Test
    void aNodeThatCannotWriteALateEventRefusesItOnlyIfTwoOthersHaveIt() throws Exception {
        Files.createFile(Files.createDirectories(cluster.diskOf(0)).resolve("late"));
        assertThat(post(0, 0, 10, Instant.EPOCH).join().count(Verdict.TOO_LATE)).isEqualTo(10);

        cluster.nodes.get(2).kill();
        assertThat(post(0, 10, 20, Instant.EPOCH).join().count(Verdict.UNKNOWN)).isEqualTo(10);
    }

    @Test
    void aPeerThatCannotWriteALateEventDoesNotCountAsItsSecondNode() throws Exception {
        Files.createFile(Files.createDirectories(cluster.diskOf(1)).resolve("late"));
        cluster.nodes.get(2).kill();

        assertThat(post(0, 0, 10, Instant.EPOCH).join().count(Verdict.UNKNOWN)).isEqualTo(10);
    }

    @Test
    void aNodeWithANewDiskDoesNotStandInForOneThatIsDown() {
        cluster.nodes.get(2).kill();
        cluster.replace(1, "node-1");

        assertThat(first.ingest.refusals().listing().late(null, null, 10).join().missingNodes())
                .contains("node-1", "node-2");
    }

    @Test
    void aRestartedNodeStillStandsInForOneThatIsDown() throws Exception {
        copyLateEventsAndLoseTheThirdNode();
        cluster.restart(1);

        assertThat(missingLateLists()).containsExactly("node-2");
    }

    @Test
    void aRestartedNodeThatHasLostItsLateListDoesNotStandIn() throws Exception {
        copyLateEventsAndLoseTheThirdNode();
        cluster.replace(1, "node-1");

        assertThat(missingLateLists()).containsExactly("node-1", "node-2");
    }

    @Test
    void aNodeWhoseNameAnotherMayHaveHeldDoesNotStandInEvenAfterASecondRestart() throws Exception {
        copyLateEventsAndLoseTheThirdNode();
        cluster.namesWereLent = true;
        cluster.restart(1);
        assertThat(missingLateLists()).containsExactly("node-1", "node-2");

        cluster.namesWereLent = false;
        cluster.restart(1);
        assertThat(missingLateLists()).containsExactly("node-1", "node-2");
    }

    private void copyLateEventsAndLoseTheThirdNode() throws InterruptedException {
        for (MockNodes.Node node : cluster.nodes) {
            await(() -> node.ingest.refusals().awaited().isEmpty());
        }
        cluster.nodes.get(2).kill();
        post(0, 0, 10, Instant.EPOCH).join();
    }

    private static Set<String> lateIds(RefusalListing listing) {
        Set<String> ids = new HashSet<>();
        String after = null;
        do {
            LateEvents page = listing.late(null, after, 10_000).join();
            page.events().forEach(event -> ids.add(event.id()));
            after = page.next();
        } while (after != null);
        return ids;
    }

    private List<String> missingLateLists() {
        return first.ingest.refusals().listing().late(null, null, 10).join().missingNodes();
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
                .invalidOrEarly(tenant, true, null, 1000)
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
