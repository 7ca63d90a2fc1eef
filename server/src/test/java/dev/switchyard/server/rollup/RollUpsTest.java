package dev.switchyard.server.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.WindowRead;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RollUpsTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 4);
    private static final long DAY_S = 86_400;
    private static final long NOW_S = 1_000 * DAY_S;
    private static final long LIMIT_BYTES = 4 << 20;

    private final Map<String, Integer> metersByTenant = new HashMap<>(Map.of("acme", 100));
    private int fetches;
    private final RollUps rollUps = new RollUps(
            (LedgerClient) Proxy.newProxyInstance(
                    LedgerClient.class.getClassLoader(),
                    new Class<?>[] {LedgerClient.class},
                    (proxy, method, call) -> CompletableFuture.supplyAsync(
                            () -> read((Window) call[0], (int) call[1], (Selection) call[2], (RowSink) call[3]),
                            Runnable::run)),
            SETTINGS,
            LIMIT_BYTES);

    @Test
    void aMonthOfHoursIsAFewRunsThatFillItExactly() {
        for (long day = 0; day < 16; day++) {
            WindowRun month = new WindowRun(3600, day * DAY_S, (day + 31) * DAY_S);

            List<WindowRun> runs = Ladder.cover(month, Ladder.lengthsS(3600));

            assertThat(runs).hasSizeLessThanOrEqualTo(7);
            assertThat(runs.stream().mapToLong(WindowRun::count).sum()).isEqualTo(744);
        }
    }

    @Test
    void readersOfMoreThanFitsKeepWhatIsThereUntilThatIsIdle() {
        IntStream.range(0, 100).forEach(day -> isRolledUp("acme", day, NOW_S));
        assertThat(rollUps.bytes()).isBetween(LIMIT_BYTES / 2, LIMIT_BYTES);
        fetches = 0;

        assertThat(isRolledUp("acme", 99, NOW_S + 1)).isFalse();
        assertThat(isRolledUp("acme", 0, NOW_S + 50)).isTrue();
        assertThat(fetches).isZero();

        isRolledUp("acme", 99, NOW_S + 100);
        assertThat(isRolledUp("acme", 99, NOW_S + 100)).isTrue();
        assertThat(isRolledUp("acme", 0, NOW_S + 100)).isTrue();
        assertThat(rollUps.bytes()).isLessThan(LIMIT_BYTES);
    }

    @Test
    void aTenantWithTooManyRowsIsLeftToTheLedgerAndItsNeighboursAreNot() {
        int bucket = Partitioner.bucket("acme");
        String giant = Stream.iterate(0, i -> i + 1)
                .map(i -> "tenant-" + i)
                .filter(name -> Partitioner.bucket(name) == (bucket ^ 1))
                .findFirst()
                .orElseThrow();
        metersByTenant.put(giant, 2_000);

        isRolledUp(giant, 0, NOW_S);
        fetches = 0;

        assertThat(isRolledUp(giant, 0, NOW_S)).isFalse();
        assertThat(isRolledUp("acme", 0, NOW_S)).isTrue();
        assertThat(fetches).isZero();
    }

    private boolean isRolledUp(String tenant, long day, long nowS) {
        return rollUps.divide(new WindowRun(3600, day * DAY_S, (day + 1) * DAY_S), tenant, nowS, Set.of()).stream()
                .allMatch(piece -> piece.rows() != null);
    }

    /** A row takes half a kilobyte. */
    private List<WindowRead> read(Window first, int count, Selection wanted, RowSink sink) {
        fetches++;
        Encoder rows = new Encoder();
        metersByTenant.forEach((tenant, meters) -> {
            for (int i = 0;
                    i < meters && Objects.requireNonNull(wanted.buckets()).contains(Partitioner.bucket(tenant));
                    i++) {
                new Amount()
                        .set(1, 0)
                        .write(rows.putString(tenant)
                                .putString(i + "m".repeat(500))
                                .putVarint(1));
            }
        });
        sink.add(0, rows.bytes());
        return IntStream.range(0, count)
                .mapToObj(i -> new Window(first.sizeS(), first.startS() + i * first.sizeS()))
                .map(window -> new WindowHeader(window, 1, true, SETTINGS.sealsAtS(window), 1, 1, List.of(), Map.of()))
                .map(header ->
                        new WindowRead(new WindowRows(header.window(), header, false, Origin.OWN, List.of()), null))
                .toList();
    }
}
