package dev.switchyard.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowState;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.ledger.PeriodStanding;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.WindowRead;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** A node that rolls windows up and one that does not read the same made-up ledger. */
class RolledUpUsageTest {
    private static final Settings SETTINGS = FakeNode.SETTINGS;
    private static final List<String> TENANTS = List.of("acme", "zeta", "nobody");
    private static final String DECEMBER = "/v1/tenants/acme/usage?period=2026-12";
    private static final long DECEMBER_S = Instant.parse("2026-12-01T00:00:00Z").getEpochSecond();

    @AutoClose
    private final FakeNode node = new FakeNode(HttpLimits.defaults());

    @AutoClose
    private final FakeNode plainNode = new FakeNode(HttpLimits.defaults());

    @AutoClose
    private final RawClient client = new RawClient(node.port);

    @AutoClose
    private final RawClient plainClient = new RawClient(plainNode.port);

    private final List<AdjustmentBlock> adjustments = new CopyOnWriteArrayList<>();
    private final AtomicLong windowsRead = new AtomicLong();
    private volatile long nowS = FakeNode.LOG_TIME_S;
    private volatile long keptFromS;
    /** Each one has other rows. */
    private volatile long historyMark;

    /** As while a restore is awaited. */
    private volatile boolean hidden;

    RolledUpUsageTest() throws IOException {
        node.clusterVersion = ClusterVersion.THIRD;
        for (FakeNode each : List.of(node, plainNode)) {
            each.answers.put("timeline", call -> Timeline.EMPTY.withTick(nowS));
            each.answers.put(
                    "read",
                    call -> CompletableFuture.completedFuture(
                            read((Window) call[0], (int) call[1], (Selection) call[2], (RowSink) call[3])));
            each.answers.put(
                    "window",
                    call -> CompletableFuture.completedFuture(
                            head((Window) call[0]).view(Epoch.first("v1"))));
            each.answers.put(
                    "adjustmentsOf", call -> CompletableFuture.completedFuture(page((AdjustmentSpan) call[0])));
            each.answers.put("invoiceStanding", call -> CompletableFuture.completedFuture(standing()));
        }
        node.answers.put("periodStanding", call -> {
            boolean kept = ((WindowRun) ((List<?>) call[1]).get(0)).fromS() >= keptFromS;
            return CompletableFuture.completedFuture(
                    new PeriodStanding(standing(), kept ? nowS : PeriodStanding.NONE_FIXED, historyMark));
        });
    }

    @Test
    void aMonthThatWasReadBeforeNeedsNoWindowOfTheLedger() throws IOException {
        JsonNode first = client.get(DECEMBER).json();
        windowsRead.set(0);

        assertThat(client.get(DECEMBER).json()).isEqualTo(first);
        assertThat(windowsRead).hasValue(0);
        assertThat(first.at("/totals/0/count").asLong()).isEqualTo(744);
    }

    @Test
    void windowsThatWereHiddenAreNotKeptAsEmpty() throws IOException {
        hidden = true;
        assertThat(client.get(DECEMBER).json().get("status").asText()).isEqualTo("pending");
        hidden = false;

        assertThat(client.get(DECEMBER).json())
                .isEqualTo(plainClient.get(DECEMBER).json());
    }

    @Test
    void windowsThatSealedAgainAfterDeclareCurrentAreReadAgain() throws IOException {
        JsonNode before = client.get(DECEMBER).json();
        historyMark = 1;

        assertThat(client.get(DECEMBER).json())
                .isEqualTo(plainClient.get(DECEMBER).json())
                .isNotEqualTo(before);
        windowsRead.set(0);
        client.get(DECEMBER);
        assertThat(windowsRead).hasValue(0);
    }

    @RepeatedTest(5)
    void repliesAreTheSameWhileWindowsSealAreAdjustedAndExpire(RepetitionInfo repetition) throws IOException {
        SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
        for (int step = 0; step < 120; step++) {
            Window hour = new Window(
                    3600, DECEMBER_S + 3600L * (random.nextBoolean() ? 743 - step / 16 : random.nextInt(744)));
            String tenant = TENANTS.get(random.nextInt(TENANTS.size()));
            long thenS = nowS;
            switch (random.nextInt(8)) {
                case 0, 1 -> nowS = thenS + random.nextInt(random.nextBoolean() ? 200 : 20_000);
                case 2 ->
                    AdjustmentBlock.backfilled(hour, "v1", rows(tenant, random.nextInt(2_000)))
                            .forEach(adjustments::add);
                case 3 ->
                    AdjustmentBlock.restated(hour, "v2", table(rowsIn(hour, tenant)), table(rows(tenant, 1)))
                            .forEach(adjustments::add);
                default -> keptFromS = step > 100 ? DECEMBER_S + 86_400 : 0;
            }
            long fromS = DECEMBER_S + (random.nextBoolean() ? 0 : 60L * random.nextInt(44_640));
            String path = "/v1/tenants/%s/usage?from=%s&to=%s&so_far=true"
                    .formatted(
                            tenant,
                            Instant.ofEpochSecond(fromS),
                            random.nextBoolean() ? "2027-01-01T00:00:00Z" : "2027-02-01T00:00:00Z");

            assertThat(client.get(path).json())
                    .as(path)
                    .isEqualTo(plainClient.get(path).json());
        }
    }

