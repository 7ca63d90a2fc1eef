package dev.switchyard.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Order;
import dev.switchyard.chaos.history.Entry.OwnersRead;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.chaos.history.Entry.Span;
import dev.switchyard.chaos.history.Entry.StatusRead;
import dev.switchyard.chaos.history.Entry.UsageRead;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.Changes;
import dev.switchyard.client.api.Changes.Change;
import dev.switchyard.client.api.Row;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Doctors the record of a real run, one lie at a time. */
class CheckerTest {
    private static List<Entry> real = List.of();

    private final List<Entry> record = new ArrayList<>(real);

    @BeforeAll
    static void readRecord() throws IOException {
        real = History.read(Path.of("src/test/resources/kill-and-freeze.jsonl.gz"));
    }

    @Test
    void theRealRecordKeepsEveryPromise() {
        Report report = Checker.check(record);
        assertThat(report.examples()).isEmpty();
        assertThat(report.checked().epochs()).isGreaterThan(1);
        assertThat(report.timings().ackWaits().episodes()).isNotEmpty();
    }

    @Test
    void aFaultThatStopsANodesWorkIsNoBearableOne() {
        Span dead = first(Entry.Fault.class, fault -> fault.what().startsWith("kill"))
                .span();
        record.add(new Entry.Bearable(new Span(dead.beginUs() - 2_000_000, dead.endUs() + 2_000_000), "it was dead"));
        assertBroken(Promise.PROGRESS);
    }

    @Test
    void aLostEventIsCaught() {
        Attempt real = accepted().attempts().get(0);
        Entry.Identity identity = real.event().identity();
        Entry.Event lost = new Entry.Event(
                new Entry.Identity(identity.tenant(), identity.meter(), "lost", "1"),
                real.event().time(),
                BigDecimal.ZERO);
        record.add(new Send(
                accepted().span(), "", 0, List.of(new Attempt(lost, Verdict.ACCEPTED, real.loggedAtS(), false))));
        assertBroken(Promise.EXACTLY_ONCE);
    }

    @Test
    void anEventThatCountsTwiceIsCaught() {
        doctor(sealed(), read -> row(read).put("count", row(read).get("count").asLong() + 1));
        assertBroken(Promise.EXACTLY_ONCE, Promise.ONE_VERSION);
    }

    @Test
    void aSumThatIsOffInItsFortiethPlaceIsCaught() {
        BigDecimal sum = sealed().rows().get(0).sum();
        doctor(sealed(), read -> row(read).put("sum", sum.add(new BigDecimal("1e-40"))));
        assertBroken(Promise.EXACTLY_ONCE, Promise.ONE_VERSION);
    }

    @Test
    void aSubtleVersionsWrongSumIsCaughtOnceItIsSealed() {
        Read read = sealed();
        Row row = read.rows().get(0);
        Entry.Identity identity = new Entry.Identity(row.tenant(), row.meter(), "s", Entry.Identity.MARKED + "1");
        Entry.Event marked =
                new Entry.Event(identity, Instant.ofEpochSecond(read.window().startS()), BigDecimal.ZERO);
        record.add(new Send(accepted().span(), "", 0, List.of(new Attempt(marked, Verdict.UNKNOWN, 0, false))));
        record.add(new Entry.Scale(row.owner(), BigDecimal.ONE, true));
        assertThat(Checker.check(record).broken()).doesNotContainKey(Promise.GUARD);
        doctor(read, copy -> row(copy).put("sum", row.sum().add(BigDecimal.TEN)));
        assertBroken(Promise.GUARD);
    }

    @ParameterizedTest
    @CsvSource({"right, false", "lost, true", "twice, true", "wrong sum, true", "changed, true", "unasked, true"})
    void aBackfillMustHaveExactlyOneRightAdjustmentForEachSize(String lie, boolean caught) {
        Entry.Start start = (Entry.Start) record.get(0);
        Entry.Span span = accepted().span();
        Entry.Event event = new Entry.Event(
                new Entry.Identity(start.tenants().get(0), "b", "s", "1"), Instant.EPOCH, BigDecimal.TEN);
        if (!lie.equals("unasked")) {
            record.add(new Entry.Backfill(span, List.of(new Attempt(event, Verdict.ADJUSTED, 0, false))));
        }
        List<Adjustments.Adjustment> page = new ArrayList<>();
        start.settings().windowsS().forEach(sizeS -> page.add(adjustment(sizeS, sizeS, event, 10, Instant.EPOCH)));
        long smallS = start.settings().smallestS();
        switch (lie) {
            case "lost" -> page.remove(0);
            case "twice" -> page.add(adjustment(0, smallS, event, 10, Instant.EPOCH));
            case "wrong sum" -> page.set(0, adjustment(smallS, smallS, event, 100, Instant.EPOCH));
            case "changed" -> page.add(adjustment(smallS, smallS, event, 10, Instant.MAX));
            default -> {}
        }
        record.add(new Entry.AdjustmentsRead(span, 1, new Adjustments(page, 0)));

        assertThat(Checker.check(record).broken()).isEqualTo(caught ? Map.of(Promise.ADJUSTMENTS, 1L) : Map.of());
    }

