package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityLookup;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The reads that settle which identities of one run are in the store's files. */
final class FileSearch implements IdentityLookup.Search {
    private record Read(Volume where, long afterIndex, int identity, long high, int low) {}

    private final List<Read> reads = new ArrayList<>();
    private final int identities;
    /** By identity. Empty until there is something to read. */
    private @Nullable Segment[] holders = new Segment[0];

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
        this.identities = identities;
        this.throughSerial = throughSerial;
        this.retirements = retirements;
    }

    void add(Volume where, Fingerprints all, int identity) {
        holders = holders.length == 0 ? new Segment[identities] : holders;
        reads.add(new Read(
                where, where.last().key().afterIndex(), identity, all.high(identity), (int) all.low(identity)));
    }

    /** Has {@link #run} stop as soon as a new search would be far shorter. */
    void giveUpOnce(BooleanSupplier condition) {
        outdated = condition;
    }

    int identities() {
        return identities;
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
        // A renewed identity is in several files, and the newest tells for how long it is held.
        reads.sort(Comparator.comparingLong(Read::afterIndex).reversed());
        for (Read read : reads) {
            if (stop.getAsBoolean()) {
                givenUp = true;
                return;
            }
            if (holders[read.identity] == null) {
                holders[read.identity] = read.where.holder(read.high, read.low, files);
            }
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

    @Nullable
    Segment holder(int identity) {
        return holders.length == 0 ? null : holders[identity];
    }

    void report(boolean[] found) {
        for (int i = 0; i < holders.length; i++) {
            found[i] |= holders[i] != null;
        }
    }
}
