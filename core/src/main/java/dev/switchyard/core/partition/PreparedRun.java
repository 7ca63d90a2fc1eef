package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RowReader;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.protocol.Bytes;

/** A run that another thread has read and hashed, so that the leader's own thread has less to do. */
public final class PreparedRun {
    final ScannedRun scanned;
    final Fingerprints fingerprints = new Fingerprints();

    private int heaviest;

    public PreparedRun(IdentityKey key) {
        scanned = new ScannedRun(key);
    }

    /**
     * Throws {@link dev.switchyard.protocol.MalformedException} if the run is cut short. Once a leader has been given this
     * object, it may read another run only after a reply of {@code JUDGED}.
     */
    public void read(Bytes run) {
        fingerprints.clear();
        heaviest = Math.max(heaviest, PackedRun.weight(run));
        scanned.scan(run, fingerprints);
    }

    /** Of the runs that it has read so, for which its arrays have grown. */
    int heaviest() {
        return heaviest;
    }

    /** The same, with the reader of the caller's thread. */
    public void read(Bytes run, RowReader reader) {
        fingerprints.clear();
        scanned.scan(run, reader, fingerprints);
    }
}