    @ParameterizedTest
    @CsvSource({"right, false", "lost, true", "twice, true", "never late, true", "never early, true"})
    void theLateListMustHaveEachLateEventOnceAndNoOther(String lie, boolean caught) {
        List<Entry.Identity> late = new ArrayList<>(real.stream()
                .flatMap(entry -> entry instanceof Send send ? send.attempts().stream() : Stream.empty())
                .filter(attempt -> attempt.verdict() == Verdict.TOO_LATE)
                .map(attempt -> attempt.event().identity())
                .distinct()
                .toList());
        List<Entry.Identity> early = new ArrayList<>();
        switch (lie) {
            case "lost" -> late.remove(0);
            case "twice" -> late.add(late.get(0));
            case "never late" -> late.add(new Entry.Identity("t", "m", "s", "1"));
            case "never early" -> early.add(new Entry.Identity("t", "m", "s", "1"));
            default -> {}
        }
        record.add(new Entry.RefusalsRead(new Span(Long.MAX_VALUE, Long.MAX_VALUE), 1, late, early));

        assertThat(Checker.check(record).broken()).isEqualTo(caught ? Map.of(Promise.REFUSALS, 1L) : Map.of());
    }

    private static Adjustments.Adjustment adjustment(
            long position, long sizeS, Entry.Event event, long sum, Instant at) {
        return new Adjustments.Adjustment(
                position,
                sizeS + "s",
                event.time(),
                event.identity().tenant(),
                "b",
                1,
                BigDecimal.valueOf(sum),
                0,
                "backfill",
                "v1",
                at,
                null,
                null,
                null,
                null);
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void aResendWithANewTimeThatIsAcceptedIsCaughtWhateverStatusSays(long forgottenS) {
        Attempt first = accepted().attempts().get(0);
        long nowS = first.loggedAtS() + 3600;
        Span span = new Span(nowS * 1_000_000, nowS * 1_000_000 + 1);
        Entry.Event again = new Entry.Event(first.event().identity(), Instant.ofEpochSecond(nowS), BigDecimal.ONE);
        record.add(new Send(span, "", 0, List.of(new Attempt(again, Verdict.ACCEPTED, nowS, false))));
        Span later = new Span(span.endUs() + 5_000_000, span.endUs() + 5_000_001);
        record.add(new Entry.StatusRead(later, 1, nowS, false, true, Map.of(), first.loggedAtS() + forgottenS));

        assertThat(Checker.check(record).broken()).containsKey(Promise.VERDICTS);
    }

    @Test
    void anEarlyEventIsRememberedForLatenessAfterItsOwnTime() {
        Settings settings = ((Entry.Start) real.get(0)).settings();
        Entry.Identity usual = accepted().attempts().get(0).event().identity();
        long firstS = accepted().attempts().get(0).loggedAtS() + 3600;
        long againS = firstS + settings.latenessS() + settings.maxFutureS() - 3; // The checker has that much slack.
        for (long nowS = firstS; nowS <= againS; nowS++) {
            boolean ours = nowS == firstS || nowS == againS;
            Entry.Event event = new Entry.Event(
                    new Entry.Identity(usual.tenant(), usual.meter(), "early", ours ? "x" : "" + nowS),
                    Instant.ofEpochSecond(nowS == firstS ? nowS + settings.maxFutureS() : nowS),
                    BigDecimal.ONE);
            Span span = new Span(nowS * 1_000_000, nowS * 1_000_000 + 1);
            record.add(new Send(span, "", 0, List.of(new Attempt(event, Verdict.ACCEPTED, nowS, false))));
        }
        Span later = new Span((againS + 5) * 1_000_000, (againS + 5) * 1_000_000 + 1);
        record.add(new Entry.StatusRead(later, 1, againS, false, true, Map.of(), firstS + 1));

        assertThat(Checker.check(record).broken()).containsKey(Promise.VERDICTS);
    }

    @Test
    void aMissingRowIsCaught() {
        doctor(sealed(), read -> read.putArray("rows"));
        assertBroken(Promise.EXACTLY_ONCE);
    }

    @Test
    void anEventLoggedAfterAsOfMustNotCount() {
        Read read = sealed();
        doctor(read, copy -> copy.put("as_of_s", read.window().startS() - 5));
        assertBroken(Promise.EXACTLY_ONCE, Promise.FINAL_IN_TIME);
    }

    @Test
    void anIdentityThatIsAcceptedTwiceIsCaught() {
        record.add(accepted());
        assertBroken(Promise.VERDICTS);
    }

    @Test
    void aDuplicateOfNothingIsCaught() {
        doctor(accepted(), send -> ((ArrayNode) send.at("/attempts/0")).set(1, "DUPLICATE"));
        assertBroken(Promise.VERDICTS);
    }

    @Test
    void anEventInTimeThatIsRefusedIsCaught() {
        Entry.Event now = new Entry.Event(
                new Entry.Identity("t", "m", "s", "1"),
                Instant.ofEpochSecond(accepted().span().endS()),
                BigDecimal.ONE);
        record.add(new Send(accepted().span(), "", 422, List.of(new Attempt(now, Verdict.TOO_LATE, 0, false))));
        assertBroken(Promise.VERDICTS);
    }

    @Test
    void aTooLateThatDeniesAnAcceptanceLongAgoIsCaughtUnlessItSaysThatItMayHaveCounted() {
        Entry.Start start = (Entry.Start) record.get(0);
        record.set(0, new Entry.Start(Entry.FORMAT, start.atUs(), start.seed(), start.settings(), start.tenants()));
        Send first = real.stream()
                .filter(entry ->
                        entry instanceof Send send && send.attempts().get(0).verdict() == Verdict.ACCEPTED)
                .map(Send.class::cast)
                .findFirst()
                .orElseThrow();
        Entry.Event event = first.attempts().get(0).event();
        long laterUs = first.span().endUs() + 3_600_000_000L;
        Entry.Span later = new Entry.Span(laterUs, laterUs + 1);

        record.add(new Send(later, "", 422, List.of(new Attempt(event, Verdict.TOO_LATE, 0, false, true))));
        assertThat(Checker.check(record).examples()).noneMatch(example -> example.contains("contradict"));
        record.add(new Send(later, "", 422, List.of(new Attempt(event, Verdict.TOO_LATE, 0, false, false))));
        assertThat(Checker.check(record).examples()).anyMatch(example -> example.contains("contradict"));
    }

    @Test
    void aStatusOf200ThatHidesAnUnknownIsCaught() {
        Attempt unknown = new Attempt(accepted().attempts().get(0).event(), Verdict.UNKNOWN, 0, false);
        record.add(new Send(accepted().span(), "", 200, List.of(unknown)));
        assertBroken(Promise.VERDICTS);
    }

    @Test
    void aStaleReplyIsCaughtThoughItWasOnceTrue() {
        doctor(first(Read.class, read -> read.isFinal() && !read.sealed()), CheckerTest::moveToTheEnd);
        assertThat(Checker.check(record).broken()).containsOnlyKeys(Promise.NO_BACKWARD_READ);
    }

    @Test
    void pendingAfterFinalIsCaught() {
        doctor(first(Read.class, read -> !read.isFinal()), CheckerTest::moveToTheEnd);
        assertBroken(Promise.NO_BACKWARD_READ);
    }

    @Test
    void unopenedAfterFixedIsCaught() {
        doctor(first(OwnersRead.class, read -> !read.fixed()), CheckerTest::moveToTheEnd);
        assertBroken(Promise.NO_BACKWARD_READ);
    }

    @Test
    void aSealedReplyWhoseAsOfMovesIsCaught() {
        Read read = sealed();
        doctor(read, copy -> copy.put("as_of_s", read.asOfS() + 1));
        assertBroken(Promise.SEALED);
    }

    @Test
    void ownersThatChangeAreCaught() {
        OwnersRead read = first(OwnersRead.class, OwnersRead::fixed);
        record.add(new OwnersRead(
                read.span(), 1, read.window(), read.epoch(), Map.of("v9", Collections.nCopies(64, -1L)), 4096));
        assertBroken(Promise.OWNERS);
    }

    @Test
    void aRowOfTheWrongOwnerIsCaught() {
        doctor(sealed(), read -> row(read).put("owner", "v9"));
        assertBroken(Promise.OWNERS);
    }

    @Test
    void anEpochThatTakesEffectLateIsCaught() {
        Order order = first(Order.class, each -> each.epoch() > 1);
        doctor(order, copy -> copy.put("effective_from_s", order.effectiveFromS() - 2));
        assertBroken(Promise.COMMANDS);
    }

    @Test
    void logTimeThatGoesBackIsCaught() {
        doctor(first(StatusRead.class, status -> !status.degraded()), CheckerTest::moveToTheEnd);
        assertBroken(Promise.LOG_TIME);
    }

    @Test
    void aWindowThatNeverSealsIsCaught() {
        record.removeIf(entry -> entry instanceof UsageRead usage && usage.windows() > 3);
        assertBroken(Promise.RECOVERY);
    }

    @Test
    void aSecondCandidateIsCaught() {
        OwnersRead read = first(OwnersRead.class, OwnersRead::fixed);
        addNextEpoch(read, 1, Map.of("v1", words(1L), "v2", words(2L), "v3", words(~3L)));
        assertThat(Checker.check(record).examples()).anyMatch(example -> example.contains("two candidates"));
    }

    @Test
    void aStepThatDropsTheBucketsOfALowerOneIsCaught() {
        OwnersRead read = first(OwnersRead.class, OwnersRead::fixed);
        addNextEpoch(read, 1, Map.of("v1", words(~1L), "v2", words(1L)));
        addNextEpoch(read, 2, Map.of("v1", words(~6L), "v2", words(6L)));
        assertThat(Checker.check(record).examples()).anyMatch(example -> example.contains("gained and lost"));
    }

    @Test
    void aTrueFeedPasses() {
        addFeed(trueFeed());
        assertThat(Checker.check(record).examples()).isEmpty();
    }

    @Test
    void aFeedThatMissesASealedWindowIsCaught() {
        List<Change> feed = trueFeed();
        addFeed(feed.subList(1, feed.size()));
        assertBroken(Promise.FEED);
    }

    @Test
    void aPageThatSkipsWhatAnotherListsIsCaught() {
        List<Change> feed = trueFeed();
        addFeed(feed);
        addFeed(feed.subList(1, feed.size()));
        assertBroken(Promise.FEED);
    }

    @Test
    void aPositionThatNamesTwoWindowsIsCaught() {
        List<Change> feed = trueFeed();
        addFeed(feed);
        addFeed(List.of(new Change(1, "2s", Instant.EPOCH, 1, true, Instant.EPOCH)));
        assertBroken(Promise.FEED);
    }

    @Test
    void aFeedThatRunsAheadOfReadsIsCaught() {
        addFeed(trueFeed());
        doctor(
                record.get(record.size() - 1),
                page -> page.putArray("span").add(0).add(1));
        assertBroken(Promise.FEED);
    }

    private void addNextEpoch(OwnersRead after, int step, Map<String, List<Long>> buckets) {
        Window window = new Window(after.window().sizeS(), after.window().startS() + step * 3600L);
        record.add(new OwnersRead(after.span(), 1, window, 1000 + step, buckets, 4096));
    }

    private static List<Long> words(long word) {
        return Collections.nCopies(64, word);
    }

    /** The real record is older than the check of the feed, so its feed is made from its sealed reads. */
    private static List<Change> trueFeed() {
        Map<Window, Change> feed = new LinkedHashMap<>();
        for (Read read : new Run(real).reads) {
            if (read.sealed() && !read.rows().isEmpty()) {
                Window window = read.window();
                Instant start = Instant.ofEpochSecond(window.startS());
                Instant asOf = Instant.ofEpochSecond(read.asOfS());
                feed.putIfAbsent(
                        window, new Change(feed.size() + 1, window.sizeS() + "s", start, read.version(), true, asOf));
            }
        }
        return List.copyOf(feed.values());
    }

    private void addFeed(List<Change> changes) {
        doctor(record.get(0), start -> start.put("format", Entry.FIRST_FORMAT_WITH_FEED));
        Changes page = new Changes(changes, changes.get(changes.size() - 1).position());
        record.add(new Entry.FeedRead(new Span(Long.MAX_VALUE, Long.MAX_VALUE), 1, 0, page));
    }

    private void assertBroken(Promise... promises) {
        assertThat(Checker.check(record).broken()).containsKeys(promises);
    }

    private static Read sealed() {
        return first(Read.class, read -> read.sealed() && !read.rows().isEmpty());
    }

    private static Send accepted() {
        return first(
                Send.class,
                send -> send.attempts().stream()
                        .allMatch(each -> each.verdict() == Verdict.ACCEPTED && !each.resent()));
    }

    private static <T extends Entry> T first(Class<T> kind, Predicate<T> wanted) {
        return real.stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .filter(wanted)
                .findFirst()
                .orElseThrow();
    }

    private void doctor(Entry entry, Consumer<ObjectNode> change) {
        ObjectNode json = Json.MAPPER.valueToTree(entry);
        change.accept(json);
        record.set(record.indexOf(entry), Json.MAPPER.convertValue(json, Entry.class));
    }

    private static ObjectNode row(ObjectNode read) {
        return (ObjectNode) read.at("/rows/0");
    }

    private static void moveToTheEnd(ObjectNode entry) {
        long laterUs = entry.at("/span/1").asLong() + 3_600_000_000L;
        entry.set("span", Json.MAPPER.valueToTree(new Span(laterUs, laterUs + 1)));
    }
}
