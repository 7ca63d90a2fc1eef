package dev.switchyard.formats;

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
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.RecordedLogs;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/**
 * Replays stored logs of simulated clusters, and compares a hash of the snapshots that they give. Replicas of two releases share
 * a log, so what an entry does is as much a format as its bytes.
 */
class GoldenLogsTest {
    private static final Path LOGS = Golden.FOLDER.resolve("logs.gz");
    private static final String HASHES = "snapshots.txt";
    private static final int SEEDS = 8;

    @Test
    void theSameLogsGiveTheSameSnapshots() throws IOException {
        if (Golden.WRITING && !isCurrent()) {
            List<RecordedLogs> clusters =
                    LongStream.rangeClosed(1, SEEDS).mapToObj(RecordedLogs::of).toList();
            Encoder all = new Encoder();
            try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(LOGS))) {
                out.write(all.putList(clusters, cluster -> cluster.write(all))
                        .bytes()
                        .copy());
            }
        }
        Golden.check(HASHES, replay());
    }

    /** The simulator's runs change with any change to the code, so they are recorded again only when they must be. */
    private static boolean isCurrent() {
        try {
            return replay().equals(Files.readAllLines(Golden.FOLDER.resolve(HASHES)));
        } catch (IOException | RuntimeException outdated) {
            return false;
        }
    }

    private static List<String> replay() throws IOException {
        List<String> lines = new ArrayList<>();
        try (InputStream in = new GZIPInputStream(Files.newInputStream(LOGS))) {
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
