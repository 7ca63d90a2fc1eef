package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.AppendRequest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.SegmentReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Reads committed entries from one peer's log. It blocks. */
record PeerEntries(RatisReplica replica, String node) {
    /** At least one entry, in order from {@code from}, and none past {@code to}. */
    List<LogEntryProto> read(long from, long to) throws IOException {
        var request = new Peers.EntriesRead(replica.group(), from, to);
        Bytes reply = replica.host()
                .peers()
                .call(node, Peers.READ_ENTRIES, Peers.PATIENT, Json.encode(request))
                .join();
        List<LogEntryProto> entries = AppendRequest.decodeEntries(new Decoder(reply));
        long next = from;
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() != next++) {
                throw new IOException("its entry " + entry.getIndex() + " is not the one asked for");
            }
        }
        return entries;
    }

    /** Writes a stretch of the log into a folder, as closed files that are synced. */
    List<LogArchive.Filed> copy(long from, long to, Path folder) throws IOException {
        List<LogArchive.Filed> files = new ArrayList<>();
        for (long next = from; next <= to; ) {
            List<LogEntryProto> entries = read(next, to);
            long term = entries.get(0).getTerm();
            entries =
                    entries.stream().takeWhile(entry -> entry.getTerm() == term).toList();
            Path path = folder.resolve("entries-" + next);
            try (OutputStream output = Files.newOutputStream(path)) {
                output.write(SegmentReader.header());
                for (LogEntryProto entry : entries) {
                    output.write(SegmentReader.framed(entry));
                }
            }
            Disk.sync(path);
            files.add(new LogArchive.Filed(new LogFile(path, next, next + entries.size() - 1), term));
            next += entries.size();
        }
        return files;
    }
}
