package dev.switchyard.raft.store;

import dev.switchyard.formats.Golden;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenLogFilesTest {
    @Test
    void aReplicasFilesHaveTheSameNamesAndBytes(@TempDir Path folder) throws IOException {
        try (SegmentWriter segment = new SegmentWriter(folder, 1 << 20)) {
            segment.add(entry(300));
            segment.add(entry(301));
            segment.sync();
            segment.finish();
        }
        Position last = new Position(7, 301);
        new CommitMark(folder.resolve("commit-mark")).raise(last);
        new Bookmarks(folder).write(new Bookmarks.Bookmark(last, entry(0), Bytes.utf8("state")));
        Disk.writeRecord(folder.resolve("record"), last);

        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                // A file may be padded, so that it has room before it needs it.
                String hex = HexFormat.of().formatHex(Files.readAllBytes(file)).replaceFirst("0{16,}$", "...");
                lines.add(folder.relativize(file) + " " + hex);
            }
        }
        Golden.check("log-files.txt", lines);
    }

    private static LogEntryProto entry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(7)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(Wire.wrap(Bytes.utf8("entry"))))
                .build();
    }
}
