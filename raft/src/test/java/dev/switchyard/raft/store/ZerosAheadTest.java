package dev.switchyard.raft.store;

import static dev.switchyard.raft.store.DirectFiles.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.raft.message.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZerosAheadTest {
    private static final int ENTRIES = 300;

    @TempDir
    Path folder;

    @Test
    void fewSyncsOfSmallEntriesMakeTheFileGrow() throws IOException {
        assertThat(lengthsAfterEachSync(3_000, true)).hasSizeLessThan(ENTRIES / 8);
    }

    @Test
    void largeEntriesAreWrittenOnlyOnce() throws IOException {
        lengthsAfterEachSync(40_000, true);

        assertThat(zerosAtTheEnd()).isLessThan(BLOCK_BYTES);
    }

    @Test
    void aClusterThatMayStepBackGetsNone() throws IOException {
        lengthsAfterEachSync(3_000, false);

        assertThat(zerosAtTheEnd()).isLessThan(BLOCK_BYTES);
    }

    @Test
    void aStartTakesThemForTheEndOfTheLog() throws IOException {
        lengthsAfterEachSync(3_000, true);
        assertThat(zerosAtTheEnd()).isGreaterThan(BLOCK_BYTES);

        assertThat(repair()).isEqualTo(new Position(1, ENTRIES - 1));
        assertThat(aside().isEmpty()).isTrue();
    }

    @Test
    void entriesBehindBlocksThatDamageHasZeroedAreStillSetAside() throws IOException {
        lengthsAfterEachSync(3_000, true);
        byte[] bytes = Files.readAllBytes(openFile());
        Arrays.fill(bytes, 10 * BLOCK_BYTES, 110 * BLOCK_BYTES, (byte) 0);
        Files.write(openFile(), bytes);

        assertThat(repair().index()).isLessThan(20);
        assertThat(aside().folder().resolve(openFile().getFileName())).hasBinaryContent(bytes);
    }

    private Set<Long> lengthsAfterEachSync(int entryBytes, boolean allowed) throws IOException {
        Set<Long> lengths = new HashSet<>();
        byte[] payload = new byte[entryBytes];
        new Random(1).nextBytes(payload);
        try (SegmentWriter writer = new SegmentWriter(folder, LogFile.MAX_SEGMENT_BYTES)) {
            writer.useZerosAheadWhile(() -> allowed);
            for (int index = 0; index < ENTRIES; index++) {
                writer.add(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(payload)))
                        .build());
                writer.sync();
                lengths.add(Files.size(openFile()));
            }
        }
        return lengths;
    }

    private long zerosAtTheEnd() throws IOException {
        return Files.size(openFile())
                - new LogFile(openFile(), 0, LogFile.OPEN).check().bytes();
    }

    private Position repair() throws IOException {
        return new LogFolder(folder).repair(-1, aside()).last();
    }

    private Path openFile() {
        return folder.resolve(LogFolder.openName(0));
    }

    private SetAside aside() {
        return new SetAside(folder.resolve("aside"));
    }
}
