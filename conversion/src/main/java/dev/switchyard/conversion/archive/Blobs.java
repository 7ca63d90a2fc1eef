package dev.switchyard.conversion.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import java.util.List;

/** Objects that are named by their SHA-256, so any number of writers agree on them. */
record Blobs(ObjectStore store, String prefix) {
    String put(Bytes content) {
        String sha256 = Tokens.sha256(content);
        store.create(prefix + sha256, List.of(content));
        return sha256;
    }

    /** An object in cold storage is listed, but cannot be read. */
    boolean has(String sha256) {
        return store.list(prefix).contains(sha256);
    }

    void deleteAll() {
        store.list(prefix).forEach(name -> store.delete(prefix + name));
    }

    Bytes get(String sha256) {
        Bytes content = store.read(prefix + sha256, 0, Integer.MAX_VALUE);
        if (content == null) {
            throw ArchiveException.missing(store, prefix + sha256);
        }
        if (!Tokens.sha256(content).equals(sha256)) {
            throw ArchiveException.changed(store, prefix + sha256);
        }
        return content;
    }
}
