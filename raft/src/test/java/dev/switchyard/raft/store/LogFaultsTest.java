package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Position;
import dev.switchyard.testing.disk.Fault;
import dev.switchyard.testing.disk.FaultyDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log is written, cut and opened again, on a disk that fails at each of those changes in turn. For more, pass {@code -DdiskSeeds=N}. */
class LogFaultsTest {
    private static final int SEGMENT_BYTES = 30_000;

    @TempDir
    Path scratch;

    @ParameterizedTest
    @EnumSource
    void everyAcknowledgedEntryOutlastsAFaultAtAnyChange(Fault fault) throws IOException {
        for (int seed = 1; seed <= Integer.getInteger("diskSeeds", 1); seed++) {
            int ofRun = seed;
            assertThat(FaultyDisk.atEveryChange(scratch, fault, disk -> new Run(disk, ofRun).check()))
                    .isGreaterThan(50);
        }
    }

    private static final class Run {
        private final FaultyDisk disk;
        private final LogFolder folder;
        private final Random random;
        private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

        /** What the log may hold, of which it must hold the first {@link #acknowledged}. */
        private List<LogEntryProto> written = new ArrayList<>();

        private int acknowledged;
        private long term = 1;

        Run(FaultyDisk disk, int seed) {
            this.disk = disk;
            folder = new LogFolder(disk.root());
            random = new Random(seed);
        }

        void check() throws IOException {
            try {
                write();
                if (!failure.isDone()) {
                    restart();
                    write();
                }
            } catch (IOException e) {
                assertThat(disk.refusals()).as(e.toString()).isPositive();
            }
            assertThat(failure.isDone() && disk.refusals() == 0).isFalse();
            disk.mend();
            // A start vouches for all that it finds, so that must outlast the power cut too.
            restart();
            disk.cutPower();
            restart();
        }

        private void restart() throws IOException {
            folder.repair(-1, new SetAside(disk.root().resolve("aside")));
            List<LogEntryProto> found = new ArrayList<>();
            for (LogFile file : folder.segments()) {
                found.addAll(file.read(new Position(0, file.first()), file.last(), 1 << 30, new ReadOffsets()));
            }
            assertThat(found.size()).as("entries found").isBetween(acknowledged, written.size());
            assertThat(found.equals(written.subList(0, found.size()))).isTrue();
            written = found;
            acknowledged = found.size();
        }

        private void write() {
            try (LogWriter writer =
                    new LogWriter("test-log", folder, SEGMENT_BYTES, new WriteWatch(), failure::complete)) {
                for (int step = 0; step < 12 && !failure.isDone(); step++) {
                    if (step % 5 == 4) {
                        cut(writer);
                    } else {
                        append(writer, step == 6 ? 600_000 : 1 << (8 + random.nextInt(7)));
                    }
                }
            }
        }

        private void append(LogWriter writer, int mostBytes) {
            byte[] payload = new byte[mostBytes - random.nextInt(mostBytes / 8)];
            random.nextBytes(payload);
            LogEntryProto entry = LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(written.size())
                    .setStateMachineLogEntry(
                            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(payload)))
                    .build();
            written.add(entry);
            if (succeeds(writer.append(entry))) {
                acknowledged = written.size();
            }
        }

        private void cut(LogWriter writer) {
            acknowledged -= 1 + random.nextInt(3);
            term++;
            if (succeeds(writer.cutFrom(acknowledged))) {
                written.subList(acknowledged, written.size()).clear();
            }
        }

        private boolean succeeds(CompletableFuture<Void> durable) {
            CompletableFuture.anyOf(durable.exceptionally(refused -> null), failure)
                    .join();
            return durable.isDone() && !durable.isCompletedExceptionally();
        }
    }
}
