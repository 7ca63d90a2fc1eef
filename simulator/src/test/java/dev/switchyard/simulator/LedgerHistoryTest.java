package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import dev.switchyard.simulator.world.ModelLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Properties of the ledger, over the logs that troubled runs leave behind. */
class LedgerHistoryTest {
    private final MemorySealedStore sealed = new MemorySealedStore();
    private Settings settings;
    private LedgerState ledger;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void restoringAndGoingOnEqualsNeverStopping(long seed) {
        List<Bytes> log = logOf(seed);
        MemorySealedStore otherSealed = new MemorySealedStore();
        HeapFiles files = new HeapFiles();
        LedgerState restarted = LedgerReplica.emptyState(settings, GroupId.LEDGER, otherSealed, files);
        for (Bytes entry : log) {
            ledger.apply(entry);
            List<Bytes> frames = new ArrayList<>();
            restarted.write(frames::add);
            restarted = LedgerReplica.emptyState(settings, GroupId.LEDGER, otherSealed, files);
            restarted.read(frames.iterator()::next);
            restarted.apply(entry);
            assertThat(restarted.reads().cursors(0)).isEqualTo(ledger.reads().cursors(0));
            assertThat(restarted.reads().position()).isEqualTo(ledger.reads().position());
            assertThat(tableCount(ledger))
                    .as("a restart drops a table that was leaked")
                    .isEqualTo(tableCount(restarted));
        }
        assertThat(everyWindow(restarted.reads())).isNotEmpty().isEqualTo(everyWindow(ledger.reads()));
        assertThat(replicated(restarted)).isEqualTo(replicated(ledger));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLedgerThatAwaitsItsRestoreThroughoutSealsTheSameWindows(long seed) {
        List<Bytes> log = logOf(seed);
        MemorySealedStore hidden = new MemorySealedStore();
        LedgerState awaiting = new LedgerState(settings, GroupId.LEDGER, true, hidden, alarm -> {
            throw new AssertionError(alarm);
        });
        for (Bytes entry : log) {
            ledger.apply(withoutExpiry(entry));
            awaiting.apply(withoutExpiry(entry));
        }
        assertThat(storedHeaders(hidden))
                .isNotEmpty()
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("position")
                .isEqualTo(storedHeaders(sealed));
    }

    private static List<WindowHeader> storedHeaders(MemorySealedStore store) {
        return store.headersAfter(0, Integer.MAX_VALUE).stream()
                .map(header -> WindowHeader.read(new Decoder(header)))
                .toList();
    }

    /** A snapshot's first frame. */
    private static byte[] tableCount(LedgerState state) {
        List<Bytes> frames = new ArrayList<>();
        state.write(frames::add);
        return frames.get(0).copy();
    }

    /** How much heap its rows take is each replica's own affair. */
    private static ObjectNode replicated(LedgerState state) {
        ObjectNode summary = Json.MAPPER.valueToTree(state.reads().summary());
        summary.withObjectProperty("memory").remove("bytes");
        return summary;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLedgerWithNoMemoryGivesTheSameAnswersFromFilesThroughRestarts(long seed) {
        List<Bytes> log = logOf(seed);
        MemorySealedStore otherSealed = new MemorySealedStore();
        HeapFiles files = new HeapFiles();
        LedgerState tight = LedgerReplica.emptyState(settings, GroupId.LEDGER, otherSealed, files);
        int mostFiles = 0;
        for (int i = 0; i < log.size() / 2 || everyWindow(ledger.reads()).isEmpty(); i++) {
            if (i % 10 == 0) {
                List<Bytes> frames = new ArrayList<>();
                tight.write(frames::add);
                files = files.copy();
                tight = LedgerReplica.emptyState(settings, GroupId.LEDGER, otherSealed, files);
                tight.limitMemory(0);
                tight.read(frames.iterator()::next);
            }
            ledger.apply(log.get(i));
            tight.apply(log.get(i));
            mostFiles = Math.max(mostFiles, files.count());
        }
        assertThat(mostFiles > 0).as("only a root of shards holds no rows").isEqualTo(settings.ledgerShards() == 1);
        assertThat(everyWindow(tight.reads())).isNotEmpty().isEqualTo(everyWindow(ledger.reads()));
        assertThat(tight.reads().summary().comparisons())
                .isEqualTo(ledger.reads().summary().comparisons());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void inTheEndALedgerHoldsNoMemoryOrFileThatARestartWouldFree(long seed) {
        List<Bytes> log = logOf(seed);
        HeapFiles files = new HeapFiles();
        LedgerState tight = LedgerReplica.emptyState(settings, GroupId.LEDGER, sealed, files);
        tight.limitMemory(0);
        log.forEach(tight::apply);

        Set<Long> named = new HashSet<>();
        RowFiles noting = new RowFiles() {
            @Override
            public Draft create() {
                return files.create();
            }

            @Override
            public Stored open(long id) {
                named.add(id);
                return files.open(id);
            }
        };
        List<Bytes> frames = new ArrayList<>();
        tight.write(frames::add);
        LedgerState restarted = new LedgerState(
                settings, GroupId.LEDGER, false, sealed, new RowSpace(noting, Runnable::run), alarm -> {});
        restarted.read(frames.iterator()::next);

        // A root reports the group that is fullest for its limit, and must report itself in both cases.
        restarted.limitMemory(0);

        assertThat(files.count()).isEqualTo(named.size());
        assertThat(tight.reads().summary().memory().bytes())
                .isLessThanOrEqualTo(restarted.reads().summary().memory().bytes());
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 8, 9, 10, 11, 12})
    void aSlowReaderOfTheFeedEndsWithEveryWindowAsSealed(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Window, WindowHeader> copy = new TreeMap<>();
        long position = 0;
        for (Bytes entry : logOf(seed)) {
            ledger.apply(withoutExpiry(entry));
            position = random.nextInt(5) == 0 ? readPage(position, 1 + random.nextInt(3), copy) : position;
        }
        readPage(position, Integer.MAX_VALUE, copy);
        assertThat(copy.values())
                .isNotEmpty()
                .allMatch(WindowHeader::sealed)
                .containsExactlyInAnyOrderElementsOf(everyWindow(ledger.reads()).stream()
                        .map(WindowView::header)
                        .toList());
    }

    @Test
    void retentionDropsOnlySealedWindowsOfItsSizeAndSaysSo() {
        Script script = new Script(1);
        Window minute = Script.FIRST_MINUTE;
        script.order(new Command.SetRetention(null, Map.of(60L, 120L)));
        script.accept(5, 7);
        script.until(60 + 900 + 119);
        assertThat(script.read(minute)).isEqualTo("version 1: v1 counts 1 and sums 7");
        script.until(3603);
        assertThat(script.ledger().window(minute, null).expired()).isTrue();
        assertThat(script.ledger().changes(0, 10))
                .extracting(header -> header.window().sizeS())
                .containsExactly(3600L);
        assertThat(script.read(new Window(3600, minute.startS()))).isEqualTo("version 1: v1 counts 1 and sums 7");
    }

    @Test
    void anOrderToExpireAnUnsealedWindowIsIgnored() {
        Script script = new Script(1);
        script.accept(5, 7);
        script.until(63);
        LedgerState state = script.simulation.referee.ledger();
        state.apply(new LedgerEntry(
                        0, null, List.of(), List.of(), List.of(), List.of(new Window(60, Script.START_S + 60)), null)
                .encode());
        assertThat(view(state.reads(), Script.FIRST_MINUTE).totals()).hasSize(1);
    }

    private long readPage(long afterPosition, int limit, Map<Window, WindowHeader> copy) {
        long position = afterPosition;
        for (WindowHeader change : ledger.reads().changes(afterPosition, limit)) {
            assertThat(change.position()).isGreaterThan(position);
            position = change.position();
            WindowHeader before = copy.put(change.window(), change);
            if (before != null) {
                assertThat(before.sealed()).isFalse();
                assertThat(change.sealed() || change.version() > before.version())
                        .isTrue();
            }
        }
        return position;
    }

    private List<Bytes> logOf(long seed) {
        Simulation simulation = Simulation.of(seed, line -> {});
        simulation.run(20_000);
        settings = simulation.settings;
        ledger = LedgerReplica.emptyState(settings, GroupId.LEDGER, sealed);
        ModelLog<?> log = simulation.cluster.ledgerLog(GroupId.LEDGER);
        return LongStream.rangeClosed(0, log.lastIndex()).mapToObj(log::get).toList();
    }

    private static Bytes withoutExpiry(Bytes bytes) {
        LedgerEntry entry = LedgerEntry.decode(bytes);
        return new LedgerEntry(
                        entry.id(), entry.advance(), entry.commits(), entry.reports(), entry.root(), List.of(), null)
                .encode();
    }

    private static List<WindowView> everyWindow(LedgerReads reads) {
        return reads.changes(0, Integer.MAX_VALUE).stream()
                .map(header -> view(reads, header.window()))
                .toList();
    }

    private static WindowView view(LedgerReads reads, Window window) {
        return reads.window(window, null).view(reads.owners(window).orElse(null));
    }
}
