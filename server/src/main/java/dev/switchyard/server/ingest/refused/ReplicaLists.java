package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.storage.refusal.RefusalFiles;
import dev.switchyard.storage.refusal.RefusalReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both lists of one replica of a log. */
public final class ReplicaLists implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLists.class);

    private final Map<RefusalList, Kept> lists = new EnumMap<>(RefusalList.class);
    private final Consumer<Exception> onDamage;

    private static final class Kept {
        final RefusalFiles files;
        volatile ListEnd applied = ListEnd.START;

        /** It can be built again, so it gives way when the heap is short. */
        SoftReference<RefusalIndex> index = new SoftReference<>(null);

        /** For whoever drops. Settlements hold their keys, so building it hashes nothing. */
        SoftReference<RefusalIndex> settlements = new SoftReference<>(null);

        Kept(RefusalFiles files) {
            this.files = files;
        }

        /**
         * What was adopted takes no room, since earlier releases stored it compressed, and all of it must fit. Nor do
         * settlements, or billing a full list would push out the events that it has yet to bill.
         */
        long usedBytes() {
            ListEnd end = applied;
            return Math.max(0, files.refusalBytes(end) - end.adoptedBytes());
        }

        boolean dropOldest() throws IOException {
            ListEnd end = applied;
            return files.dropOldest(
                    end.settlementBytes() + end.adoptedBytes() == 0 ? Long.MAX_VALUE : lostWithOldest(end));
        }

        /** If the list cannot be read, all count as lost: the disk must not fill for that. */
        private long lostWithOldest(ListEnd end) {
            RefusalIndex billed =
                    Objects.requireNonNullElseGet(settlements.get(), () -> new RefusalIndex(Refusal::isSettled));
            settlements = new SoftReference<>(billed);
            RefusalKeys keys = new RefusalKeys();
            try (RefusalReader records = files.read(end)) {
                billed.catchUp(records, keys);
                return records.dropped()
                        + new IndexedList(records, billed, keys, Long.MIN_VALUE).unsettledInOldestFile();
            } catch (IOException | MalformedException e) {
                LOG.warn("Billed events may count as dropped: {}", e.toString());
                return Long.MAX_VALUE;
            }
        }
    }

    /** The lists as of one place in the log, how many logs there were then, and through which event time identities were forgotten. */
    public record View(ReplicaLists lists, ListEnds ends, int logs, long forgottenS) {}

    interface Question<T> {
        T ask(IndexedList list) throws IOException;
    }

    /** @param onDamage must have the replica restored again, which takes the damaged part from the log or from a peer */
    public ReplicaLists(Path folder, @Nullable Path snapshot, ListEnds inSnapshot, Consumer<Exception> onDamage)
            throws IOException {
        this.onDamage = onDamage;
        for (RefusalList list : RefusalList.values()) {
            lists.put(list, new Kept(RefusalFiles.open(folder, list, snapshot, inSnapshot.of(list))));
        }
        resumeAt(inSnapshot);
    }

    /** Whether it has all that the lists had at that place, so that a start can skip the log before it. */
    public boolean covers(ListEnds ends) {
        return lists.keySet().stream()
                .allMatch(list -> kept(list).files.end() >= ends.of(list).bytes());
    }

    public void resumeAt(ListEnds ends) {
        lists.forEach((list, kept) -> kept.applied = ends.of(list));
    }

    public void append(ListEnd at, RefusalRun run) {
        Kept kept = kept(run.list());
        kept.applied = at.after(run);
        try {
            kept.files.append(at, run.records());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writeTo(Path snapshot, ListEnds then) throws IOException {
        try {
            for (RefusalList list : RefusalList.values()) {
                kept(list).files.writeTo(snapshot, then.of(list));
            }
        } catch (IOException e) {
            reportIfDamage(e);
            throw e;
        }
    }

    /** One thread asks, and the first question after a flood takes seconds. */
    <T> T ask(RefusalList list, ListEnds through, long forgottenS, Question<T> question) throws IOException {
        Kept kept = kept(list);
        RefusalIndex index = Objects.requireNonNullElseGet(kept.index.get(), () -> new RefusalIndex(any -> true));
        kept.index = new SoftReference<>(index);
        RefusalKeys keys = new RefusalKeys();
        try (RefusalReader records = kept.files.read(through.of(list))) {
            index.catchUp(records, keys);
            return question.ask(new IndexedList(records, index, keys, forgottenS));
        } catch (IOException | MalformedException e) {
            reportIfDamage(e);
            throw e;
        }
    }

    private void reportIfDamage(Exception failure) {
        if (failure instanceof MalformedException || DamageException.isDamage(failure)) {
            onDamage.accept(failure);
        }
    }

    /** Whether {@link #fit} has anything to do, which can take seconds. */
    public static boolean exceed(List<ReplicaLists> replicas, long roomBytes) {
        return Stream.of(RefusalList.values())
                .anyMatch(list -> replicas.stream()
                                .mapToLong(each -> each.kept(list).usedBytes())
                                .sum()
                        > roomBytes);
    }

    /** Drops the oldest refusals of the largest lists, until a node's replicas hold no more than that of each kind. */
    public static void fit(List<ReplicaLists> replicas, long roomBytes) {
        for (RefusalList list : RefusalList.values()) {
            List<Kept> all =
                    replicas.stream().map(replica -> replica.kept(list)).toList();
            try {
                boolean dropped = true;
                while (dropped && all.stream().mapToLong(Kept::usedBytes).sum() > roomBytes) {
                    dropped = Collections.max(all, Comparator.comparingLong(Kept::usedBytes))
                            .dropOldest();
                }
            } catch (IOException e) {
                LOG.warn("Old refused events could not be dropped: {}", e.toString());
            }
        }
    }

    private Kept kept(RefusalList list) {
        return Objects.requireNonNull(lists.get(list));
    }

    @Override
    public void close() {
        lists.values().forEach(kept -> kept.files.close());
    }
}
