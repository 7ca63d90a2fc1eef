package dev.switchyard.core.worker;

import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.testing.JobTester;
import dev.switchyard.job.testing.TestEvent;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetersTest {
    @Test
    void anEventWithoutAnAmountNeverLooksLikeAZero() {
        for (Map<String, String> settings : List.<Map<String, String>>of(Map.of(), Map.of("scale", "10"))) {
            List<Sample> events = List.of(
                    event("missing", 0, null, "{'tokens':100}"),
                    event("mixed", 0, BigDecimal.ZERO, "{}"),
                    event("mixed", 0, null, "{}"),
                    event("zero", 0, BigDecimal.ZERO, "{}"));
            assertThat(shown(stock(settings), events))
                    .containsExactly("missing null {} 1 1 0", "mixed null {} 2 1 0", "zero null {} 1 0 0");
        }
    }

    @Test
    void definitionsMeterTheirTypesAndOtherTypesAreMeteredAsSent() {
        Job job = defined("""
                [{'name':'peak','type':'vm','value':'n.running','aggregate':'max','by':['region']},
                 {'name':'least','type':'vm','value':'n.running','aggregate':'min'},
                 {'name':'now','type':'vm','value':'n.running','aggregate':'latest'},
                 {'name':'regions','type':'vm','value':'region','aggregate':'distinct'},
                 {'name':'total','type':'vm'}]""");
        List<Sample> events = List.of(
                event("vm", 5, BigDecimal.ONE, "{'n':{'running':3},'region':'eu'}"),
                event("vm", 5, BigDecimal.TEN, "{'n':{'running':'4.5'},'region':'us'}"),
                event("vm", 1, null, "{'n.running':9,'region':'eu'}"),
                event("vm", 9, null, "{}"),
                event("other", 0, BigDecimal.TEN, "{}"));
        assertThat(shown(job, events))
                .containsExactly(
                        "least min {} 4 1 3",
                        "now latest {} 4 1 4.5",
                        "other null {} 1 0 10",
                        "peak max {} 1 1 null",
                        "peak max {region=eu} 2 0 9",
                        "peak max {region=us} 1 0 4.5",
                        "regions distinct {} 4 1 2",
                        "total sum {} 4 2 11");
    }

    @Test
    void whereTakesOnlyEventsWithOneOfTheValuesInEachOfItsFields() {
        Job job = defined("[{'name':'s','type':'t','where':{'n.tier':['a',2.50],'paid':true}}]");
        List<Sample> events = Stream.of(
                        "{'n':{'tier':'a'},'paid':true}",
                        "{'n':{'tier':'2.5'},'paid':'true'}",
                        "{'n':{'tier':'b'},'paid':true}",
                        "{'n':{'tier':'a'}}",
                        "{'n':{'tier':['a']},'paid':true}")
                .map(data -> event("t", 0, BigDecimal.ONE, data))
                .toList();
        assertThat(shown(job, events)).containsExactly("s sum {} 2 0 2");
    }

    @Test
    void anEventWithNoKeyOrNoAmountCountsInALevelAsWithoutValue() {
        Job job = defined("[{'name':'vcpus','type':'vm','aggregate':'level','key':'id'},{'name':'n','type':'t'}]");
        List<Sample> events = List.of(
                event("vm", 0, BigDecimal.ONE, "{'id':'a'}"),
                event("vm", 1, BigDecimal.ZERO, "{'id':7}"),
                event("vm", 2, null, "{'id':'a'}"),
                event("vm", 3, BigDecimal.ONE, "{'id':null}"));
        assertThat(shown(job, events)).containsExactly("vcpus level {} 4 2 null");
        assertThat(job.levels()).containsExactly(new LevelSource("vcpus", "vm", "id, value"));
    }

    /** A paid machine has 4 from second 0 on, its next event is at second 10, and the span ends at second 100. */
    @ParameterizedTest
    @CsvSource({
        "end, paid, 2, 220",
        "end, free, 4, 40",
        "end, free, 0, 40",
        "end, free, , 40",
        "end, , 0, 40",
        "end, , 4, 40",
        "end, , , 400",
        "ignore, paid, 2, 220",
        "ignore, free, 4, 400",
        "ignore, free, 0, 400",
        "ignore, , 0, 40",
        "ignore, , 2, 400",
        "ignore, , , 400"
    })
    void anEventThatWhereDoesNotTakeEndsItsKeyIfTheMeterSaysSoOrItIsABareStop(
            String otherwise, @Nullable String tier, @Nullable Integer vcpus, BigDecimal billed) {
        TestEvent ofMachine = TestEvent.of("acme", "vm", 1).withData("id", "a");
        TestEvent start =
                ofMachine.withTime(Instant.EPOCH).withData("tier", "paid").withData("vcpus", 4);
        TestEvent next = ofMachine
                .withTime(Instant.ofEpochSecond(10))
                .withData("tier", tier)
                .withData("vcpus", vcpus);

        assertThat(testerOf(level("'value':'vcpus','where':{'tier':'paid'},'otherwise':'" + otherwise + "'"))
                        .runUntil(Instant.ofEpochSecond(100), start, next))
                .singleElement()
                .satisfies(total -> assertThat(total.value()).isEqualByComparingTo(billed));
    }

    @Test
    void aLevelsSourceHasJustWhatCouldHideAStop() {
        assertThat(level("'by':['zone'],'expires':'1h','where':{'tier':'a'},'otherwise':'end'")
                        .levels())
                .isEqualTo(level("'where':{}").levels());
        assertThat(level("'value':'n','where':{'tier':['b','a',2.50]}").levels())
                .containsExactly(new LevelSource("cpu", "vm", "id, n, only where {tier=[2.5, a, b]}"));
    }

    @Test
    void noDataStopsTheStockJobOrMergesTwoValues() {
        Job job = defined("""
                [{'name':'d','type':'t','value':'x','aggregate':'distinct'},
                 {'name':'g','type':'t','by':['x']},
                 {'name':'s','type':'t','value':'x'}]""");
        List<String> different = List.of(
                "''",
                "'NaN'",
                "true",
                "1e400",
                "1e-999999999",
                "'1e999'",
                "'a\\ud800'",
                "'a\\ud801'",
                "'" + "é".repeat(5000) + "1'",
                "'" + "é".repeat(5000) + "2'",
                "1" + "0".repeat(900),
                "2.50");
        List<String> noneNew = List.of("'2.5'", "null", "[1]", "{}");
        List<Row> rows = new JobRun(job)
                .second(different.stream().map(MetersTest::withX).toList())
                .second(noneNew.stream().map(MetersTest::withX).toList())
                .rows();
        assertThat(show(rows.get(0))).isEqualTo("d distinct {} 16 3 12");
        assertThat(rows).filteredOn(row -> row.meter().equals("g")).hasSize(12 + 1);
        assertThat(show(rows.get(rows.size() - 1))).isEqualTo("s sum {} 16 14 5");
    }

    @Test
    void aNamedFieldIsAnAmountExactlyIfItCouldBeTheEventsValue() {
        List<Sample> events = Stream.of("'.5'", "'5.'", "'+.25e0001'", "0e50", "'.'", "'1e38'")
                .map(MetersTest::withX)
                .toList();

        assertThat(shown(defined("[{'name':'s','type':'t','value':'x'}]"), events))
                .containsExactly("s sum {} 6 2 8");
    }

    @Test
    void equalNumbersAreOneValueHoweverLong() {
        List<Sample> events = Stream.of(
                        "1e200", "10e199", "1" + "0".repeat(200), "0", "0e300", "2.5", "2.5" + "0".repeat(900))
                .map(MetersTest::withX)
                .toList();

        assertThat(shown(defined("[{'name':'d','type':'t','value':'x','aggregate':'distinct'}]"), events))
                .containsExactly("d distinct {} 7 0 3");
    }

    @Test
    void aStringInTheEventsValueIsTextAsInAnyOtherField() {
        BigDecimal seven = BigDecimal.valueOf(7);
        List<Sample> events = List.of(
                event("t", 0, seven, "{'value':'007'}"),
                event("t", 0, seven, "{'Value':'07'}"),
                event("t", 0, seven, "{}"),
                event("t", 0, seven, "{'value':'7'}"));

        assertThat(shown(
                        defined(
                                "[{'name':'d','type':'t','aggregate':'distinct'},{'name':'s','type':'t','by':['value']}]"),
                        events))
                .containsExactlyInAnyOrder(
                        "d distinct {} 4 0 3",
                        "s sum {value=007} 1 0 7",
                        "s sum {value=07} 1 0 7",
                        "s sum {value=7} 2 0 14");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{} | a JSON list",
                "[] [] | not JSON",
                "[{'name':'a'}] | definition 1: 'type' must be given",
                "[{'name':'a','type':'t','agregate':'max'}] | 'agregate' is none of",
                "[{'name':'a','type':'t','aggregate':'avg'}] | 'avg' is none of [sum, max, min, latest, distinct, level]",
                "[{'name':'a','type':'t','aggregate':'level'}] | a level needs a 'key'",
                "[{'name':'a','type':'t','key':'vm'}] | 'key' and 'expires' need",
                "[{'name':'a','type':'t','aggregate':'level','key':'vm','expires':'0s'}] | from 1s to 3650d",
                "[{'name':'a','type':'t','aggregate':'level','key':'vm','expires':'1M'}] | months or minutes",
                "[{'name':'a','type':'t','aggregate':'level','key':'vm','otherwise':'stop'}] | 'otherwise' must be",
                "[{'name':'a','type':'t','where':{'a':1},'otherwise':'end'}] | 'otherwise' needs",
                "[{'name':'a','type':'t','where':'region=eu'}] | 'where' must be an object",
                "[{'name':'a','type':'t','where':{'tier':[]}}] | 'tier' must have a text",
                "[{'name':'a','type':'t','where':{'size':{'gt':4}}}] | 'size' must have a text",
                "[{'name':'a','type':'t','by':'region'}] | 'by' must be a list",
                "[{'name':'a','type':'t','by':['1','2','3','4','5','6','7','8','9']}] | at most 8 dimensions",
                "[{'name':'a','type':'t'},{'name':'a','type':'t'}] | definition 2: 'a' is already defined"
            })
    void aMistakeInADefinitionIsRefusedByName(String json, String cause) {
        assertThatThrownBy(() -> defined(json)).hasMessageContaining(cause);
    }

    @Test
    void aJobThatMakesRowsOutOfAllProportionToItsEventsIsStoppedButAFlushRenewsItsAllowance() {
        int[] made = {0};
        JobRun run =
                new JobRun((event, meters) -> IntStream.range(0, 1000).forEach(i -> meters.add("m" + made[0]++, 1)));
        List<Sample> events = Collections.nCopies(300, withX("1"));
        run.second(events).flush().second(events);
        assertThatThrownBy(() -> run.second(events)).hasMessageContaining("may make 500000 and 20 more for each event");
    }

    @Test
    void theEventsOfALogEarnRowsThoughAnotherVersionComputesThem() {
        Sample own = withX("1");
        Sample other = new Sample("other", "m", "s", "1", own.timeNanos(), BigDecimal.ONE, "");
        BucketSet buckets = BucketSet.of(IntStream.of(Partitioner.bucket(own.tenant())));
        int[] made = {0};
        JobRun run = new JobRun(
                (event, meters) -> IntStream.range(0, 1000).forEach(i -> meters.add("m" + made[0]++, 1)),
                60,
                2,
                new Task(Lane.owner("v1"), 0, 0, 0, null, EventRange.ALL, buckets));

        run.second(Collections.nCopies(1000, other)).second(Collections.nCopies(520, own));

        assertThat(made[0]).isEqualTo(520_000);
    }

    /** The tester holds a job to a jar's rule of setting its level for every event, which a call with no key meets. */
    private static JobTester testerOf(Job stock) {
        return JobTester.of(() -> new Job() {
            @Override
            public Set<LevelSource> levels() {
                return stock.levels();
            }

            @Override
            public void process(Event event, Meters meters) {
                meters.setLevel(Meter.level("cpu"), null, null);
                stock.process(event, meters);
            }
        });
    }

    private static Job level(String more) {
        return defined("[{'name':'cpu','type':'vm','aggregate':'level','key':'id'," + more + "}]");
    }

    private static Job defined(String json) {
        return stock(Map.of("meters", json.replace('\'', '"')));
    }

    private static Job stock(Map<String, String> settings) {
        Job job = new StockJob();
        job.configure(settings);
        return job;
    }

    private static Sample withX(String json) {
        return event("t", 0, null, "{'x':" + json + "}");
    }

    private static Sample event(String type, int nanos, @Nullable BigDecimal value, String data) {
        String rest = "{\"data\":" + data.replace('\'', '"') + "}";
        return new Sample("acme", type, "test", "id", EventFormat.nanos(NOW_S, nanos), value, rest);
    }

    private static List<String> shown(Job job, List<Sample> events) {
        return new JobRun(job)
                .second(events).rows().stream().map(MetersTest::show).toList();
    }

    private static String show(Row row) {
        BigDecimal value = row.value();
        return "%s %s %s %d %d %s"
                .formatted(
                        row.meter(),
                        row.aggregate(),
                        row.dimensions(),
                        row.count(),
                        row.withoutValue(),
                        value == null ? null : value.stripTrailingZeros().toPlainString());
    }
}
