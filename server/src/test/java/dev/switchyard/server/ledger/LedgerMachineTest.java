package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.storage.Folders;
import dev.switchyard.storage.RocksSealedStore;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that fails at these ends the process, and so the build. */
class LedgerMachineTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 10, 5, 1, 1);
    /** Keys of adjustments that come just after the newest number, and after the cursors. */
    private static final byte[] AFTER_NEWEST = {'N', -1};

    private static final byte[] AFTER_CURSORS = {'C', -1};

    @TempDir
    Path root;

    private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
    private final Readers readers = Readers.start("test", 1);
    private final LedgerMemory memory = new LedgerMemory(MemoryBudget.ofHeap());
    private LedgerMachine machine;

    @AfterEach
    void close() {
        machine.close(false);
        memory.close();
        readers.close();
    }

    @Test
    void aStartThatCannotReadTheNewestAdjustmentsNumberFailsAsDamageAndCanBeMadeAgain() throws IOException {
        create(false);
        Path damaged = flipped(snapshot("damaged", AFTER_NEWEST));

        assertThatThrownBy(() -> machine.restore(damaged, 5)).matches(DamageException::isDamage);
        assertThatThrownBy(() -> machine.restoreDamaged(damaged, 5)).matches(DamageException::isDamage);
        assertThat(machine.canSalvage(5)).isFalse();

        machine.restore(snapshot("sound", AFTER_NEWEST), 5);
        machine.apply(6, backfill());
        assertThat(calls).doesNotContain("damaged");
    }

    @Test
    void afterAnEntryHasMetDamageItAppliesAndAnswersNothingUntilItIsRestored() throws Exception {
        create(false);
        machine.restoreDamaged(flipped(snapshot("damaged", AFTER_CURSORS)), 5);

        machine.apply(6, backfill());
        assertThat(calls).contains("damaged");
        machine.leading(true);
        for (int index = 7; index < 2000; index++) {
            machine.apply(index, backfill());
        }
        assertThatThrownBy(() -> machine.ask(Question.of(reads -> Bytes.EMPTY))).isInstanceOf(RpcException.class);
        calls.clear();
        assertThat(calls.take()).as("a replica that was starting heard nothing").isEqualTo("damaged");

        machine.restore(snapshot("sound", AFTER_CURSORS), 5);
        calls.clear();
        machine.apply(6, backfill());
        assertThat(calls).containsExactly("hasMemberBehind");
    }

    /** A salvage keeps only whole windows, and a restore stores a window's first pages ahead of its header. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotFromBeforeTheEndOfARestoreIsNotSalvaged(boolean awaitsRestore) throws IOException {
        create(awaitsRestore);
        machine.restoreDamaged(flipped(snapshot("damaged", AFTER_CURSORS, awaitsRestore)), 5);

        assertThat(machine.canSalvage(5)).isEqualTo(!awaitsRestore);
        assertThat(machine.canSalvage(4)).isFalse();
    }

    private void create(boolean awaitsRestore) {
        Replica replica = (Replica) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Replica.class}, (self, method, arguments) -> {
                    calls.add(method.getName());
                    return method.getReturnType() == boolean.class ? false : null;
                });
        Charter charter = new Charter(
                Charter.FORMAT,
                "c",
                "s",
                1,
                2,
                "t",
                SETTINGS,
                Retention.defaults(SETTINGS),
                false,
                List.of(),
                awaitsRestore,
                null);
        var node = new LedgerMachine.Shared(charter, null, readers, null, memory, new PagedReplies(), closed -> {});
        machine = new LedgerMachine(GroupId.LEDGER, root.resolve("live"), replica, node);
    }

    private static Bytes backfill() {
        var slice = new AdjustmentSlice(new AdjustmentSlice.Basis(0, 1, 1), 0, 0, true, Bytes.EMPTY, Bytes.EMPTY, 0);
        return new LedgerEntry(1, null, List.of(), List.of(), List.of(), List.of(), null, List.of(slice), List.of())
                .encode();
    }

    private Path snapshot(String name, byte[] endOfFirstBlock) throws IOException {
        return snapshot(name, endOfFirstBlock, false);
    }

    private Path snapshot(String name, byte[] endOfFirstBlock, boolean awaitsRestore) throws IOException {
        Path snapshot = Files.createDirectory(root.resolve(name));
        try (RocksSealedStore store = RocksSealedStore.open(root.resolve(name + "-live"), null)) {
            List<Bytes> frames = new ArrayList<>();
            new LedgerState(SETTINGS, GroupId.LEDGER, awaitsRestore, store, problem -> {}).write(frames::add);
            new LedgerSnapshot(root.resolve(name + "-packs")).write(snapshot, frames);
            byte[] filler = new byte[5_000];
            new Random(1).nextBytes(filler);
            store.adjustments().put(new byte[] {'A'}, Bytes.utf8("first"));
            store.adjustments().put(endOfFirstBlock, Bytes.of(filler));
            store.adjustments().put(new byte[] {'E'}, Bytes.utf8("between"));
            store.adjustments().put(AdjustmentKeys.CONVERTED, Bytes.utf8("so no older list is read"));
            store.snapshotTo(snapshot);
        }
        return snapshot;
    }

    static Path tableOf(Path snapshot) throws IOException {
        return Folders.list(snapshot, "").stream()
                .filter(file -> RocksSealedStore.checksOnRead(file.toString()))
                .findFirst()
                .orElseThrow();
    }

    /** Flips a bit in the first block of its one table. */
    private static Path flipped(Path snapshot) throws IOException {
        Path table = tableOf(snapshot);
        byte[] bytes = Files.readAllBytes(table);
        bytes[20] ^= 1;
        Files.write(table, bytes);
        return snapshot;
    }
}
