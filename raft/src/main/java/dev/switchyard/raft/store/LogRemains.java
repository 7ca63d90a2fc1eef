package dev.switchyard.raft.store;

import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Stretch;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Every sound entry on a replica's disk, also behind damage and in what was set aside. It needs no open log, and writes nothing. */
public record LogRemains(ReplicaFolder folder, Position snapshot) {
    /** What its files have held from an index on. Some of those entries may be damaged. */
    public List<Stretch> stretches(long from) throws IOException {
        List<Stretch> held = new ArrayList<>();
        for (LogFile file : files()) {
            Stretch stretch = file.last() >= from ? stretchOf(file) : null;
            if (stretch != null) {
                held.add(stretch);
            }
        }
        return held.stream()
                .map(each -> new Stretch(each.term(), each.first(), each.last(), termAt(each.first() - 1, held)))
                .toList();
    }

    /** Unknown also if files disagree, since one of them then holds entries that a leader has replaced. */
    private long termAt(long index, List<Stretch> held) {
        List<Long> terms = new ArrayList<>(index == snapshot.index() ? List.of(snapshot.term()) : List.of());
        held.stream()
                .filter(each -> each.first() <= index && index <= each.last())
                .forEach(each -> terms.add(each.term()));
        return terms.stream().distinct().count() == 1 ? terms.get(0) : Stretch.UNKNOWN;
    }

    /** A file holds one term, and only an open one must be read to its end. */
    private static @Nullable Stretch stretchOf(LogFile file) throws IOException {
        boolean open = file.last() == LogFile.OPEN;
        AtomicReference<@Nullable Stretch> seen = new AtomicReference<>();
        file.visitSound(entry -> {
            seen.set(
                    new Stretch(entry.getTerm(), file.first(), open ? entry.getIndex() : file.last(), Stretch.UNKNOWN));
            return open;
        });
        return seen.get();
    }

    /** About that many bytes of one term's entries, in order; none if it has no sound copy of the first. */
    public List<LogEntryProto> read(Position from, long to, int maxBytes) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long[] bytes = {0};
        for (LogFile file : files()) {
            if (entries.isEmpty() && file.holds(from.index())) {
                file.visitSound(entry -> {
                    long next = from.index() + entries.size();
                    if (entry.getTerm() != from.term() || entry.getIndex() > Math.min(next, to)) {
                        return false;
                    }
                    if (entry.getIndex() == next) {
                        entries.add(entry);
                        bytes[0] += entry.getSerializedSize();
                    }
                    return bytes[0] < maxBytes;
                });
            }
        }
        return entries;
    }

    private List<LogFile> files() throws IOException {
        List<LogFile> files = new ArrayList<>();
        for (Path place :
                List.of(folder.segments(), folder.archive(), folder.setAside().folder())) {
            try {
                files.addAll(LogFolder.filesIn(place, Matcher::lookingAt));
            } catch (NoSuchFileException absent) {
                // Nothing was ever put there.
            }
        }
        return files;
    }
}
