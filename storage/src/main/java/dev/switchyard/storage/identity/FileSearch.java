package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityLookup;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The reads that settle which identities of one run are in the store's files. */
final class FileSearch implements IdentityLookup.Search {
    private record Read(Volume where, int identity, long high, int low) {}

    private final List<Read> reads = new ArrayList<>();
    private final boolean[] hits;
    private final long throughSerial;
    private final long retirements;
    private final LongSupplier nanoTime;
    private BooleanSupplier outdated = () -> false;
    private boolean givenUp;
    private long nanos;
    private @Nullable UncheckedIOException failure;

    /**
     * @param throughSerial that of the newest segment that it covers
     * @param retirements how often the store has retired files so far
     */
    FileSearch(int identities, long throughSerial, long retirements, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        hits = new boolean[identities];
        this.throughSerial = throughSerial;
        this.retirements = retirements;
    }

    void add(Volume where, Fingerprints all, int identity) {
        reads.add(new Read(where, identity, all.high(identity), (int) all.low(identity)));
    }

    /** Has {@link #run} stop as soon as a new search would be far shorter. */
    void giveUpOnce(BooleanSupplier condition) {
        outdated = condition;
    }

    int identities() {
        return hits.length;
    }

    int size() {
        return reads.size();
    }

    long throughSerial() {
        return throughSerial;
    }

    @Override
    public void run() {
        try (OpenFiles files = new OpenFiles()) {
            read(files, outdated);
        } catch (UncheckedIOException e) {
            failure = e;
        }
    }

    void read(OpenFiles files, BooleanSupplier stop) {
        long startNanos = nanoTime.getAsLong();
        for (Read read : reads) {
            if (stop.getAsBoolean()) {
                givenUp = true;
                return;
            }
            hits[read.identity] = hits[read.identity] || read.where.contains(read.high, read.low, files);
        }
        nanos = nanoTime.getAsLong() - startNanos;
    }

    /** For those that are done. It keeps what they found. */
    void dropReads() {
        reads.clear();
    }

    long nanos() {
        return nanos;
    }

    /**
     * Whether it ran to its end. It may have failed only because a file was retired meanwhile.
     *
     * @throws UncheckedIOException if none was
     */
    boolean isComplete(long retirementsNow) {
        if (failure != null && retirementsNow == retirements) {
            throw failure;
        }
        return failure == null && !givenUp;
    }

    void report(boolean[] found) {
        for (int i = 0; i < hits.length; i++) {
            found[i] |= hits[i];
        }
    }
}
