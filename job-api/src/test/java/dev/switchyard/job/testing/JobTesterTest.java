package dev.switchyard.job.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobTesterTest {
    @Test
    void totalsAreExactAndSortedByTenantAndMeter() {
        Job job = (event, meters) -> {
            meters.addAsSent();
            meters.add("calls", 1);
        };
        assertThat(JobTester.of(() -> job)
                        .run(TestEvent.of("b", "gb", "0.1"), TestEvent.of("b", "gb", "0.20"), TestEvent.of("a", "gb")))
                .containsExactly(
                        MeterTotal.of("a", "calls", 1, "1"),
                        MeterTotal.of("a", "gb", 1, "0").withoutValue(1),
                        MeterTotal.of("b", "calls", 2, "2"),
                        MeterTotal.of("b", "gb", 2, "0.3"));
    }

    @Test
    void aJobThatRemembersEarlierEventsFails() {
        Supplier<Job> firstTenantIsFree = () -> {
            AtomicReference<String> first = new AtomicReference<>();
            return (event, meters) -> {
                first.compareAndSet(null, event.tenant());
                meters.add(event.tenant().equals(first.get()) ? BigDecimal.ZERO : event.value());
            };
        };
        assertThatThrownBy(
                        () -> JobTester.of(firstTenantIsFree).run(TestEvent.of("a", "m", 1), TestEvent.of("b", "m", 1)))
                .hasMessageContaining("depends on more than the event");
    }

    @Test
    void aLevelIsBilledUntilItsKeysNextEventItsExpiryOrTheEnd() {
        Meter vcpus = Meter.level("vcpus");
        Job job = new Job() {
            @Override
            public Set<LevelSource> levels() {
                return Set.of(
                        new LevelSource("vcpus", "vm-1", "type, value"),
                        new LevelSource("vcpus", "vm-2", "type, value"));
            }

            @Override
            public void process(Event event, Meters meters) {
                meters.setLevel(vcpus, event.meter(), event.value(), Duration.ofSeconds(60));
            }
        };
        Instant start = Instant.parse("2027-01-04T10:00:00Z");
        assertThat(JobTester.of(() -> job)
                        .runUntil(
                                start.plusSeconds(100),
                                TestEvent.of("a", "vm-1", 8).withTime(start),
                                TestEvent.of("a", "vm-1", 2).withTime(start),
                                TestEvent.of("a", "vm-1", 1).withTime(start.plusSeconds(10)),
                                TestEvent.of("a", "vm-2", 1000).withTime(start.plusSeconds(99))))
                .containsExactly(MeterTotal.of("a", vcpus, 4, "1080"));
    }

    @Test
    void aJobSetsALevelForEveryEventOfItsTypesAndForNoOther() {
        JobTester onlyEurope = JobTester.of(() -> new Job() {
            @Override
            public Set<LevelSource> levels() {
                return Set.of(new LevelSource("vcpus", "vm", "source, value"));
            }

            @Override
            public void process(Event event, Meters meters) {
                if ("eu".equals(event.data().get("region"))) {
                    meters.setLevel(Meter.level("vcpus"), event.source(), event.value());
                }
            }
        });
        assertThat(onlyEurope.run(TestEvent.of("a", "vm", 1).withData("region", "eu"), TestEvent.of("a", "disk", 1)))
                .hasSize(1);
        assertThatThrownBy(() -> onlyEurope.run(TestEvent.of("a", "vm", 0).withData("region", "us")))
                .hasMessageContaining("did not set the level vcpus");
        assertThatThrownBy(() -> onlyEurope.run(TestEvent.of("a", "disk", 1).withData("region", "eu")))
                .hasMessageContaining("with the type disk");
    }

    @Test
    void aJobMustNameTheLevelsThatItSets() {
        Job job = (event, meters) -> meters.setLevel(Meter.level("vcpus"), "vm-1", event.value());
        assertThatThrownBy(() -> JobTester.of(() -> job).run(TestEvent.of("a", "vm", 1)))
                .hasMessageContaining("levels() must name");
    }

    @Test
    void numbersInDataReachTheJobAsDecimals() {
        TestEvent event = TestEvent.of("a", "m", 7).withData("tiers", List.of(Map.of("rate", 0.1)));
        assertThat(event.data())
                .isEqualTo(Map.of("value", new BigDecimal(7), "tiers", List.of(Map.of("rate", new BigDecimal("0.1")))));
    }

    @Test
    void anExtensionReachesTheJob() {
        Job byRegion = (event, meters) -> meters.add(event.meter() + "/" + event.attribute("region"), event.value());
        assertThat(JobTester.of(() -> byRegion).run(TestEvent.of("a", "gb", 2).withAttribute("region", "eu")))
                .containsExactly(MeterTotal.of("a", "gb/eu", 1, "2"));
    }

    @Test
    void everyAggregateHasARowForEachValueOfItsDimensions() {
        Job job = (event, meters) -> {
            Object region = event.data().get("region");
            meters.add(Meter.max("peak").by("region", region), event.value());
            meters.add(Meter.min("least"), event.value());
            meters.add(Meter.latest("now"), event.value());
            meters.addDistinct(Meter.distinct("regions"), region);
        };
        Instant later = Instant.ofEpochSecond(1);
        assertThat(JobTester.of(() -> job)
                        .run(
                                TestEvent.of("a", "vms", 4)
                                        .withData("region", "eu")
                                        .withTime(later),
                                TestEvent.of("a", "vms", 3)
                                        .withData("region", "us")
                                        .withTime(later),
                                TestEvent.of("a", "vms", 9).withData("region", "eu"),
                                TestEvent.of("a", "vms")))
                .containsExactlyInAnyOrder(
                        MeterTotal.of("a", Meter.max("peak").by("region", "eu"), 2, "9"),
                        MeterTotal.of("a", Meter.max("peak").by("region", "us"), 1, "3"),
                        MeterTotal.of("a", Meter.max("peak"), 1, null).withoutValue(1),
                        MeterTotal.of("a", Meter.min("least"), 4, "3").withoutValue(1),
                        MeterTotal.of("a", Meter.latest("now"), 4, "4").withoutValue(1),
                        MeterTotal.of("a", Meter.distinct("regions"), 4, "2").withoutValue(1));
    }

    @Test
    void aMultipleOfAMissingValueIsMissingButAZeroFromDataIsNot() {
        Job job = (event, meters) -> {
            meters.add("tokens", (BigDecimal) event.data().get("tokens"));
            meters.add("cost", event.value().multiply(BigDecimal.TEN));
        };
        assertThat(JobTester.of(() -> job).run(TestEvent.of("a", "m").withData("tokens", 0)))
                .containsExactly(
                        MeterTotal.of("a", "cost", 1, "0").withoutValue(1), MeterTotal.of("a", "tokens", 1, "0"));
    }

    @Test
    void additionsFromAParallelStreamAllCount() {
        Job job = (event, meters) -> IntStream.range(0, 100_000).parallel().forEach(i -> meters.add("m", 2));
        assertThat(JobTester.of(() -> job).run(TestEvent.of("a", "m")))
                .containsExactly(MeterTotal.of("a", "m", 100_000, "200000"));
    }

    @Test
    void aNameWithHalfASurrogatePairFails() {
        Job job = (event, meters) -> meters.add("a\ud800", 1);
        assertThatThrownBy(() -> JobTester.of(() -> job).run(TestEvent.of("a", "m")))
                .hasMessageContaining("half of a surrogate pair");
    }

    @Test
    void anEventThatAddsToTooManyMetersFails() {
        Job job = (event, meters) -> IntStream.range(0, 1001).forEach(i -> meters.add("m" + i, 1));
        assertThatThrownBy(() -> JobTester.of(() -> job).run(TestEvent.of("a", "m")))
                .hasMessageContaining("at most 1000");
    }

    @Test
    void anEmptyMeterNameFails() {
        Job job = (event, meters) -> meters.add("", 1);
        assertThatThrownBy(() -> JobTester.of(() -> job).run(TestEvent.of("a", "m")))
                .hasMessageContaining("1 to 1024 bytes");
    }

    @Test
    void aStopWithNoValueEndsItsLevelThoughTheJobHasReadThat() {
        assertThat(billedAfterEventWithoutValue("stopped", value -> value)).isEqualByComparingTo("80");
        assertThat(billedAfterEventWithoutValue("stopped", value -> {
                    if (value.compareTo(BigDecimal.ONE) == 0) {
                        throw new IllegalArgumentException("no machine is so small");
                    }
                    return value;
                }))
                .isEqualByComparingTo("80");
    }

    @Test
    void aZeroThatComesOfAMissingValueChangesNoLevel() {
        assertThat(billedAfterEventWithoutValue("renamed", value -> value)).isEqualByComparingTo("800");
        assertThat(billedAfterEventWithoutValue("renamed", BigDecimal.TEN::multiply))
                .isEqualByComparingTo("8000");
        assertThat(billedAfterEventWithoutValue("renamed", value -> value.divideToIntegralValue(new BigDecimal(4))))
                .isEqualByComparingTo("200");
    }

    @Test
    void norDoesOneFromAJobThatRefusesSomeValues() {
        assertThat(billedAfterEventWithoutValue(
                        "renamed", value -> value.divide(new BigDecimal(2), RoundingMode.UNNECESSARY)))
                .isEqualByComparingTo("400");
        assertThat(billedAfterEventWithoutValue(
                        "renamed", value -> new BigDecimal(Math.max(0, value.shortValueExact() - 4))))
                .isEqualByComparingTo("400");
    }

    @Test
    void norDoesOneFromAJobThatBillsWholeTerabytes() {
        assertThat(billedAfterEventWithoutValue(
                        8_000_000_000_000L, "renamed", value -> value.divideToIntegralValue(BigDecimal.TEN.pow(12))))
                .isEqualByComparingTo("800");
    }

    @Test
    @ExpectedToFail(value = "no list of trial values suits every job", withExceptions = AssertionError.class)
    void norDoesOneFromAJobThatPricesOnlyOneSize() {
        assertThat(billedAfterEventWithoutValue(8, "renamed", value -> value.intValue() == 8 ? value : BigDecimal.ZERO))
                .isEqualByComparingTo("800");
    }

    private static BigDecimal billedAfterEventWithoutValue(String state, UnaryOperator<BigDecimal> price) {
        return billedAfterEventWithoutValue(8, state, price);
    }

    /** Over 100 s of a machine of that size, whose second event comes after 10 s. */
    private static BigDecimal billedAfterEventWithoutValue(long size, String state, UnaryOperator<BigDecimal> price) {
        Job job = new Job() {
            @Override
            public Set<LevelSource> levels() {
                return Set.of(new LevelSource("vcpus", "vm", "source, value"));
            }

            @Override
            public void process(Event event, Meters meters) {
                BigDecimal amount = price.apply(event.value());
                boolean stopped = "stopped".equals(event.data().get("state"));
                meters.setLevel(Meter.level("vcpus"), event.source(), stopped ? BigDecimal.ZERO : amount);
            }
        };
        return JobTester.of(() -> job)
                .runUntil(
                        Instant.ofEpochSecond(100),
                        TestEvent.of("a", "vm", size),
                        TestEvent.of("a", "vm").withData("state", state).withTime(Instant.ofEpochSecond(10)))
                .get(0)
                .value();
    }

    @Test
    void aJobMayChangeTheMapsOfItsEvent() {
        Job job = (event, meters) -> {
            meters.add((BigDecimal) ((Map<?, ?>) event.data().get("usage")).remove("cached"));
            meters.add((BigDecimal) ((Map<?, ?>) event.attribute("fees")).remove("flat"));
        };

        assertThat(JobTester.of(() -> job)
                        .run(TestEvent.of("a", "m")
                                .withData("usage", Map.of("cached", 9))
                                .withAttribute("fees", Map.of("flat", 1))))
                .containsExactly(MeterTotal.of("a", "m", 2, "10"));
    }
}
