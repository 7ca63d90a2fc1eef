package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.backup.IdentityTransfer.Progress;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.balance.Widener;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Gives each log of a new cluster the identities of every old log whose resends it can get. */
final class IdentityRestore {
    /** For all logs together. A backup's piece comes on top of a log's share. */
    private static final int GATHERED_BYTES = 64 << 20;

    private static final int ARRIVAL_BYTES = 1 << 20;
    private static final CarriedIdentities NOTHING = new CarriedIdentities(List.of(), 0, 0, Bytes.EMPTY);

    private final ClusterApi api;
    private final long backup;
    private final int logs;

    /** One log of the new cluster, and what has gathered for it. */
    private final class Heir {
        private final int log;
        private final long hadPosition;
        private final List<CarriedIdentities> gathered = new ArrayList<>();
        private long gatheredBytes;
        private long position;

        Heir(int log) {
            this.log = log;
            hadPosition = offer(log, 0, NOTHING).position();
        }

        void add(IdentityTrailer.Piece piece) {
            if (piece.position() > hadPosition) {
                gathered.add(piece.identities());
                gatheredBytes += piece.identities().fingerprints().length();
                position = piece.position();
            }
            if (gatheredBytes >= Math.min(ARRIVAL_BYTES, GATHERED_BYTES / logs)) {
                send();
            }
        }

        void send() {
            if (gatheredBytes == 0) {
                return;
            }
            CarriedIdentities all = CarriedIdentities.join(gathered);
            for (Progress progress = offer(log, position, all);
                    progress.position() < position;
                    progress = offer(log, position, all)) {
                if (progress.full()) {
                    throw Failure.unknown("a node has no room for more identities; add nodes, or shorten"
                            + " `switchyard retention --remember`");
                }
                if (progress.logs() != logs) {
                    throw Failure.unknown("the cluster's logs have just split");
                }
            }
            gathered.clear();
            gatheredBytes = 0;
        }
    }

    IdentityRestore(ClusterApi api, String sha256) {
        this.api = api;
        backup = HexFormat.fromHexDigitsToLong(sha256, 0, 16);
        logs = offer(0, 0, NOTHING).logs();
    }

    /** Run again, it passes over what each log has had. */
    void run(IdentityTrailer trailer, Partitioner old, Settings fresh, Consumer<String> note) throws IOException {
        List<Set<Integer>> heirsByLog = IdentityTransfer.heirs(
                old.withLogs(trailer.logs()), fresh.partitioner().withLogs(logs).with(widenLike(old, fresh)));
        long copies =
                Math.round(heirsByLog.stream().mapToInt(Set::size).average().orElseThrow());
        if (copies > 1) {
            note.accept(
                    ("This cluster shares events among its logs in another way than the old one, so the old identities"
                                    + " take %d times the room until they expire.")
                            .formatted(copies));
        }
        List<Heir> heirs = IntStream.range(0, logs).mapToObj(Heir::new).toList();
        trailer.forEach(piece ->
                heirsByLog.get(piece.log()).forEach(log -> heirs.get(log).add(piece)));
        heirs.forEach(Heir::send);
    }

    /** Otherwise the first logs of a wide bucket would have to hold the identities of all its others. */
    private Widths widenLike(Partitioner old, Settings fresh) {
        if (old.widths().isEmpty() || logs < Widener.LEAST_LOGS) {
            return Widths.NONE;
        }
        api.command(new Command.Widen(old.widths().ever()), JsonNode.class);
        return Widths.NONE.with(old.widths().ever(), fresh.ledgerShards(), 0);
    }

    private Progress offer(int log, long position, CarriedIdentities identities) {
        Bytes body = new Arrival(backup, position, logs, identities)
                .write(new Encoder())
                .bytes();
        return api.postRepeatable("/v1/restore/identities?log=" + log, body.copy(), Progress.class);
    }
}
