package dev.switchyard.server.ingest.refused;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.LateEvents;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class RefusalStoreTest {
    private static final int EVENTS = 40_000;
    private static final long MAX_BYTES = 2 << 20;
    private static final RefusalQuery ALL =
            new RefusalQuery(RefusalList.LATE, new RefusalKeys().prefix(null), new byte[0], EVENTS, 1 << 30);

    @Test
    void aFullStoreDropsItsOldestEventsAndCountsThemAcrossRestarts(@TempDir Path folder) throws Exception {
        for (int half = 0; half < 2; half++) {
            try (RefusalStore store = new RefusalStore(folder, MAX_BYTES)) {
                for (int from = half * EVENTS / 2; from < (half + 1) * EVENTS / 2; from += 500) {
                    store.add(refusals(from, from + 500), 500, from == 0 ? 3 : 0);
                }
            }
        }
        try (RefusalStore store = new RefusalStore(folder, MAX_BYTES)) {
            RefusalPage page = RefusalPage.decode(store.read(ALL, 0).encode());
            assertThat(page.entries().size()).isBetween(1_000, EVENTS - 1_000);
            assertThat(page.entries().size() + page.dropped()).isEqualTo(EVENTS + 3);
            assertThat(page.entries()).allMatch(entry -> entry.refusal().atS() >= page.dropped() - 3);
        }
    }

    @Test
    void aDamagedStoreIsSetAsideAndLaterEventsAreKept(@TempDir Path data) throws Exception {
        Path folder = data.resolve("late");
        RefusalStore.open(folder, MAX_BYTES).close();
        Files.writeString(folder.resolve("CURRENT"), "MANIFEST-00000\u0015\n");
        try (RefusalStore store = RefusalStore.open(folder, MAX_BYTES)) {
            store.add(refusals(0, 5), 5, 0);
            assertThat(store.read(ALL, 0).entries()).hasSize(5);
        }
        assertThat(data).isDirectoryContaining("glob:**late-damaged-*");
    }

    @Test
    void anEventStoredByAnEarlierReleaseIsListedAsPerhapsCounted(@TempDir Path folder) throws Exception {
        Refusal old = refusals(7, 8).get(0);
        RocksDB.loadLibrary();
        try (RocksDB db = RocksDB.open(folder.toString())) {
            db.put(new byte[9], new byte[] {1, 1, 0});
            db.put(
                    new RefusalKeys().of(old),
                    new Encoder()
                            .putByte(1)
                            .putSigned(7)
                            .putRaw(old.event())
                            .bytes()
                            .copy());
        }
        try (RefusalStore store = RefusalStore.open(folder, MAX_BYTES)) {
            LateEvents.Event listed =
                    RefusalText.late(store.read(ALL, 0).entries().get(0).refusal());
            assertThat(listed.id()).isEqualTo("id-7");
            assertThat(listed.refusedAt().getEpochSecond()).isEqualTo(7);
            assertThat(listed.mayHaveCounted()).isTrue();
        }
    }

    private static List<Refusal> refusals(int from, int to) {
        Random random = new Random(from);
        List<Refusal> refusals = new ArrayList<>();
        for (int id = from; id < to; id++) {
            byte[] rest = new byte[64];
            random.nextBytes(rest);
            Encoder run = new Encoder();
            EventFormat.write(
                    run,
                    0,
                    Bytes.utf8("tenant"),
                    Bytes.utf8("meter"),
                    Bytes.utf8("source"),
                    Bytes.utf8("id-" + id),
                    new Amount(),
                    Bytes.of(rest));
            refusals.add(new Refusal(from, Verdict.TOO_LATE.code(), "", false, run.bytes()));
        }
        return refusals;
    }
}
