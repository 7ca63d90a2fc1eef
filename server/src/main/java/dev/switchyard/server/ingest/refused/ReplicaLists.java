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
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both lists of one replica of a log. */
public final class ReplicaLists implements AutoCloseable {

    private final Map<RefusalList, KeptList> lists = new EnumMap<>(RefusalList.class);
    private final Consumer<Exception> onDamage;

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
            lists.put(list, new KeptList(RefusalFiles.open(folder, list, snapshot, inSnapshot.of(list))));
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
        KeptList kept = kept(run.list());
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
        KeptList kept = kept(list);
        RefusalIndex index = Objects.requireNonNullElseGet(kept.index.get(), () -> new RefusalIndex(any -> true));
        kept.index = new SoftReference<>(index);
        return read(list, through, index, forgottenS, indexed -> {
            indexed.catchUp();
            return question.ask(indexed);
        });
    }

    /** As {@link #ask}, of the late list with an index of its settlements alone. Building that hashes nothing. */
    <T> T askWithSettlements(ListEnds through, Question<T> question) throws IOException {
        KeptList kept = kept(RefusalList.LATE);
        RefusalIndex index = Objects.requireNonNullElseGet(
                kept.settlementsForSweeps.get(), () -> new RefusalIndex(Refusal::isSettled));
        kept.settlementsForSweeps = new SoftReference<>(index);
        return read(RefusalList.LATE, through, index, Long.MIN_VALUE, indexed -> {
            index.catchUp(indexed.records(), indexed.keys());
            return question.ask(indexed);
        });
    }

    private <T> T read(RefusalList list, ListEnds through, RefusalIndex index, long forgottenS, Question<T> question)
            throws IOException {
        try (RefusalReader records = kept(list).files.read(through.of(list))) {
            return question.ask(new IndexedList(records, index, new RefusalKeys(), forgottenS));
        } catch (IOException | MalformedException e) {
            reportIfDamage(e);
            throw e;
        }
    }

    interface Upkeep<T> {
        T of(KeptList list) throws IOException;
    }

    <T> T withLateList(Upkeep<T> upkeep) throws IOException {
        try {
            return upkeep.of(kept(RefusalList.LATE));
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

    KeptList kept(RefusalList list) {
        return Objects.requireNonNull(lists.get(list));
    }

    @Override
    public void close() {
        lists.values().forEach(kept -> kept.files.close());
    }
}
