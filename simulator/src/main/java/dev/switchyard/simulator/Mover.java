package dev.switchyard.simulator;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupParser;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.simulator.check.Books;
import dev.switchyard.simulator.check.During;
import dev.switchyard.simulator.check.Violation;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.world.World;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Makes the calls of {@code backup} and {@code restore}, each until it is answered. */
final class Mover {
    private static final long RETRY_MS = 400;

    /** @param start the file's first record */
    record File(Bytes bytes, BackupRecord.Start start, Books.Backup origin) {}

    private final Simulation simulation;
    private final World world;

    Mover(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
    }

    /** It starts again until the cluster says what is wanted of it. */
    CompletableFuture<File> backUp(Predicate<BackupRecord.Start> wanted) {
        CompletableFuture<File> file = new CompletableFuture<>();
        world.scripts.start(simulation.client.machine, () -> {
            while (!file.isDone()) {
                long beganMs = world.nowMs();

                ApiCall.Reply reply = simulation.client.await(ApiCall.to("/v1/backup"));
                BackupRecord.Start start = reply.isOk() ? Json.decode(reply.body(), BackupRecord.Start.class) : null;
                if (start != null && wanted.test(start)) {
                    During taken = new During(beganMs, world.nowMs());
                    world.note("backing up " + start);
                    file.complete(new File(
                            fetch(start),
                            start,
                            new Books.Backup(
                                    simulation.referee.books,
                                    taken,
                                    start.history().eras())));
                }
                world.scripts.sleep(RETRY_MS);
            }
        });
        return file;
    }

    private Bytes fetch(BackupRecord.Start start) {
        Encoder file = new Encoder();
        BackupParser written = new BackupParser();
        append(BackupFormat.preamble(), written, file);
        append(BackupFormat.frame(start), written, file);
        for (long before = -1; before < written.windows(); ) {
            before = written.windows();
            ApiCall next = ApiCall.to("/v1/backup/windows")
                    .with("format", BackupFormat.FORMAT)
                    .with("after", written.position())
                    .with("through", start.history().position());
            append(insist(next), written, file);
        }
        while (written.adjustedThrough() < start.adjustedThrough()) {
            ApiCall next = ApiCall.to("/v1/backup/adjustments")
                    .with("after", written.adjustedThrough())
                    .with("through", start.adjustedThrough());
            append(insist(next), written, file);
        }
        BackupRecord.Start last = Json.decode(insist(ApiCall.to("/v1/backup")), BackupRecord.Start.class);
        append(
                BackupFormat.frame(
                        new BackupRecord.End(written.windows(), last.history().kept(), false)),
                written,
                file);
        return file.bytes();
    }

    private static void append(Bytes bytes, BackupParser written, Encoder file) {
        written.feed(bytes, record -> {});
        file.putRaw(bytes);
    }

    /** In slices of any size, while the cluster is in use. */
    void restore(File file, boolean nothingLost) {
        world.scripts.start(simulation.client.machine, () -> {
            int sliceBytes = file.bytes.length() / world.between(1, 4) + 1;
            RestoreProgress progress = null;
            while (progress == null || !progress.done()) {
                int offset = progress == null ? 0 : (int) progress.offset();
                int length = Math.min(sliceBytes, file.bytes.length() - offset);
                ApiCall next = ApiCall.to("/v1/restore")
                        .with("backup", "0".repeat(64))
                        .with("offset", offset)
                        .with("nothing_lost", nothingLost)
                        .withBody(new Bytes(file.bytes.array(), file.bytes.offset() + offset, length));
                progress = Json.decode(insist(next), RestoreProgress.class);
            }
            simulation.client.command(new Command.OpenRestored(), opened -> {});
            if (!nothingLost) {
                insist(ApiCall.to("/v1/confirm-restore")
                        .with("corrections", true)
                        .with("resends", true));
            }
            world.note("restored: " + progress);
        });
    }

    private Bytes insist(ApiCall call) {
        while (true) {
            ApiCall.Reply reply = simulation.client.await(call);
            if (reply.isOk()) {
                return reply.body();
            }
            Violation.unless(reply.status() == ApiCall.Reply.UNSURE, "%s was refused: %s", call, reply);
            world.scripts.sleep(RETRY_MS);
        }
    }
}
