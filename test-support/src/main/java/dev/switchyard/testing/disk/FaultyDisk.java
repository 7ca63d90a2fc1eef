package dev.switchyard.testing.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A real folder, seen through a file system that counts its changes and fails at a chosen one. */
public final class FaultyDisk {
    private static final int BLOCK_BYTES = 4096;

    enum Change {
        CREATE,
        WRITE,
        SYNC,
        TRUNCATE,
        RENAME,
        LINK,
        DELETE,
        CLOSE
    }

    interface Effect {
        void make() throws IOException;
    }

    interface Write {
        /** Writes the first so many bytes. */
        void make(int bytes) throws IOException;
    }

    /** Work on a disk that may fail, and the check of what it leaves. */
    public interface Trial {
        void run(FaultyDisk disk) throws Exception;
    }

    private final Path folder;
    private final SyncedContents synced = new SyncedContents();
    private final FaultyFileSystem files = new FaultyFileSystem(this);
    private Random random = new Random(0);
    private @Nullable Fault planned;
    private long changesBeforeFault;
    private volatile @Nullable String struck;
    private int refusals;

    public FaultyDisk(Path folder) {
        this.folder = folder;
    }

    /**
     * Runs a trial on a new disk with the fault at its first change, then at its second, and so on until the trial ends first.
     *
     * @return how many runs met the fault
     */
    public static int atEveryChange(Path scratch, Fault fault, Trial trial) throws IOException {
        for (int before = 0; ; before++) {
            FaultyDisk disk = new FaultyDisk(Files.createTempDirectory(scratch, "disk"));
            disk.plan(fault, before);
            try {
                trial.run(disk);
            } catch (Exception | AssertionError e) {
                throw new AssertionError(fault + " after " + before + " changes, at " + disk.struck + ": " + e, e);
            }
            if (disk.struck == null) {
                return before;
            }
        }
    }

    public Path root() {
        return files.wrap(folder);
    }

    /** The fault comes after that many more changes, which also seed the length of a torn or short write. */
    public synchronized void plan(Fault fault, long changesBefore) {
        planned = fault;
        changesBeforeFault = changesBefore;
        random = new Random(changesBefore);
    }

    public synchronized void mend() {
        planned = null;
    }

    /** How many changes have failed. */
    public synchronized int refusals() {
        return refusals;
    }

    /** Mends the disk, and takes from each file what was not synced. Names stay as they are, as with a journal. */
    public synchronized void cutPower() {
        mend();
        try {
            synced.revertAllUnder(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    SyncedContents synced() {
        return synced;
    }

    synchronized void change(Change change, Path path, Effect effect) throws IOException {
        Fault fault = faultAt(change, path);
        if (fault == Fault.FULL && (change == Change.CREATE || change == Change.LINK || change == Change.RENAME)) {
            throw failure(fault, path);
        }
        if ((fault == Fault.REFUSED || fault == Fault.FULL_AT_SYNC) && change == Change.SYNC) {
            synced.revert(path);
            throw failure(fault, path);
        }
        if (fault != Fault.REFUSED && fault != Fault.DEAD) {
            effect.make();
        }
        if (fault == Fault.REFUSED || fault == Fault.DEAD || fault == Fault.TORN) {
            throw failure(fault, path);
        }
    }

    /** Returns how many of the bytes were written. */
    synchronized int write(Path path, long fileBytes, long position, int bytes, Write write) throws IOException {
        Fault fault = faultAt(Change.WRITE, path);
        long room = fileBytes + Math.floorMod(-fileBytes, BLOCK_BYTES) - position;
        int taken = fault == null
                ? bytes
                : switch (fault) {
                    case REFUSED, DEAD -> 0;
                    case FULL_AT_SYNC -> bytes;
                    case TORN, SHORT -> 1 + random.nextInt(bytes);
                    case FULL -> bytes <= room ? bytes : random.nextBoolean() ? (int) room : 0;
                };
        if (taken > 0) {
            write.make(taken);
        }
        if (fault != null && (taken <= 0 || fault == Fault.TORN)) {
            throw failure(fault, path);
        }
        return taken;
    }

    private @Nullable Fault faultAt(Change change, Path path) {
        Fault fault = planned;
        if (fault == null || changesBeforeFault-- > 0) {
            return null;
        }
        if (changesBeforeFault == -1) {
            struck = change + " " + folder.relativize(path);
        }
        planned = fault.lasts() ? fault : null;
        return fault;
    }

    private IOException failure(Fault fault, Path path) {
        refusals++;
        return new FileSystemException(
                path.toString(),
                null,
                fault == Fault.FULL || fault == Fault.FULL_AT_SYNC ? "No space left on device" : "Input/output error");
    }
}
