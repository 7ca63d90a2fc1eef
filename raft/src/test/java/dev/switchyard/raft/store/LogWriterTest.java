package dev.switchyard.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.Replica;
import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogWriterTest {
    @TempDir
    Path path;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<LogEntryProto> model = new ArrayList<>();

    private final ReadOffsets offsets = new ReadOffsets();

    private volatile boolean zerosAhead;

    private LogWriter writer() {
        return new LogWriter("test-log", new LogFolder(path), 300_000, new WriteWatch(), failures::add)
                .withZerosAheadWhile(() -> zerosAhead);
    }

    private CompletableFuture<Void> append(LogWriter writer, long term, int bytes) {
        byte[] payload = new byte[bytes];
        new Random(model.size()).nextBytes(payload);
        model.add(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(model.size())
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(payload)))
                .build());
        return writer.append(model.get(model.size() - 1));
    }

    private List<LogEntryProto> stored() throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (LogFile file : new LogFolder(path).segments()) {
            List<LogEntryProto> inFile = inSteps(file);
            assertThat(inFile.stream().map(LogEntryProto::getTerm).distinct()).hasSizeLessThan(2);
            entries.addAll(inFile);
        }
        return entries;
    }

    /** Each step is read from where the last ended, and again from the start of the file. */
    private List<LogEntryProto> inSteps(LogFile file) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long next = file.first(); file.holds(next) && next < model.size(); next = file.first() + entries.size()) {
            Position from = new Position(model.get((int) next).getTerm(), next);
            List<LogEntryProto> step = file.read(from, file.last(), 20_000, offsets);
            assertThat(step).isNotEmpty().isEqualTo(file.read(from, file.last(), 20_000, new ReadOffsets()));
            entries.addAll(step);
        }
        return entries;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void filesHoldExactlyWhatWasAppendedAndNotCutThroughAnyRestarts(int seed) throws IOException {
        Random random = new Random(seed);
        zerosAhead = seed > 4;
        long term = 1;
        for (int run = 0; run < 6; run++) {
            try (LogWriter writer = writer()) {
                for (int step = 0; step < 40; step++) {
                    if (random.nextInt(12) == 0) {
                        int from = Math.max(0, model.size() - random.nextInt(15));
                        model.subList(from, model.size()).clear();
                        writer.cutFrom(from);
                        term++;
                    }
                    term += random.nextInt(15) == 0 ? 1 : 0;
                    var durable = append(writer, term, random.nextInt(1 << random.nextInt(20)));
                    if (random.nextInt(4) == 0) {
                        durable.join();
                    }
                }
            }
            assertThat(stored()).isEqualTo(model);
            LogIndex index = new LogFolder(path).repair(-1, new SetAside(path.resolve("aside")));
            assertThat(index.last()).isEqualTo(new Position(term, model.size() - 1));
            model.forEach(entry -> assertThat(index.positionOf(entry.getIndex()))
                    .isEqualTo(new Position(entry.getTerm(), entry.getIndex())));
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void entryIsReadableOnceDurableWhereverItEndsInItsBlock() throws IOException {
        try (LogWriter writer = writer()) {
            for (int bytes = 4_060; bytes < 4_100; bytes++) {
                append(writer, bytes, bytes).join();
                append(writer, bytes, 1).join();
                assertThat(stored()).isEqualTo(model);
            }
            append(writer, 5_000, Replica.MAX_ENTRY_BYTES).join();
        }
        assertThat(stored()).isEqualTo(model);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsSeeEachDurableEntryWhileTheNextIsWritten(boolean withZeros) throws IOException {
        zerosAhead = withZeros;
        try (LogWriter writer = writer()) {
            CompletableFuture<Void> durable = append(writer, 1, 700);
            LogFile open = new LogFile(path.resolve(LogFolder.openName(0)), 0, LogFile.OPEN);
            for (int index = 0; index < 300; index++) {
                durable.join();
                durable = append(writer, 1, 700);
                do {
                    assertThat(open.read(new Position(1, index), index, 1, offsets))
                            .containsExactly(model.get(index));
                } while (!durable.isDone());
            }
        }
    }

    @Test
    void powerCutThatKeepsOnlyTheLaterBlocksOfAWriteLosesNothingBeforeIt() throws IOException {
        try (LogWriter writer = writer()) {
            append(writer, 1, 5_000);
            append(writer, 1, 20_000);
            append(writer, 1, 100);
        }
        Path file = path.resolve(LogFolder.openName(0));
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 8_192, 12_288, (byte) 0);
        Files.write(file, bytes);
        model.subList(1, 3).clear();

        assertThat(new LogFolder(path)
                        .repair(-1, new SetAside(path.resolve("aside")))
                        .last())
                .isEqualTo(new Position(1, 0));
        try (LogWriter writer = writer()) {
            append(writer, 1, 20_000);
        }
        assertThat(stored()).isEqualTo(model);
    }

    @Test
    void nothingCountsAsDurableAfterAFailure() {
        try (LogWriter writer = writer()) {
            writer.submit(() -> {
                throw new IOException("the disk is full");
            });
            var durable = append(writer, 1, 10);
            writer.close();
            assertThat(durable.isDone() && !durable.isCompletedExceptionally()).isFalse();
            assertThat(failures).singleElement().isInstanceOf(IOException.class);
        }
    }
}
