package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.message.AppendRequest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.Stretch;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Reads entries from one peer. It blocks. */
record PeerEntries(RatisReplica replica, String node) {
    /** At least one committed entry, in order from {@code from}, and none past {@code to}. */
    List<LogEntryProto> read(long from, long to) throws IOException {
        return entriesOf(call(Peers.READ_ENTRIES, new Peers.EntriesRead(replica.group(), from, to)), from);
    }

    /** See {@code LogRemains.stretches}. */
    List<Stretch> remains(long from) {
        Bytes reply = call(Peers.REMAINS, new Peers.RemainsRead(replica.group(), null, from, Long.MAX_VALUE));
        return Json.decode(reply, Peers.Remains.class).stretches();
    }

    /** See {@code LogRemains.read}. */
    List<LogEntryProto> readRemains(long term, long from, long to) throws IOException {
        return entriesOf(call(Peers.REMAINS, new Peers.RemainsRead(replica.group(), term, from, to)), from);
    }

    private Bytes call(int method, Object request) {
        return replica.host()
                .peers()
                .call(node, method, Peers.PATIENT, Json.encode(request))
                .join();
    }

    private static List<LogEntryProto> entriesOf(Bytes reply, long from) throws IOException {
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
            files.add(new LogArchive.Filed(LogFile.write(folder.resolve("entries-" + next), entries), term));
            next += entries.size();
        }
        return files;
    }
}
