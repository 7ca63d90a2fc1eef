package dev.switchyard.core.archive;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster whose archive a store holds. One that is founded again from its charter keeps its id, but begins another history.
 *
 * @param foundedS its first tick
 */
public record ArchiveOwner(String clusterId, long foundedS) {
    private static final String KEY = "cluster";
    private static final int MAX_BYTES = 4096;

    /** Null until the first tick is known. */
    public static @Nullable ArchiveOwner of(Charter charter, Timeline timeline) {
        return timeline.runs().isEmpty()
                ? null
                : new ArchiveOwner(charter.clusterId(), timeline.runs().get(0).firstS());
    }

    /** Null if no cluster has claimed it. */
    public static @Nullable ArchiveOwner of(ObjectStore store) {
        Bytes json = store.read(KEY, 0, MAX_BYTES);
        try {
            return json == null ? null : Json.decodeExactly(json, ArchiveOwner.class);
        } catch (MalformedException e) {
            throw ArchiveException.changed(store, KEY);
        }
    }

    /** Safe to repeat. It also proves that the store refuses to overwrite, which is all that keeps two leaders apart. */
    public void claim(ObjectStore store) {
        List<Bytes> json = List.of(Json.encode(this));
        if (of(store) == null) {
            store.create(KEY, json);
        }
        require(store);
        if (store.create(KEY, json)) {
            throw ArchiveException.lasting(
                    store.locate("") + " ignores If-None-Match, which an archive needs; use a newer server");
        }
    }

    /** An empty place may be a folder that is not mounted, so it is not claimed in passing. */
    public void require(ObjectStore store) {
        ArchiveOwner found = of(store);
        if (found == null) {
            throw ArchiveException.lasting(
                    "there is no " + store.locate(KEY)
                            + "; a folder must be mounted on every node. To begin a new archive there, run `switchyard retention --archive` again");
        }
        if (!found.equals(this)) {
            throw found.refusal(store);
        }
    }

    public static void requireNone(ObjectStore store) {
        ArchiveOwner found = of(store);
        if (found != null) {
            throw found.refusal(store);
        }
    }

    private ArchiveException refusal(ObjectStore store) {
        return ArchiveException.lasting("%s is the archive of another cluster, %s, founded at %s; name an empty place"
                .formatted(store.locate(""), clusterId, Instant.ofEpochSecond(foundedS)));
    }
}
