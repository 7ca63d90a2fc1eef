package dev.switchyard.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meter;
import dev.switchyard.job.Meters;
import dev.switchyard.job.testing.JobPacker;
import dev.switchyard.job.testing.TestEvent;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessTest {
    /** Enough for a hundred checks, even with no credit. */
    private static final int EVENTS = 100_000;

    private static final Meters REFUSES_EMPTY_NAMES = (Meters) Proxy.newProxyInstance(
            Meters.class.getClassLoader(), new Class<?>[] {Meters.class}, (proxy, method, arguments) -> {
                if (arguments != null && "".equals(arguments[0])) {
                    throw new IllegalArgumentException("no name");
                }
                return null;
            });

    private final ClassLoader context = Thread.currentThread().getContextClassLoader();
    private final List<IllegalStateException> reported = new ArrayList<>();

    @TempDir
    Path folder;

    public static final class Varied implements Job {
        private enum Tier {
            GOLD
        }

        private static final Map<String, BigDecimal> SHARED = new HashMap<>();
        private final Map<String, BigDecimal> own = new HashMap<>();
        private String mode = "";
        private int seen;

        @Override
        public void configure(Map<String, String> settings) {
            mode = settings.get("mode");
            Object loader = mode.equals("loads once") ? System.getProperties().putIfAbsent(mode, loader()) : null;
            if (loader != null && !loader.equals(loader())) {
                throw new UnsatisfiedLinkError("already loaded in another classloader");
            }
        }

        private String loader() {
            return getClass().getClassLoader().toString();
        }

        @Override
        public void process(Event event, Meters meters) {
            seen++;
            boolean starts = event.meter().equals("start");
            if (starts) {
                own.put(event.tenant(), event.value());
                SHARED.put(event.tenant(), event.value());
            }
            switch (starts ? "" : mode) {
                case "field" -> meters.add(own.get(event.tenant()));
                case "static" -> meters.add(SHARED.get(event.tenant()));
                case "removes" -> meters.add(own.remove(event.tenant()).negate());
                case "loads once" -> meters.add(SHARED.remove(event.tenant()));
                case "clock" -> meters.add(BigDecimal.valueOf(System.nanoTime()));
                case "dimension" -> meters.add(Meter.sum("m").by("n", seen), event.value());
                case "cache" -> meters.add(own.computeIfAbsent(event.meter(), meter -> BigDecimal.TEN));
                case "spelling" -> meters.add(event.value().setScale(seen % 3));
                case "enum" -> meters.addDistinct(Meter.distinct("tiers"), Tier.GOLD);
                case "order" -> {
                    meters.add("m" + seen % 2, BigDecimal.ONE);
                    meters.add("m" + (seen + 1) % 2, BigDecimal.ONE);
                }
                case "catches" -> {
                    try {
                        meters.add("", BigDecimal.ONE);
                    } catch (IllegalArgumentException refused) {
                        meters.addAsSent();
                    }
                }
                default -> {}
            }
        }
    }

    @AfterEach
    void restoreContext() {
        Thread.currentThread().setContextClassLoader(context);
    }

    @ParameterizedTest
    @ValueSource(strings = {"field", "static", "removes", "loads once", "clock", "dimension"})
    void aJobThatDependsOnMoreThanItsEventFailsOnAnEventThatIsNamed(String mode) {
        assertThatThrownBy(() -> run(mode)).hasMessageMatching("the job keeps state.* of tenant vm-\\d+ at .*");
        assertThat(reported).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cache", "spelling", "enum", "order", "catches"})
    void whatChangesNoTotalIsNoDifference(String mode) throws IOException {
        run(mode);

        assertThat(reported).isEmpty();
    }

    @Test
    void aBusyJobPaysUnderAHundredthAndAQuietOneHasHalfOfItsEventsChecked() {
        AtomicLong nanos = new AtomicLong();
        AtomicLong again = new AtomicLong();
        Job billing = (event, meters) -> nanos.addAndGet(5_000_000);
        Job own = (event, meters) -> {
            again.incrementAndGet();
            billing.process(event, meters);
        };
        Job job = new Witness(own, reported::add, new SplittableRandom(1), nanos::get).watching(billing);
        Event event = TestEvent.of("acme", "calls", 1);

        for (int i = 0; i < EVENTS; i++) {
            job.process(event, REFUSES_EMPTY_NAMES);
        }
        assertThat(again.getAndSet(0)).isBetween(EVENTS / 1000L, EVENTS / 100L);

        for (int i = 0; i < EVENTS; i++) {
            nanos.addAndGet(20_000_000_000L);
            job.process(event, REFUSES_EMPTY_NAMES);
        }
        assertThat(again.get() / 2).isBetween(EVENTS * 45L / 100, EVENTS * 55L / 100);
    }

    @Test
    void aBusyJobsFirstChecksTakeUnderATenthOfASecondAndASlowOneDoesNotEndThem() {
        long loadingNanos = 500_000_000;
        AtomicLong nanos = new AtomicLong();
        Job own = (event, meters) -> nanos.addAndGet(nanos.get() == 0 ? loadingNanos : 5_000);
        Job job = new Witness(own, reported::add, new SplittableRandom(1), nanos::get).watching((event, meters) -> {});
        Event event = TestEvent.of("acme", "calls", 1);

        for (int i = 0; i < EVENTS; i++) {
            job.process(event, REFUSES_EMPTY_NAMES);
        }

        assertThat(nanos.get() - loadingNanos).isBetween(10_000_000L, 100_000_000L);
    }

    @Test
    void aRareTypeOfEventIsCheckedOftenAmongBusyOnes() {
        AtomicLong nanos = new AtomicLong();
        List<String> checked = new ArrayList<>();
        Job job = new Witness(
                        (event, meters) -> checked.add(event.meter()),
                        reported::add,
                        new SplittableRandom(1),
                        nanos::get)
                .watching((event, meters) -> nanos.addAndGet(5_000_000));
        Event busy = TestEvent.of("acme", "calls", 1);

        for (int i = 1; i <= 10 * EVENTS; i++) {
            job.process(i % 10_000 == 0 ? TestEvent.of("acme", "stop") : busy, REFUSES_EMPTY_NAMES);
        }

        assertThat(checked.stream().filter("stop"::equals).count() / 2)
                .as("of 100")
                .isBetween(30L, 70L);
    }

    private void run(String mode) throws IOException {
        Path jar = Files.write(folder.resolve("job.jar"), JobPacker.pack(Varied.class));
        Job job = new JobLoader(jar.toString(), Map.of("mode", mode), reported::add, (type, example) -> {}).create();
        for (int i = 0; i < EVENTS; i++) {
            job.process(TestEvent.of("vm-" + i / 2, i % 2 == 0 ? "start" : "stop", 4), REFUSES_EMPTY_NAMES);
        }
    }
}
