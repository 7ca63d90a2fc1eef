package dev.switchyard.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.RecordedLogs;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * Replays stored logs of simulated clusters, and compares a hash of the snapshots that they give. Replicas of two releases share
 * a log, so what an entry does is as much a format as its bytes.
 */
class GoldenLogsTest {
    /** Nothing writes these files again. A change that they show needs a gate. */
    @Test
    void theLogsOfRelease05GiveTheSnapshotsThatItMade() throws IOException {
        assertThat(replay(Golden.FOLDER.resolve("logs-0.5.gz")))
                .isEqualTo(Files.readAllLines(Golden.FOLDER.resolve("snapshots-0.5.txt")));
    }

    private static List<String> replay(Path logs) throws IOException {
        List<String> lines = new ArrayList<>();
        try (InputStream in = new GZIPInputStream(Files.newInputStream(logs))) {
            List<RecordedLogs> clusters = new Decoder(Bytes.of(in.readAllBytes())).getList(RecordedLogs::read);
            for (RecordedLogs cluster : clusters) {
                for (RecordedLogs.Log log : cluster.logs()) {
                    HashStream64 hash = Hashing.komihash5_0().hashStream();
                    log.entries()
                            .forEach(machine(cluster.charter(), log.group(), bytes -> hash.putByteArray(bytes.copy())));
                    lines.add("cluster %d, %s, %d entries: %016x"
                            .formatted(
                                    clusters.indexOf(cluster) + 1,
                                    log.group(),
                                    log.entries().size(),
                                    hash.getAsLong()));
                }
            }
        }
        return lines;
    }

    /** What applies an entry, and then hands over all that a replica would store. */
    private static Consumer<Bytes> machine(Charter charter, GroupId group, Consumer<Bytes> stored) {
        if (group.equals(GroupId.CONTROL)) {
            ControlState control = ControlState.founding(charter);
            return entry -> {
                control.replay(ControlEntry.read(new Decoder(entry)));
                stored.accept(control.snapshot());
            };
        } else if (group.isPartition()) {
            IdentityKey key = new IdentityKey(charter.fingerprintKeyHigh(), charter.fingerprintKeyLow());
            PartitionState log = new PartitionState(charter.settings(), key, forgetful(), Checkpoint.START);
            return entry -> {
                log.apply(log.index() + 1, entry);
                Checkpoint newest = log.checkpointFor(log.timeS());
                stored.accept(newest == null ? Bytes.EMPTY : newest.encode());
            };
        }
        MemorySealedStore sealed = new MemorySealedStore();
        LedgerState ledger = LedgerReplica.emptyState(charter.settings(), group, sealed);
        return entry -> {
            ledger.apply(entry);
            ledger.write(stored);
            sealed.headersAfter(0, Integer.MAX_VALUE).forEach(stored);
        };
    }

    /** Only a leader asks it anything that matters. */
    private static IdentityStore forgetful() {
        return (IdentityStore) Proxy.newProxyInstance(
                IdentityStore.class.getClassLoader(),
                new Class<?>[] {IdentityStore.class},
                (proxy, method, arguments) -> method.getReturnType() == void.class
                        ? null
                        : Array.get(Array.newInstance(method.getReturnType(), 1), 0));
    }
}
