package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.system.Cli;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each answer of PostgreSQL, at any moment, is one that {@code export} gave, or an error that names the cause. */
@Tag("long")
class PostgresRuleTest {
    private static final List<String> METERS = List.of("calls", "seats", "users", "vcpus");
    private static final List<String> CHOICES = List.of("2s=1s,4s", "2s", "2s=3d,4s", "4s", "2s,4s");
    private static final Period WHOLE = new Period(0, 12);
    private static final Period LAST = new Period(8, 4);
    private static final List<Period> PERIODS = List.of(WHOLE, new Period(2, 6), LAST);
    private static final String NAMED = "(?s).*(cannot be trusted|is not known|the period needs windows).*";
    private static final String OUTAGE =
            "(?s)(FATAL|Connection to|An I/O error|The connection|Could not find a server).*";

    @RegisterExtension
    static final Children CHILDREN = new Children();

    private record Period(long afterS, long seconds) {}

    private record Answer(Period period, String text) {}

    private enum Step {
        BACKFILL,
        RESTATE,
        CHOOSE_WINDOWS,
        FAIL_OVER
    }

    private final Random random = new Random(Long.getLong("seed", 1));
    private final Set<Answer> exported = new HashSet<>();
    private final Set<Answer> answered = ConcurrentHashMap.newKeySet();
    private volatile Copy copy;
    private Instant start;
    private String pooler;
    private Process sink;

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void throughKillsFailoversOtherChoicesExpiryAndARestore(@TempDir Path folder) throws Exception {
        Path backup = folder.resolve("backup");
        ScheduledExecutorService reader = Executors.newSingleThreadScheduledExecutor();
        try (Postgres postgres = new Postgres(CHILDREN)) {
            pooler = postgres.behindTransactionPooler();
            try (TestCluster old = TestCluster.of(3, Copy.SETTINGS).start()) {
                begin(new Copy(old, postgres, "acme").withMeters());
                var unused = reader.scheduleWithFixedDelay(this::ask, 0, 10, TimeUnit.MILLISECONDS);
                List<Step> steps = new ArrayList<>();
                Collections.nCopies(3, List.of(Step.values())).forEach(steps::addAll);
                Collections.shuffle(steps, random);
                for (Step step : steps) {
                    take(step);
                }
                follow("2s,4s");
                expireBetweenRestatements();
                old.done("backup", backup);
                copy.send("calls", start.plusSeconds(LAST.afterS), 7777);
                awaitCopied();
                Children.kill(sink);
            }
            try (TestCluster fresh = TestCluster.awaitingRestore(Copy.SETTINGS).start()) {
                copy = new Copy(fresh, postgres, "acme").withMeters();
                fresh.restoreAndConfirm(backup);
                List<String> before = storedRows("");
                copy.sinkInSteps(CHILDREN, pooler, path -> ask());
                assertThat(copy.aside("count", "adjustments")).containsExactly("2 1", "4 1");
                assertThat(Stream.concat(storedRows("").stream(), storedRows("superseded_").stream()))
                        .containsAll(before);
            }
        } finally {
            // An interrupt during a login would count as an answer of the driver's.
            reader.shutdown();
        }

        assertThat(reader.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        assertThat(answered)
                .filteredOn(answer -> !answer.text.matches(NAMED) && !answer.text.matches(OUTAGE))
                .hasSizeGreaterThan(2 * PERIODS.size())
                .isSubsetOf(exported);
    }

    private List<String> storedRows(String prefix) {
        return copy.postgres().sql("""
                SELECT concat_ws(' ', window_s, window_start, tenant, meter, count, sum, value) FROM acme.%1$stotals
                UNION ALL SELECT concat_ws(' ', position, count, sum, value) FROM acme.%1$sadjustments
                UNION ALL SELECT concat_ws(' ', window_s, window_start, tenant, meter, trim_scale(value)) FROM acme.%1$slevels
                UNION ALL SELECT concat_ws(' ', window_s, window_start, tenant, meter, member) FROM acme.%1$smembers""".formatted(prefix));
    }

    private void begin(Copy first) throws IOException {
        copy = first;
        copy.cluster().done("deploy", "v2", "--set", Copy.METERS, "--set", "scale=1000");
        start = copy.nextLarge();
        for (String meter : METERS) {
            copy.send(meter, start.plusSeconds(2), 5);
        }
        copy.awaitSealedBefore(start.plusSeconds(WHOLE.seconds));
        copy.sink().exits(0);
        export();
        follow("2s,4s");
    }

    private void take(Step step) throws Exception {
        switch (step) {
            case BACKFILL -> backfill();
            case RESTATE -> restate(4L * random.nextInt(3), "v" + (1 + random.nextInt(2)));
            case CHOOSE_WINDOWS -> {
                follow(CHOICES.get(random.nextInt(CHOICES.size())));
                backfill();
            }
            case FAIL_OVER -> {
                follow("2s,4s");
                copy.sink("--window", "2s,4s").exits(0);
                Postgres behind = copy.postgres().frozenStandby();
                backfill();
                awaitCopied();
                copy.postgres().failOverTo(behind);
                awaitCopied();
            }
        }
    }

    private void backfill() throws IOException {
        for (String meter : METERS) {
            copy.send(meter, start.plusMillis(random.nextInt(12_000)), 1 + random.nextInt(90));
            export();
        }
    }

    /** Once a window has expired, {@code export} refuses its period. So it first gives each answer that is right afterwards. */
    private void expireBetweenRestatements() {
        restate(4, "v1");
        restate(4, "v2");
        awaitCopied();
        copy.expireSmall(start.plusSeconds(2));
        restate(4, "v1");
        awaitCopied();
        restate(0, "v2");
        awaitCopied();
        assertThat(copy.invoice(start.plusSeconds(2), 6)).contains("cannot be trusted");
    }

    private void restate(long afterS, String version) {
        copy.cluster()
                .done(
                        "restate",
                        "--from",
                        start.plusSeconds(afterS),
                        "--to",
                        start.plusSeconds(WHOLE.seconds),
                        "--with",
                        version);
        export();
    }

    /** Kills the last sink, wherever it is. */
    private void follow(String windows) throws IOException {
        if (sink != null) {
            Children.kill(sink);
        }
        sink = CHILDREN.switchyard(
                "sink",
                "postgres",
                "--database",
                pooler,
                "--schema=acme",
                "--interval=0",
                "--window",
                windows,
                "--dir",
                copy.cluster().dir());
    }

    private void awaitCopied() {
        export();
        String whole = text(export(WHOLE).exits(0));
        TestCluster.await(
                "PostgreSQL gives " + whole,
                () -> copy.invoice(start, WHOLE.seconds).equals(whole));
    }

    private void ask() {
        PERIODS.forEach(period ->
                answered.add(new Answer(period, copy.invoice(start.plusSeconds(period.afterS), period.seconds))));
        answered.add(new Answer(LAST, copy.inView(4, start.plusSeconds(LAST.afterS), LAST.seconds)));
    }

    private void export() {
        for (Period period : PERIODS) {
            Cli export = export(period);
            if (export.exitCode() == 0) {
                exported.add(new Answer(period, text(export)));
            } else {
                assertThat(export.stderr()).contains("past its retention");
            }
        }
    }

    private Cli export(Period period) {
        Instant from = start.plusSeconds(period.afterS);
        return copy.cluster()
                .run(
                        "export",
                        "--tenant=acme",
                        "--format=jsonl",
                        "--wait=1m",
                        "--from",
                        from,
                        "--to",
                        from.plusSeconds(period.seconds));
    }

    private static String text(Cli export) {
        return export.stdout()
                .lines()
                .map(line -> Json.decode(Bytes.utf8(line), JsonNode.class))
                .map(row -> row.get("meter").asText() + " "
                        + new BigDecimal(row.get(row.has("value") ? "value" : "sum")
                                        .asText())
                                .stripTrailingZeros()
                                .toPlainString())
                .sorted()
                .collect(Collectors.joining(", "));
    }
}