    @Test
    void aSmallReadPassesAnyNumberOfLongOnesThatWaitForTheLedger() throws IOException, InterruptedException {
        CountDownLatch arrived = new CountDownLatch(30);
        Function<Object[], Object> answering = Objects.requireNonNull(plainNode.answers.get("read"));
        plainNode.answers.put("read", call -> (int) call[1] > 1 ? new CompletableFuture<>() : answering.apply(call));
        plainNode.answers.put("invoiceStanding", call -> {
            arrived.countDown();
            return CompletableFuture.completedFuture(standing());
        });
        List<RawClient> waiting = new ArrayList<>();
        while (waiting.size() < 30) {
            waiting.add(new RawClient(plainNode.port).send(RawClient.head("GET " + DECEMBER)));
        }
        arrived.await();

        RawClient.Reply hour =
                plainClient.get("/v1/tenants/acme/usage?from=2026-12-01T00:00:00Z&to=2026-12-01T01:00:00Z");

        assertThat(hour.status()).isEqualTo(200);
        for (RawClient each : waiting) {
            each.close();
        }
    }

    private AdjustmentSpan.Page page(AdjustmentSpan span) {
        return new AdjustmentSpan.Page(
                adjustments.stream()
                        .filter(block -> block.window().sizeS() == span.first().sizeS())
                        .filter(block -> span.first().startS() <= block.window().startS()
                                && block.window().startS() < span.untilS())
                        .map(block -> block.narrowedTo(
                                Objects.requireNonNull(span.rows().tenant())))
                        .toList(),
                adjustments.size(),
                false);
    }

    private InvoiceStanding standing() {
        return new InvoiceStanding(adjustments.size(), true, null, List.of());
    }

    private List<WindowRead> read(Window first, int count, Selection wanted, RowSink sink) {
        windowsRead.addAndGet(count);
        List<WindowRead> found = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            WindowRows head = head(new Window(first.sizeS(), first.startS() + i * first.sizeS()));
            for (String tenant : head.header() == null ? List.<String>of() : TENANTS) {
                BucketSet buckets = wanted.buckets();
                if (buckets == null ? tenant.equals(wanted.tenant()) : buckets.contains(Partitioner.bucket(tenant))) {
                    sink.add(i, rowsIn(head.window(), tenant));
                }
            }
            found.add(new WindowRead(head, Epoch.first("v1")));
        }
        return found;
    }

    private WindowRows head(Window window) {
        boolean expired = window.startS() < keptFromS;
        long sealsAtS = SETTINGS.sealsAtS(window);
        WindowHeader header = hidden || expired || SETTINGS.closesAtS(window) > nowS
                ? null
                : new WindowHeader(window, 1, sealsAtS <= nowS, Math.min(nowS, sealsAtS), 1, 1, List.of(), Map.of());
        return new WindowRows(window, header, expired, Origin.OWN, List.of());
    }

    /** They grow with each second until the window seals. The later an hour, the higher its peak. */
    private Bytes rowsIn(Window window, String tenant) {
        long amount = Math.min(nowS, SETTINGS.sealsAtS(window)) - DECEMBER_S + tenant.charAt(0) - historyMark;
        return tenant.equals("nobody") ? Bytes.EMPTY : rows(tenant, amount);
    }

    private static Bytes rows(String tenant, long amount) {
        Encoder out = new Encoder();
        for (Aggregate aggregate : List.of(Aggregate.SUM, Aggregate.MAX)) {
            out.putRaw(new RowKey("m-" + aggregate, aggregate, new TreeMap<>(), null).seriesOf(tenant));
            new RowState().set(1, new Amount().set(amount, 0)).write(out);
        }
        return out.bytes();
    }

    private static RowTable table(Bytes rows) {
        RowTable table = new RowTable();
        table.addAll(rows);
        return table;
    }
}
