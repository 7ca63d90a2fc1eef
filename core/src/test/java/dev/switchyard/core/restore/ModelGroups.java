package dev.switchyard.core.restore;

import dev.switchyard.core.archive.MemoryStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster with two shards and two logs, whose groups are only lists of entries and files. Every call is answered at once. */
final class ModelGroups implements Cutter.Groups {
    static final Settings SETTINGS = Settings.of(List.of(2L, 10L), 8, 1, 1, 2).withLedgerShards(2);
    static final Charter CHARTER = charter("lost", 11, SETTINGS, 3);
    static final GroupId LOG = GroupId.partition(0);
    static final int OBJECT_BYTES = 40;

    static final class Group {
        final List<String> entries = new ArrayList<>();
        final Map<String, String> files = new TreeMap<>();
        long snapshotIndex = -1;
        long timeS = 100;
        long epoch = 1;
        String objection;
    }

    final MemoryStore store = new MemoryStore();
    final StateArchive archive = new StateArchive(store, OBJECT_BYTES);
    final List<String> calls = new ArrayList<>();
    Reading.OfControl control = new Reading.OfControl(1, 2, 50, 0);
    Consumer<GroupId> afterReading = group -> {};
    long fileReads;
    private final Map<GroupId, Group> groups = new TreeMap<>();

    static Charter charter(String name, long key, Settings settings, int nodes) {
        return new Charter(
                Charter.FORMAT,
                name,
                name + "-secret",
                key,
                key + 1,
                name + "-token",
                settings,
                new Retention(600, Map.of()).withArchive("/" + name, null),
                false,
                IntStream.rangeClosed(1, nodes)
                        .mapToObj(number -> new Member(name + number, name + number, 7400, null))
                        .toList());
    }

    Group group(GroupId id) {
        return groups.computeIfAbsent(id, first -> new Group());
    }

    void append(GroupId id, int count) {
        List<String> entries = group(id).entries;
        IntStream.range(0, count).forEach(each -> entries.add("entry " + entries.size()));
    }

    Cutter.Result tryCut() {
        return new Cutter(CHARTER, archive, this, List.of()).cut();
    }

    StateCut cut() {
        return ((Cutter.Made) tryCut()).cut();
    }

    /** The log's files, and then its entries. */
    List<String> download(StateCut cut) {
        GroupCut part = cut.getGroupsList().stream()
                .filter(each -> each.getGroup() == LOG.value())
                .findAny()
                .orElseThrow();
        GroupArchive log = archive.of(part);
        List<String> all = new ArrayList<>();
        log.files(part.getSnapshot())
                .forEach(file -> all.add(file.getPiecesList().stream()
                        .map(piece -> text(log.read(piece)))
                        .collect(Collectors.joining())));
        log.runsOf(part).forEach(run -> log.read(run).forEach(entry -> all.add(text(entry))));
        return all;
    }

    /** As {@link #download} of a cut that is made now. */
    List<String> held() {
        Group log = group(LOG);
        return Stream.concat(log.files.values().stream(), log.entries.stream().skip(log.snapshotIndex + 1))
                .toList();
    }

    private static String text(Bytes bytes) {
        return new String(bytes.copy(), StandardCharsets.UTF_8);
    }

    @Override
    public Supplier<Reading> read(GroupId id) {
        calls.add(id.toString());
        Group group = group(id);
        Reading reading = new Reading(
                group.entries.size() - 1L,
                group.timeS,
                group.epoch,
                group.objection,
                id.equals(GroupId.CONTROL) ? control : null,
                null,
                0);
        afterReading.accept(id);
        return answer(reading);
    }

    @Override
    public Supplier<StoredSnapshot> snapshot(GroupId id, long line, StoredSnapshot base) {
        calls.add("snapshot");
        List<LocalSnapshot.File> files = new ArrayList<>();
        group(id).files.forEach((name, contents) -> files.add(new File(name, contents)));
        return answer(archive.of(id, line).putSnapshot(base, new LocalSnapshot(group(id).snapshotIndex, files)));
    }

    @Override
    public Supplier<?> putEntries(GroupId id, long line, long afterIndex, long throughIndex) {
        archive.of(id, line)
                .putEntries(
                        afterIndex,
                        throughIndex,
                        (first, last, maxBytes) -> group(id).entries.subList((int) first, (int) last + 1).stream()
                                .limit(3)
                                .map(Bytes::utf8)
                                .toList());
        return answer(true);
    }

    private static <T> Supplier<T> answer(T value) {
        return () -> value;
    }

    /** One whose name says so never changes. */
    private final class File implements LocalSnapshot.File {
        private final String name;
        private final String contents;

        File(String name, String contents) {
            this.name = name;
            this.contents = contents;
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public long length() {
            return contents.length();
        }

        @Override
        public String mark() {
            return name.startsWith("fixed") ? name : "";
        }

        @Override
        public Bytes read(long offset, int length) {
            fileReads++;
            return Bytes.utf8(contents.substring((int) offset, (int) offset + length));
        }
    }
}
